package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Position is where a backup, or a partition of a log, lies in its cluster's history.
type Position struct {
	// Of names the backup or the log.
	Of      string
	TS      timestamp.TS
	History string
}

// PositionsFrom returns the positions of the complete backups, and of the ends of all partitions, that lie at or above a
// timestamp. A restore may join any of those to a log that goes on from there.
func (a *Archive) PositionsFrom(ctx context.Context, from timestamp.TS) (positions []Position, _ error) {
	backups, err := a.Backups(ctx)
	if err != nil {
		return nil, err
	}
	for _, b := range backups {
		if origin := b.Manifest.GetOrigin(); origin != nil { // Its timestamp was settled before the manifest was written.
			p := timeline.Position{Cluster: origin.Cluster, Timeline: timeline.Chain(origin.Timelines).Current(), TS: b.TS, Settled: b.TS, Mark: b.TS}
			positions = append(positions, Position{"the backup at " + Moment(b.TS), b.TS, p.String()})
		}
	}
	slots, err := a.Slots(ctx)
	if err != nil {
		return nil, err
	}
	for _, slot := range slots {
		if last, _, err := a.LastSegment(ctx, slot); err != nil && !errors.As(err, new(*FileError)) {
			return nil, err
		} else if err == nil && last != nil {
			positions = append(positions, Position{fmt.Sprintf("partition %d of log %q", slot.Partition, slot.Log), timestamp.TS(last.Until), last.History})
		}
	}
	return slices.DeleteFunc(positions, func(p Position) bool { return p.TS < from }), nil
}

// checkOneHistory returns an error if a log had left a backup's timeline before the backup's timestamp. The cluster was then
// set back to disks from before the backup, and the log goes on without some commits that the backup has.
func (c Contents) checkOneHistory(b Backup) error {
	own := timeline.Chain(b.Manifest.GetOrigin().GetTimelines()).Current()
	for _, l := range c.Logs {
		for _, segments := range l.segments {
			for _, s := range segments {
				if p, err := timeline.Parse(s.History); err == nil && own != 0 && p.Timeline > own && p.TS <= b.TS {
					return fmt.Errorf("log %q does not continue the backup at %s, since the cluster was set back to before that: "+
						"take a new backup, or restore from an older --backup, or give --at %s for this one alone", l.Name, Moment(b.TS), b.TS)
				}
			}
		}
	}
	return nil
}

// timelines returns those that the logs have passed through, oldest first.
func (c Contents) timelines() (entered []*pb.LogTimeline) {
	for _, l := range c.Logs {
		for _, segments := range l.segments {
			for _, s := range segments {
				for _, t := range s.Timelines {
					entered = append(entered, &pb.LogTimeline{Id: t.Id, From: max(t.Settled, s.From), Until: max(t.Began, s.From)})
				}
				if p, err := timeline.Parse(s.History); err == nil && len(s.Timelines) == 0 {
					entered = append(entered, &pb.LogTimeline{Id: p.Timeline, From: s.From, Until: s.Until})
				}
			}
		}
	}
	return MergeTimelines(entered)
}

// MergeTimelines returns one entry for each timeline, oldest first.
func MergeTimelines(lists ...[]*pb.LogTimeline) []*pb.LogTimeline {
	byID := map[uint64]*pb.LogTimeline{}
	for _, t := range slices.Concat(lists...) {
		known := cmp.Or(byID[t.Id], t)
		byID[t.Id] = &pb.LogTimeline{Id: t.Id, From: min(known.From, t.From), Until: min(known.Until, t.Until)}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *pb.LogTimeline) int { return cmp.Compare(a.Id, b.Id) }) // Ids rise.
}

// TimelinesUpTo returns the chain against which a restored cluster judges its parent's positions: the
// backup's, and then the timelines that the log has passed through. A timeline counts as settled only as far as
// every partition of the log has followed it, or has recorded that control had settled it. A position beyond that must prove itself by its evidence.
func TimelinesUpTo(origin *pb.ArchiveOrigin, entered []*pb.LogTimeline, at timestamp.TS) timeline.Chain {
	var chain timeline.Chain
	for _, t := range origin.Timelines {
		chain = append(chain, &pb.Timeline{Id: t.Id, Began: min(t.Began, origin.Ts), Settled: t.Settled, Mark: min(t.Mark, origin.Ts), Heard: t.Heard, Forgot: t.Forgot})
	}
	if len(chain) == 0 {
		return nil
	}
	type entry struct{ from, until uint64 }
	own, entries := len(chain)-1, map[uint64]entry{}
	for _, t := range entered {
		if t.Id > chain.Current() && max(t.From, origin.Ts) < uint64(at) {
			chain, entries[t.Id] = append(chain, &pb.Timeline{Id: t.Id}), entry{t.From, t.Until}
		}
	}
	clamp := func(ts uint64) uint64 { return min(max(ts, origin.Ts), uint64(at)) }
	next := entry{uint64(at), uint64(at)}
	for _, t := range slices.Backward(chain[own:]) {
		t.Settled, t.Heard, t.Mark = clamp(next.from), clamp(next.from), clamp(next.until)
		if e, later := entries[t.Id]; later {
			next = entry{min(e.from, next.from), min(e.until, next.until)}
			t.Began = clamp(next.until)
		}
	}
	return chain
}
