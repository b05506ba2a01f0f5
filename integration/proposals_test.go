//go:build integration

package integration

import (
	"fmt"
	"testing"
)

func TestProposalOfTooManyTablesIsAFailure(t *testing.T) {
	t.Parallel()
	l, writes := startLab(t), map[string]string{}
	for i := range 33 {
		writes[fmt.Sprint("kind", i, "/1")], writes[fmt.Sprint("kind", i, "/1/2")] = "{}", "{}"
	}
	must(t, l.commit(t.Context(), writes))
	l.rangefeed(t, "tables", "propose", "--capture", l.CaptureAddrs()[0]).expectExit(t, 1, "the file has 66 tables")
}
