//go:build integration

package integration

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestALenientQueryOfOpenSearchMissesNoField(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "In OpenSearch, a `lenient` query with a pattern of fields passes over those without a type", "succeeds without the row") {
		return
	}
	o := startOpenSearch(t)
	must(t, takeOver(t, o.destination(t, "lenient"), "only").apply(10, put(10, "a", `{"origin":"Fresno"}`)))
	o.expectFailures(t, "lenient", `{"multi_match":{"query":"Fresno","fields":["value.*"]}}`)
	var found struct{ Count int }
	err := o.call("POST", "/lenient/_count", []byte(`{"query":{"multi_match":{"query":"Fresno","fields":["value.*"],"lenient":true}}}`), &found)
	if err == nil && found.Count != 1 {
		t.Error("the query succeeds without the row")
	} else if err != nil && !strings.Contains(err.Error(), "query_shard_exception") {
		t.Error(err)
	}
}
