package sink

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// holdAddedTables has the cluster keep the history of the file's new tables for every partition that lacks them, since their loads may have to wait.
// It refuses them if some partition's is gone already. It comes before any edit, so that the earlier tables file still works.
func (ld *loads) holdAddedTables(ctx context.Context, own Progress, siblings map[uint32]Progress) error {
	added := except(slices.Sorted(maps.Keys(ld.schema.Tables)), slices.Collect(maps.Keys(own.Since)))
	if len(added) == 0 || len(added) == len(ld.schema.Tables) || ld.cfg.Tables == nil {
		return nil
	}
	all := map[uint32]Progress{ld.cfg.Keys.Partition.Index: own}
	maps.Copy(all, siblings)
	isStored := func(table string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(all)), func(p Progress) bool { return p.has(table) })
	}
	isFirst := slices.ContainsFunc(added, func(table string) bool { return !isStored(table) }) // That partition judges for all.
	maps.DeleteFunc(all, func(i uint32, p Progress) bool {
		return i != ld.cfg.Keys.Partition.Index && (!isFirst || p.Version == 0)
	})
	for _, holds := range []bool{false, true} {
		for _, i := range slices.Sorted(maps.Keys(all)) {
			cfg, at := ld.cfg, all[i].Checkpoint
			cfg.Keys.Partition.Index = i
			isGone := func(ofAdded bool) bool {
				o := client.Options{From: &at, Until: &at, Keys: cfg.KeysOf(func(table string) bool { return slices.Contains(added, table) == ofAdded })}
				if holds && ofAdded {
					o.Consumer, o.Sink, o.Keys = cfg.Consumer(), true, cfg.Keys
				}
				trial, err := ld.source.read(ctx, o)
				if err == nil {
					trial.Close()
				}
				return isBelowHorizon(err, at)
			}
			if isGone(true) && !isGone(false) { // The feed will say so, if the partition itself has been left behind.
				return Fatal(fmt.Errorf("%s is at %s, which is further back than --gc-ttl, and history has been held only for the tables that it had; nothing has been changed: "+
					"run the sink with its earlier tables file until it has caught up, and then add %q", cfg.Consumer(), at, added))
			}
		}
	}
	return ctx.Err()
}
