package postgres

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

var (
	// systemColumns are in every table of PostgreSQL's.
	systemColumns = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

	// Tables share their names with indexes and types. These suffixes give those that go with a table, and with its history.
	rowSuffixes     = []string{"_pkey"}
	historySuffixes = []string{"_changes", "_changes_ts_idx", "_as_of", "_in_period"}
)

// CheckTables refuses tables that PostgreSQL could not have beside each other, whatever the sink is named.
func CheckTables(set *tables.Set, history bool) error {
	suffixes := rowSuffixes
	if history {
		suffixes = slices.Concat(rowSuffixes, historySuffixes)
	}
	for _, t := range set.Tables {
		named, err := newTable(t)
		if err != nil {
			return err
		}
		if strings.HasPrefix(named.rows.schema, "pg_") {
			return fmt.Errorf("PostgreSQL reserves the schemas that begin with pg_, so give the table %s another", t.Name)
		}
		for _, c := range t.Columns {
			if slices.Contains(systemColumns, c.Name) {
				return fmt.Errorf(`every table in PostgreSQL has a column %s already, so give %s.%[1]s another name, as in "the_%[1]s: %[3]s"`, c.Name, t.Name, c.Definition())
			}
		}
		for _, other := range set.Tables {
			if suffix, ok := strings.CutPrefix(t.SQLName, other.SQLName); ok && slices.Contains(suffixes, suffix) {
				return fmt.Errorf(`two of the sink's tables would be named %s, since %s needs that name too; give the table %s another with "table:"`, t.SQLName, other.Name, t.Name)
			}
		}
	}
	return nil
}
