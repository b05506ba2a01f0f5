package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client"
)

// maxEarlyChanges take under 100 MiB.
const maxEarlyChanges = 1 << 21

// An earlyGuard checks the changes that an EarlyWriter holds above its checkpoint.
//
// The checkpoint's history says nothing of those, and a restored cluster may have lost them. So the feed must bring
// each of them again. The checkpoint passes one that the feed has not brought only if the store has that very value.
type earlyGuard struct {
	*job
	source  *source
	letters *letterSet // Only read.
}

// earlyChanges are those above the checkpoint that a connection has found, and the feed has yet to bring.
type earlyChanges struct {
	of      client.Partition
	awaited map[version]struct{}
	// until is set if there are too many to remember. The feed is read only that far, and then they are sought again.
	until *client.Timestamp
	// unlisted says that there are too many even at that one timestamp, so that each has to be looked up.
	unlisted bool
}

type version struct {
	ts      client.Timestamp
	keyHash uint64
}

func versionOf(c client.Change) version { return version{c.TS, xxhash.Sum64(c.Key)} }

var errTooManyEarly = errors.New("too many changes lie above the checkpoint")

// findEarly lists what the destination holds of a partition above p's checkpoint.
func (g *earlyGuard) findEarly(ctx context.Context, w Writer, of client.Partition, p Progress) (early earlyChanges, _ error) {
	e, ok := w.(EarlyWriter)
	if !ok {
		return early, nil
	}
	early.of, early.awaited = of, map[version]struct{}{}
	until := client.Timestamp(math.MaxInt64)
	if g.cfg.Until != nil {
		until = min(until, *g.cfg.Until)
	}
	for !early.unlisted {
		err := e.Held(ctx, of, p.Checkpoint, until, false, func(c client.Change) error {
			if early.awaited[versionOf(c)] = struct{}{}; len(early.awaited) > cmp.Or(g.cfg.maxEarly, maxEarlyChanges) {
				return errTooManyEarly
			}
			return nil
		})
		if err == nil {
			break
		} else if !errors.Is(err, errTooManyEarly) {
			return early, err
		}
		if early.unlisted = until == p.Checkpoint+1; !early.unlisted {
			until = min(early.median(), until-1)
		}
		early.until = &until
		clear(early.awaited)
	}
	// A dead letter may be all that tells of a lost change, and of the key's earlier versions that were refused too.
	for _, l := range p.Letters {
		if l.ReplacedBy == 0 && l.TS > p.Checkpoint {
			early.awaited[versionOf(l.change(nil))] = struct{}{}
		}
	}
	return early, nil
}

// checkEarly comes before a connection's first write. If the timeline has changed since the checkpoint, the cluster
// may have been restored. It then reads the feed past all that the destination has, and writes none of it. It does the
// same for each sibling, or this partition would write a second history beside the changes that a sibling has and the
// cluster has lost.
func (g *earlyGuard) checkEarly(ctx context.Context, w Writer, p Progress, siblings map[uint32]sibling) error {
	if _, ok := w.(EarlyWriter); !ok {
		return nil
	}
	now, err := g.source.freshPosition(ctx)
	if err != nil {
		return err
	}
	current, end := timelineOf(now.history), min(now.ts, *cmp.Or(g.cfg.Until, &now.ts))
	if current == "" || current != timelineOf(p.History) {
		if err := g.checkEarlyOf(ctx, w, g.cfg.Keys.Partition, p, end); err != nil {
			return err
		}
	}
	for _, i := range slices.Sorted(maps.Keys(siblings)) {
		s := siblings[i]
		if s.history == "" || timelineOf(s.history) == current {
			continue
		}
		err := g.checkEarlyOf(ctx, w, client.Partition{Index: i, Of: g.cfg.Keys.Partition.Of}, Progress{Checkpoint: s.checkpoint, History: s.history}, end)
		if err != nil && !isBelowHorizon(err, s.checkpoint) { // Such a partition can never go on, and says so itself.
			return fmt.Errorf("check what partition %d has written above its checkpoint: %w", i, err)
		}
	}
	return nil
}

// checkEarlyOf checks what one partition has above the checkpoint of p, up to end.
func (g *earlyGuard) checkEarlyOf(ctx context.Context, w Writer, of client.Partition, p Progress, end client.Timestamp) error {
	for p.Checkpoint < end {
		early, err := g.findEarly(ctx, w, of, p)
		if err != nil {
			return err
		}
		from, until := p.Checkpoint, min(early.last(), end)
		if until <= from {
			break
		}
		if p.History, err = g.skim(ctx, p, until, early); err != nil {
			return Fatal(err)
		}
		if err := g.checkPassed(ctx, w, early, from, until); err != nil || early.until == nil {
			return err
		}
		p.Checkpoint = until
	}
	return nil
}

