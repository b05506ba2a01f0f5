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
	return (p.Version == ProgressVersion || p.Version == earlierVersion) && len(except(p.Requires, []string{sealedLoads, rollingLoads, lostRanges, canonicalHashes, withheldStrays, reloadsFeature})) == 0
}

// upgrade converts progress of the earlier format to this one. Once that is stored, the earlier build refuses the
// destination.
func (j *job) upgrade(ctx context.Context, from *source, p Progress) (Progress, error) {
	p.Unswept = j.unswept(p)
	p.Version, p.TakenOver, p.Owner = ProgressVersion, new(p.Checkpoint), ""
	p.Letters = slices.DeleteFunc(slices.Clone(p.Letters), func(l DeadLetter) bool { return j.wasLoaded(p, l) })
	if !j.needs.EveryVersion {
		return j.withPrefixes(p), nil
	}
	// The history may have been pruned, so only the store can tell whether a key has changed since its last dead letter.
	followed := map[Escaped]bool{}
	for i, l := range slices.Backward(p.Letters) {
		if _, asked := followed[l.Key]; !asked {
			value, found, err := from.lookUp(ctx, []byte(l.Key), client.Options{From: &p.Checkpoint, History: p.History})
			if err != nil && !isBelowHorizon(err, p.Checkpoint) {
				return p, fmt.Errorf("look up the dead letter for key %q: %w", l.Key, err)
			}
			followed[l.Key] = err != nil || !l.is(value, !found)
		}
		if followed[l.Key] {
			p.Letters[i].Next = l.TS
		}
	}
	return j.withPrefixes(p), nil
}

// unswept returns Progress.Unswept, also for the earlier format. That format made no dead letters for the keys of a
// dropped table, and did not record the table's prefix.
func (j *job) unswept(p Progress) []string {
	isTable := func(dropped string) bool { return !strings.Contains(dropped, ".") }
	if p.Version == earlierVersion && j.needs.EveryVersion && slices.ContainsFunc(p.Dropped, isTable) {
		return slices.Sorted(maps.Keys(p.Since))
	}
	return p.Unswept
}

// checkLeftBehind refuses a drop while another partition has the earlier format, and dead letters for a table that it
// has yet to begin. That partition would take the drop for one of the earlier format, and could then never replay
// them.
func (j *job) checkLeftBehind(partition uint32, theirs Progress) error {
	if theirs.Version != earlierVersion || partition == j.cfg.Keys.Partition.Index {
		return nil
	}
	if theirs.Schema = j.schema.After(theirs.Schema); j.checkStrays(theirs) == nil {
		return nil
	}
	return Fatal(fmt.Errorf("partition %d was last run by an earlier release, and has dead letters for a table that it has yet to take on; nothing has been changed: "+
		"start partition %[1]d once before you drop a table, with that table still in the file", partition))
}

// wasLoaded reports whether a dead letter's version has come with the snapshot of a table that was added for its key.
// The earlier format kept such a dead letter until the next replay.
func (j *job) wasLoaded(p Progress, l DeadLetter) bool {
	t := j.needs.Tables.Lookup([]byte(l.Key))
	if t == nil || t.Name == l.Table || !t.Owns([]byte(l.Key)) || l.awaitsFeed(p) {
		return false
	}
	since, begun := p.Since[t.Name]
	load := p.firstLoad(t.Name)
	passed := begun && (load < 0 || load == 0 && bytes.Compare([]byte(l.Key), p.LoadedThrough) <= 0)
	return passed && since >= l.TS && (!j.needs.EveryVersion || l.Row && l.TS == since)
}
