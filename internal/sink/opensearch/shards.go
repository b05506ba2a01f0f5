package opensearch

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A shard is the state of one primary. An index keeps its identity when a shard is set back, or is replaced by an empty one.
type shard struct {
	// History changes when OpenSearch is told to accept a stale or an empty primary.
	History string `json:"history"`
	// Safe is its global checkpoint. Every copy that may become the primary has all writes up to there.
	Safe int64 `json:"safe"`
	// last is its highest sequence number. That is not stored, since a sound failover may drop writes that were never confirmed.
	last int64
	node string // The one that has answered for it.
}

// A routing says where one copy of a shard is, and in which role.
type routing struct {
	State, Node string
	Primary     bool
	Shard       int
}

func (r routing) isActivePrimary() bool {
	return r.Primary && (r.State == "STARTED" || r.State == "RELOCATING")
}

// readShards returns all of a table's primaries, in their order.
func (d *Destination) readShards(ctx context.Context, t *tables.Table, count int) ([]shard, error) {
	var stats struct {
		Indices map[string]struct {
			Shards map[string][]struct {
				Routing routing
				Commit  struct {
					Data struct {
						History string `json:"history_uuid"`
					} `json:"user_data"`
				}
				SeqNo struct {
					Last int64 `json:"max_seq_no"`
					Safe int64 `json:"global_checkpoint"`
				} `json:"seq_no"`
			}
		}
	}
	const fields = "indices.**.routing,indices.**.history_uuid,indices.**.seq_no"
	if err := d.call(ctx, http.MethodGet, storage(t)+"/_stats/flush?level=shards&filter_path="+fields, nil, &stats); err != nil {
		return nil, fmt.Errorf("read the statistics of the index %s%s: %w", t.Index, StorageSuffix, err)
	}
	var shards []shard
	for i := range max(count, 1) {
		shards = append(shards, shard{})
		for _, c := range stats.Indices[t.Index+StorageSuffix].Shards[strconv.Itoa(i)] {
			if c.Routing.isActivePrimary() {
				shards[i] = shard{c.Commit.Data.History, c.SeqNo.Safe, c.SeqNo.Last, c.Routing.Node}
			}
		}
		if shards[i].History == "" {
			return nil, fmt.Errorf("shard %d of the index %s%s has no primary that answers", i, t.Index, StorageSuffix)
		}
	}
	return shards, nil
}

// confirmPrimaries fails unless the cluster's manager has the primaries where readShards found them. A node that
// was cut off or paused still answers for those that it had, and they lack what their successors have been given.
func (d *Destination) confirmPrimaries(ctx context.Context, t *tables.Table, shards []shard) error {
	var answer struct{ Shards [][]routing }
	if err := d.call(ctx, http.MethodGet, storage(t)+"/_search_shards?filter_path=shards", nil, &answer); err != nil {
		return fmt.Errorf("a shard of the index %s%s seems to have been set back; ask where its primary is: %w", t.Index, StorageSuffix, err)
	}
	copies := slices.Concat(answer.Shards...)
	for i, s := range shards {
		if !slices.ContainsFunc(copies, func(r routing) bool { return r.Shard == i && r.Node == s.node && r.isActivePrimary() }) {
			return fmt.Errorf("the node %s has answered for shard %d of the index %s%s, and no longer has its primary", s.node, i, t.Index, StorageSuffix)
		}
	}
	return nil
}

// lostWrites reports whether any shard may lack what it had. Nothing is known of those of the earlier format.
func lostWrites(had, has []shard) bool {
	for i := range min(len(had), len(has)) {
		if has[i].History != had[i].History || has[i].last < had[i].Safe {
			return true
		}
	}
	return false
}
