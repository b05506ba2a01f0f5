package web

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxKeyRunes of a key are shown.
const maxKeyRunes = 48

// An overview is all that the page draws. It changes with the page, and is not
// part of the API.
type overview struct {
	At               int64               `json:"at"`
	Ready            bool                `json:"ready"`
	Oracle           string              `json:"oracle"`
	Verdict          verdict             `json:"verdict"`
	Ranges           int                 `json:"ranges"`
	Leaderless       int                 `json:"leaderless"`
	UnderReplicated  int                 `json:"under_replicated"`
	Racks            int                 `json:"racks"`
	Zones            []zone              `json:"zones"`
	Lag              string              `json:"lag"` // Empty if nothing has been committed lately.
	ChangesPerSecond uint64              `json:"changes_per_second"`
	HistoryMs        *int64              `json:"history_ms"` // Nil while nothing has been collected.
	History          []sample            `json:"history"`
	Cells            []cell              `json:"cells"`
	Stores           []store             `json:"stores"`
	Refusing         strains             `json:"refusing"`
	HotKeys          strains             `json:"hot_keys"`
	HotRanges        strains             `json:"hot_ranges"`
	Standouts        []adminapi.Standout `json:"standouts"`
	Captures         []capture           `json:"captures"`
	Consumers        []consumer          `json:"consumers"`
	Sinks            []sink              `json:"sinks"`
	ClusterVersion   uint32              `json:"cluster_version"`
	Builds           []adminapi.Build    `json:"builds"`
}

// A cell is some neighbouring ranges, described by the slowest.
type cell struct {
	Ranges int    `json:"ranges"`
	Range  uint64 `json:"range"`
	Store  uint64 `json:"store"`
	Start  string `json:"start"`
	LagMs  *int64 `json:"lag_ms"` // Nil if this node has never heard it resolved.
	Cause  string `json:"cause,omitempty"`
}

type store struct {
	adminapi.Store
	LagMs int64 `json:"lag_ms"`
}

type capture struct {
	adminapi.Capture
	LagMs *int64 `json:"lag_ms"` // Nil until it has a checkpoint.
}

func (h *history) overview(r Reading) *overview {
	o := &overview{
		At: r.Now.Time().UnixMilli(), Ready: r.Ready, Oracle: r.Oracle, Verdict: r.judge(),
		Ranges: r.Ranges, Leaderless: r.Leaderless, UnderReplicated: r.UnderReplicated, Racks: r.Racks, Zones: r.zones(), Lag: r.DescribeLag(),
		History: append(slices.Clone(h.samples), r.sample()), Consumers: h.consumers(r), Sinks: r.sinks(),
		Cells: []cell{}, Stores: []store{}, Captures: []capture{},
		ClusterVersion: r.ClusterVersion, Builds: r.Builds,
	}
	o.Refusing, o.HotKeys = r.strains()
	o.HotRanges, o.Standouts = r.hotRanges(), r.Standouts()
	if r.Horizon != 0 {
		o.HistoryMs = millis(r.Now.Sub(r.Horizon))
	}
	for _, s := range r.Keyspace {
		c := cell{Ranges: s.Ranges, Range: s.Oldest.Range, Store: s.Oldest.Store, Start: showKey(s.Oldest.Span.Start)}
		if s.Oldest.Resolved != 0 {
			c.LagMs = millis(r.rangeLag(s.Oldest))
		}
		if s.Oldest.Cause != pb.Cause_CAUSE_UNSPECIFIED {
			c.Cause = s.Oldest.Cause.Name()
		}
		o.Cells = append(o.Cells, c)
	}
	for _, s := range r.Stores {
		o.Stores = append(o.Stores, store{s, r.storeLag(s.ID).Milliseconds()})
	}
	// Nodes of one shard see the same changes, and different shards' add up.
	byShard := map[string]uint64{}
	for _, c := range r.Captures {
		line := capture{Capture: c}
		if line.Readers = nil; c.Up && c.Checkpoint != 0 {
			line.LagMs = millis(r.captureLag(c))
			byShard[c.Shard] = max(byShard[c.Shard], c.ChangesPerSecond)
		}
		o.Captures = append(o.Captures, line)
	}
	for _, rate := range byShard {
		o.ChangesPerSecond += rate
	}
	return o
}

func showKey(key []byte) string {
	if len(key) == 0 {
		return "the first key"
	}
	return fmt.Sprintf("%.*q", maxKeyRunes, key)
}
