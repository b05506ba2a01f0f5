package opensearch

import "testing"

func TestShardHasLostWritesOnlyIfItLacksWhatEveryCopyHad(t *testing.T) {
	had := []shard{{"a", 5, 5}, {"b", 10, 12}}
	for name, c := range map[string]struct {
		second shard
		lost   bool
	}{
		"it has gone on": {shard{"b", 20, 20}, false},
		"a failover has dropped unconfirmed writes": {shard{"b", 8, 10}, false},
		"its files are old":                         {shard{"b", 9, 9}, true},
		"a stale primary has been written to since": {shard{"c", 20, 20}, true},
	} {
		if got := lostWrites(had, []shard{had[0], c.second}); got != c.lost {
			t.Errorf("%s: got %t", name, got)
		}
	}
	if lostWrites(nil, had) {
		t.Error("an index is refused although the progress has recorded no shards")
	}
}
