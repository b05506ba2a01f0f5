package sink

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// checkAddedTables refuses tables that have no history at the sink's checkpoint, since the sink has held only that of its own.
// It comes before they are stored, so that the earlier tables file still works.
func (ld *loads) checkAddedTables(ctx context.Context, p, next Progress) error {
	added := except(slices.Sorted(maps.Keys(next.Since)), slices.Collect(maps.Keys(p.Since)))
	if len(added) == 0 || len(added) == len(next.Since) || ld.cfg.Tables == nil {
		return nil
	}
	isGone := func(ofAdded bool) bool {
		keys := ld.cfg.KeysOf(func(table string) bool { return slices.Contains(added, table) == ofAdded })
		trial, err := ld.source.read(ctx, client.Options{From: &p.Checkpoint, Until: &p.Checkpoint, Keys: keys})
		if err == nil {
			trial.Close()
		}
		return isBelowHorizon(err, p.Checkpoint)
	}
	if !isGone(true) || isGone(false) {
		return nil // The feed will say so, if the sink itself has been left behind.
	}
	return Fatal(fmt.Errorf("the sink is at %s, which is further back than --gc-ttl, and history has been held only for the tables that it had; nothing has been changed: "+
		"run it with its earlier tables file until it has caught up, and then add %q", p.Checkpoint, added))
}
