package sink

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client"
)

// isKnown reports whether this build can go on from p.
func (p Progress) isKnown() bool {
	return (p.Version == ProgressVersion || p.Version == earlierVersion) && len(p.Requires) == 0
}

// takeOver returns progress of the earlier format in this one. Once it is stored, the earlier build refuses the destination.
func (r *runner) takeOver(ctx context.Context, p Progress) (Progress, error) {
	p.Unswept = r.unswept(p)
	p.Version, p.TakenOver, p.Owner = ProgressVersion, new(p.Checkpoint), ""
	p.Letters = slices.DeleteFunc(slices.Clone(p.Letters), func(l Letter) bool { return r.wasLoaded(p, l) })
	if !r.needs.EveryVersion {
		return r.withPrefixes(p), nil
	}
	// The history may have been pruned, so only the store can tell whether a key has changed since its last letter.
	followed := map[Escaped]bool{}
	for i, l := range slices.Backward(p.Letters) {
		if _, asked := followed[l.Key]; !asked {
			value, found, err := r.lookUp(ctx, []byte(l.Key), client.Options{From: &p.Checkpoint, History: p.History})
			if err != nil && !isBelowHorizon(err, p.Checkpoint) {
				return p, fmt.Errorf("look up the dead letter for key %q: %w", l.Key, err)
			}
			followed[l.Key] = err != nil || !l.is(value, !found)
		}
		if followed[l.Key] {
			p.Letters[i].Next = l.TS
		}
	}
	return r.withPrefixes(p), nil
}

// unswept is Progress.Unswept, also for the earlier format. That made no letters for the keys of a table which it dropped, nor recorded their prefix.
func (r *runner) unswept(p Progress) []string {
	isTable := func(dropped string) bool { return !strings.Contains(dropped, ".") }
	if p.Version == earlierVersion && r.needs.EveryVersion && slices.ContainsFunc(p.Dropped, isTable) {
		return slices.Sorted(maps.Keys(p.Since))
	}
	return p.Unswept
}

// checkLeftBehind refuses a drop that another partition, which still has the earlier format, would take for
// one of that format's. Its letters of no table could then never reach the table that has been added for them.
func (r *runner) checkLeftBehind(partition uint32, theirs Progress) error {
	if theirs.Version != earlierVersion || partition == r.cfg.Keys.Partition.Index {
		return nil
	}
	if theirs.Schema = r.schema.After(theirs.Schema); r.checkStrays(theirs) == nil {
		return nil
	}
	return Fatal(fmt.Errorf("partition %d was last run by an earlier release, and has dead letters for a table that it has yet to take on; nothing has been changed: "+
		"start partition %[1]d once before you drop a table, with that table still in the file", partition))
}

// wasLoaded reports whether the snapshot of a table that was added for a letter's key has
// brought that version. The earlier format kept the letter until the next replay.
func (r *runner) wasLoaded(p Progress, l Letter) bool {
	t := r.needs.Tables.Lookup([]byte(l.Key))
	if t == nil || t.Name == l.Table || !t.Owns([]byte(l.Key)) || l.awaitsFeed(p) {
		return false
	}
	since, begun := p.Since[t.Name]
	load := p.firstLoad(t.Name)
	passed := begun && (load < 0 || load == 0 && bytes.Compare([]byte(l.Key), p.LoadedThrough) <= 0)
	return passed && since >= l.TS && (!r.needs.EveryVersion || l.Row && l.TS == since)
}
