package postgres

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestATableMayNotHaveANameThatTheSinksSQLUses(t *testing.T) {
	for name, allowed := range map[string]bool{"c": false, "billing.c": false, "r": false, "excluded": false, "missing": false, "updated": false, "cc": true, "c.invoices": true} {
		if _, err := newTable(&tables.Table{SQLName: name}); (err == nil) != allowed {
			t.Errorf("the name %q gave %v", name, err)
		}
	}
}
