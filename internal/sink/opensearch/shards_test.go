package opensearch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestShardHasLostWritesOnlyIfItLacksWhatEveryCopyHad(t *testing.T) {
	had := []shard{{"a", 5, 5, "node"}, {"b", 10, 12, "node"}}
	for name, c := range map[string]struct {
		second shard
		lost   bool
	}{
		"it has gone on": {shard{"b", 20, 20, "node"}, false},
		"a failover has dropped unconfirmed writes": {shard{"b", 8, 10, "node"}, false},
		"its files are old":                         {shard{"b", 9, 9, "node"}, true},
		"a stale primary has been written to since": {shard{"c", 20, 20, "node"}, true},
	} {
		if got := lostWrites(had, []shard{had[0], c.second}); got != c.lost {
			t.Errorf("%s: got %t", name, got)
		}
	}
	if lostWrites(nil, had) {
		t.Error("an index is refused although the progress has recorded no shards")
	}
}

// A balancer has given the request for statistics to the node "old", whose copy lacks the last five writes.
func TestShardIsNotTakenForSetBackOnTheWordOfAFormerPrimary(t *testing.T) {
	for primary, want := range map[string]string{"old": "has a shard that was set back", "new": "no longer has its primary"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.Contains(r.URL.Path, "/_settings/"):
				fmt.Fprint(w, `{"kv-storage":{"settings":{"index.uuid":"u","index.number_of_shards":"1"}}}`)
			case strings.Contains(r.URL.Path, "/_stats/"):
				fmt.Fprint(w, `{"indices":{"kv-storage":{"shards":{"0":[{"routing":{"state":"STARTED","primary":true,"node":"old"},`+
					`"commit":{"user_data":{"history_uuid":"h"}},"seq_no":{"max_seq_no":5,"global_checkpoint":5}}]}}}}`)
			case path.Base(r.URL.Path) == "_search_shards":
				fmt.Fprintf(w, `{"shards":[[{"state":"STARTED","primary":true,"node":%q,"shard":0}]]}`, primary)
			default:
				fmt.Fprint(w, `{}`)
			}
		}))
		defer server.Close()
		d, err := New(Config{URL: server.URL, Tables: tables.Default("kv")})
		if err != nil {
			t.Fatal(err)
		}
		table := d.set.Tables[0]
		stored := progressRecord{Indexes: map[string]string{table.Name: "u/"}, Shards: map[string][]shard{table.Name: {{History: "h", Safe: 10}}}}
		stored.Schema = d.Needs().Schema
		if _, _, err := d.openIndex(t.Context(), sink.Session{}, table, stored, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with the primary on the %s node: %v", primary, err)
		}
	}
}
