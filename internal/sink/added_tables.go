package sink

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// holdAddedTables has the cluster keep the history of the file's new tables for every partition that lacks them, since their loads may have to wait.
// It refuses them if some partition's is gone already, and they can then be added at any time after a catch-up. It comes before any edit, so that the earlier tables file still works.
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
	var refusal error
	for _, i := range slices.Sorted(maps.Keys(all)) {
		cfg, at := ld.cfg, all[i].Checkpoint
		cfg.Keys.Partition.Index = i
		isGone := func(o client.Options) bool {
			o.From, o.Until = &at, &at
			trial, err := ld.source.read(ctx, o)
			if err == nil {
				trial.Close()
			}
			return isBelowHorizon(err, at)
		}
		// The hold gets the keys even if the feed is refused. If the partition itself has been left behind, its own feed will say so.
		if isGone(client.Options{Keys: cfg.Keys, Consumer: cfg.Consumer(), Sink: true}) &&
			!isGone(client.Options{Keys: cfg.KeysOf(func(table string) bool { return !slices.Contains(added, table) })}) {
			refusal = Fatal(fmt.Errorf("%s is at %s, which is further back than --gc-ttl, and history has been held only for the tables that it had; nothing has been changed: "+
				"run the sink with its earlier tables file until it has caught up with the present, and then add %q", cfg.Consumer(), at, added))
		}
	}
	return cmp.Or(ctx.Err(), refusal)
}