// skim reads the feed from p's checkpoint only to learn what it brings, and returns the history of until.
func (g *earlyGuard) skim(ctx context.Context, p Progress, until client.Timestamp, early earlyChanges) (string, error) {
	keys := g.cfg.Keys
	keys.Partition = early.of
	for b, err := range g.source.batches(ctx, client.Options{From: &p.Checkpoint, History: p.History, Until: &until, Keys: keys}) {
		if err != nil {
			return "", err
		}
		early.brought(slices.Collect(b.All()))
		if b.Checkpoint != nil && b.Checkpoint.TS >= until {
			return b.Checkpoint.History, nil
		}
	}
	return "", io.ErrUnexpectedEOF
}

// last returns how far the feed must be read for all of them, or 0 if there are none.
func (early earlyChanges) last() (ts client.Timestamp) {
	if early.until != nil {
		return *early.until
	}
	for v := range early.awaited {
		ts = max(ts, v.ts)
	}
	return ts
}

func (early earlyChanges) median() client.Timestamp {
	all := make([]client.Timestamp, 0, len(early.awaited))
	for v := range early.awaited {
		all = append(all, v.ts)
	}
	slices.Sort(all)
	return all[len(all)/2]
}

func (early earlyChanges) brought(changes []client.Change) {
	for i := 0; i < len(changes) && len(early.awaited) > 0; i++ {
		delete(early.awaited, versionOf(changes[i]))
	}
}

// checkPassed comes before a commit that moves the checkpoint from stored to next. An early change that the feed has
// not brought by then is lost, unless it is a snapshot's row, as it can be if the progress was restored from a backup.
func (g *earlyGuard) checkPassed(ctx context.Context, w Writer, early earlyChanges, stored, next client.Timestamp) error {
	passed := map[version]struct{}{}
	maps.DeleteFunc(early.awaited, func(v version, _ struct{}) bool {
		if v.ts <= next {
			passed[v] = struct{}{}
		}
		return v.ts <= next
	})
	if len(passed) == 0 && !early.unlisted {
		return nil
	}
	for _, l := range g.letters.list() {
		if _, missed := passed[versionOf(l.change(nil))]; missed {
			if err := g.source.confirm(ctx, l); err != nil {
				return err
			}
		}
	}
	return w.(EarlyWriter).Held(ctx, early.of, stored, next, true, func(c client.Change) error {
		if _, missed := passed[versionOf(c)]; !missed && !early.unlisted {
			return nil
		}
		return g.source.confirm(ctx, DeadLetter{Key: Escaped(c.Key), TS: c.TS, Delete: c.Delete, ValueHash: hashValue(c.Value)})
	})
}

// confirm fails unless the store had the change that l describes, as of its own timestamp.
func (s *source) confirm(ctx context.Context, l DeadLetter) error {
	value, found, err := s.lookUp(ctx, []byte(l.Key), client.Options{From: &l.TS})
	switch {
	case err != nil:
		return Fatal(fmt.Errorf("look up key %q, which the destination has at %s: %w", l.Key, l.TS, err))
	case !l.is(value, !found):
		return Fatal(&client.HistoryDivergedError{Message: fmt.Sprintf("the destination is from another history "+
			"(it has a change of key %q at %s that the cluster lacks, so the cluster has been restored to an earlier state)", l.Key, l.TS)})
	}
	return nil
}

// restoreTombstones comes before a connection's first row or change. If the progress was restored from a backup and
// some tables were not, the sink is about to write their old puts again, and only tombstones turn those away. Users
// may have removed the tombstones, so this writes the deletes again first.
func (g *earlyGuard) restoreTombstones(ctx context.Context, w Writer, p Progress) error {
	e, ok := w.(EarlyWriter)
	if !ok {
		return nil
	}
	reached, until := maps.Clone(e.Reached()), p.Checkpoint
	for _, ts := range reached {
		until = max(until, ts)
	}
	if until == p.Checkpoint {
		return nil
	}
	g.cfg.Log.Info("the progress has been set back, so deletes are written again first", "from", p.Checkpoint, "until", until)
	var deletes []client.Change
	for b, err := range g.source.batches(ctx, client.Options{From: &p.Checkpoint, History: p.History, Until: &until, Keys: g.cfg.Keys, Before: g.readsBefore()}) {
		if err != nil {
			return Fatal(err)
		}
		deletes = deletes[:0]
		for _, c := range g.withhold(slices.Collect(b.All()), w, g.letters, nil) {
			if t := g.needs.Tables.Lookup(c.Key); c.Delete && c.TS <= reached[t.Name] {
				if _, mismatch := t.Row(nil, c.Key, nil, true); mismatch == nil { // A key that does not fit has never had a document.
					deletes = append(deletes, c)
				}
			}
		}
		if err := w.Write(ctx, deletes); err != nil {
			return err
		}
	}
	return w.Flush(ctx)
}
