package sink

import (
	"context"
	"fmt"
	"maps"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client"
)

// The checkpoint's history vouches for nothing above it. A destination that is written in key order
// has later changes too, which a restored cluster may have lost. So the feed must bring each of them
// again, and the checkpoint passes one that it has not brought only if the store has that very value.

// earlyChanges are those above the checkpoint that a connection has found, and the feed has yet to bring.
type earlyChanges map[version]struct{}

type version struct {
	ts      client.Timestamp
	keyHash uint64
}

func versionOf(c client.Change) version { return version{c.TS, xxhash.Sum64(c.Key)} }

func findEarly(ctx context.Context, w Writer, p Progress) (earlyChanges, error) {
	e, ok := w.(EarlyWriter)
	if !ok || p.Loading {
		return nil, nil
	}
	early := earlyChanges{}
	return early, e.Held(ctx, p.Checkpoint, math.MaxInt64, false, func(c client.Change) error {
		early[versionOf(c)] = struct{}{}
		return nil
	})
}

func (early earlyChanges) brought(changes []client.Change) {
	for i := 0; i < len(changes) && len(early) > 0; i++ {
		delete(early, versionOf(changes[i]))
	}
}

// vouchForEarly is for a commit that moves the checkpoint from stored to next. What the feed has not brought
// by then is lost, unless it is a row of a snapshot, as it can be if the progress has been set back.
func (r *runner) vouchForEarly(ctx context.Context, w Writer, early earlyChanges, stored, next client.Timestamp) error {
	passed := earlyChanges{}
	maps.DeleteFunc(early, func(v version, _ struct{}) bool {
		if v.ts <= next {
			passed[v] = struct{}{}
		}
		return v.ts <= next
	})
	if len(passed) == 0 {
		return nil
	}
	return w.(EarlyWriter).Held(ctx, stored, next, true, func(c client.Change) error {
		if _, missed := passed[versionOf(c)]; !missed {
			return nil
		}
		value, found, err := r.lookUp(ctx, c.Key, client.Options{From: &c.TS})
		switch {
		case err != nil:
			return Fatal(fmt.Errorf("look up key %q, which the destination has at %s: %w", c.Key, c.TS, err))
		case c.Delete == found || hashValue(c.Value) != hashValue(value):
			return Fatal(&client.HistoryDivergedError{Message: fmt.Sprintf("the destination is from another history "+
				"(it has a change of key %q at %s that the cluster lacks, so the cluster has been restored to an earlier state)", c.Key, c.TS)})
		}
		return nil
	})
}
