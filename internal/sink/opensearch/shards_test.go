package opensearch

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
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

// openBehind opens partition 0 of a sink whose second index has only five writes, by the word of the node "old".
// The manager has that index's primary on the given node, and each partition has stored that so many writes were safe.
func openBehind(t *testing.T, primary string, safe [2]int64) error {
	set, err := tables.Parse([]byte("tables: {bids: {prefix: bid/}, invoices: {prefix: invoice/}}"))
	if err != nil {
		t.Fatal(err)
	}
	schema := sink.SchemaOf(set, func(t *tables.Table) string { return t.Index })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		index := strings.Split(r.URL.Path, "/")[1]
		switch {
		case strings.Contains(r.URL.Path, progressPrefix):
			stored := progressRecord{Indexes: map[string]string{"invoices": "u/"}}
			stored.Version, stored.Schema = sink.ProgressVersion, schema
			stored.Shards = map[string][]shard{"invoices": {{History: "h", Safe: safe[r.URL.Path[len(r.URL.Path)-1]-'0']}}}
			_ = json.NewEncoder(w).Encode(object{"_source": progressDocument{stored}})
		case strings.Contains(r.URL.Path, "/_settings/"):
			fmt.Fprintf(w, `{%q:{"settings":{"index.uuid":"u","index.number_of_shards":"1"}}}`, index)
		case strings.Contains(r.URL.Path, "/_stats/"):
			fmt.Fprintf(w, `{"indices":{%q:{"shards":{"0":[{"routing":{"state":"STARTED","primary":true,"node":"old"},`+
				`"commit":{"user_data":{"history_uuid":"h"}},"seq_no":{"max_seq_no":5,"global_checkpoint":5}}]}}}}`, index)
		case path.Base(r.URL.Path) == "_search_shards":
			fmt.Fprintf(w, `{"shards":[[{"state":"STARTED","primary":true,"node":%q,"shard":0}]]}`, primary)
		default:
			fmt.Fprint(w, `{}`)
		}
	}))
	defer server.Close()
	d, err := New(Config{URL: server.URL, Tables: set})
	if err != nil {
		t.Fatal(err)
	}
	w, _, err := d.Open(t.Context(), sink.Session{
		Name: "search", Partition: client.Partition{Of: 2},
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
	})
	if err == nil {
		w.Close()
	}
	return err
}

func TestShardIsNotTakenForSetBackOnTheWordOfAFormerPrimary(t *testing.T) {
	for primary, want := range map[string]string{"old": "has a shard that was set back", "new": "no longer has its primary"} {
		for _, safe := range [][2]int64{{10, 5}, {5, 10}} {
			if err := openBehind(t, primary, safe); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("with the primary on the %s node, and %v safe: %v", primary, safe, err)
			}
		}
	}
}

func TestPartitionDoesNotWriteOverAnothersLoss(t *testing.T) {
	if err := openBehind(t, "old", [2]int64{3, 5}); err != nil {
		t.Errorf("a sound index is refused: %v", err)
	}
	if err := openBehind(t, "old", [2]int64{3, 6}); err == nil || !strings.Contains(err.Error(), "--resend invoices") {
		t.Errorf("the index has lost a write of the other partition: %v", err)
	}
}
