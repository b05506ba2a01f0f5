package sink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A reload sweeps a table's keys in order. It takes turns with the changes of all tables, and each slice is a snapshot at the
// checkpoint that the sink has then, so the rows and the changes meet exactly. Where the table's rules change depends on the destination:
//
//   - A Reconciler's change for all keys just after Reload.At. The reload's own changes are dated then, however late they are written, and each
//     comes before its key's next real change. So a ledger's history is the same however the sweep is timed, and a restored one can repeat it.
//   - With Needs.KeyOrder they change at once, and the later version of a key wins.
//   - Any other is a log, which cannot be asked what it has. A key keeps the earlier rules until the sweep passes it, so its previous value is known.

const (
	// A slice lasts for Config.Interval, within these bounds. The other tables wait meanwhile.
	minSlice, maxSlice = 250 * time.Millisecond, 30 * time.Second
	// sliceChunk rows are passed on at a time.
	sliceChunk      = 5000
	sliceChunkBytes = 8 << 20
	// maxSliceDeletes end a slice, since they are held until its last row.
	maxSliceDeletes = 50_000
	// sliceTimestamps before Config.Until are left to a log's slices, each of which takes one.
	sliceTimestamps = 1 << 17
)

// A Reconciler is a Writer that can compare its rows with the store's. It has Needs.SharedSchema, and takes orders through Session.Reloads.
type Reconciler interface {
	// Reloads returns Schema.Reloads as it is stored.
	Reloads() map[string]Reload
	// KeysBetween visits, after all that has been written, the keys of a table's rows above after and up to through. Nil is no bound. It may add others.
	KeysBetween(ctx context.Context, t *tables.Table, after, through []byte, visit func(key []byte)) error
	// Reconcile sets the Stale of rows that are the store's as of a timestamp, and puts back those that somebody has altered.
	Reconcile(ctx context.Context, t *tables.Table, asOf client.Timestamp, rows []Expected) error
}

// An Expected row is what the earlier rules give for a key, and what the present ones do. Nil is no row.
type Expected struct {
	Key, Was, Is []byte
	// Stale says that the destination must be given a change to Is. Unknown says that it may have any row, and must be left so.
	Stale, Unknown bool
	// Early says that the key's version is one that was discarded before the reload. The sweep must not pass it until the correction has come.
	Early bool
}

// An activeReload is one that is under way, or a retirement.
type activeReload struct {
	Reload
	table, was *tables.Table // The second has the earlier rules, and may be the first.
	beyond     *tables.Table // If not nil, it takes out of a log's previous values what only the new rules withhold.
	through    []byte
	rows       uint64

	patience time.Duration // For a slice's first row.
	logged   time.Time
	earlyAt  client.Timestamp // The checkpoint at which a slice last met an Early row.
	// listed has the keys that a destination had after a loss of ranges, in order. Unlisted says that it could not give them all.
	listed              [][]byte
	hasListed, unlisted bool
}

// isAhead reports whether the sweep has yet to pass a key.
func (a *activeReload) isAhead(key []byte) bool {
	return !a.Retires && bytes.HasPrefix(key, []byte(a.Prefix)) && bytes.Compare(key, a.through) > 0
}

func (a *activeReload) expect(key, value []byte) Expected {
	e := Expected{Key: key, Is: a.table.View(key, value)}
	if e.Was = e.Is; a.was != a.table {
		e.Was = a.was.View(key, value)
	}
	return e
}

// previous is given a key's previous value under the earlier rules, and returns what a log is sent of that.
func (a *activeReload) previous(w Writer, key, was []byte) []byte {
	if a.beyond == nil || was == nil {
		return was
	}
	shown := a.beyond.View(key, was)
	if appender, ok := w.(Appender); ok {
		appender.CountRow(client.Change{Key: key, Before: was, Value: shown})
	}
	return shown
}

// activate comes before a connection's first row or change.
func (j *job) activate(p Progress) (err error) {
	j.active = map[*tables.Table]*activeReload{}
	for _, t := range j.needs.Tables.Tables {
		if !p.Reloading(t.Name) && !p.HasRetired(t.Name) {
			continue
		}
		a := &activeReload{Reload: p.Reloads[t.Name], table: t, was: t}
		if a.Was != "" {
			a.was, err = j.earlierRules(p, t, a.Was)
		}
		if s := p.Sweeps[t.Name]; s.Order == a.Order && err == nil {
			a.rows = s.Rows
			a.through, err = p.SweptThrough(j.needs.Tables, t.Name)
		}
		if err != nil {
			return Fatal(err)
		}
		if a.was != t && j.needs.Before && j.isLog() {
			a.beyond = t.Beyond(a.was)
		}
		j.active[t] = a
	}
	return nil
}

// rulesFor returns the table whose View applies to a change, or nil if that has been retired.
func (j *job) rulesFor(c client.Change) *tables.Table {
	t := j.needs.Tables.Lookup(c.Key)
	switch a := j.active[t]; {
	case a == nil:
	case a.Retires && c.TS > a.At:
		return nil
	case j.needs.KeyOrder:
	case j.needs.SharedSchema && c.TS <= a.At, !j.needs.SharedSchema && a.isAhead(c.Key):
		return a.was
	}
	return t
}

// stopForRules returns where a stretch of changes from p must end, so that a Reconciler's rules are the same throughout.
func (j *job) stopForRules(p Progress, until *client.Timestamp) (*client.Timestamp, error) {
	for t, a := range j.active {
		if p.Checkpoint < a.At && (until == nil || a.At < *until) {
			until = &a.At
		}
		if i := slices.IndexFunc(p.Letters, func(l DeadLetter) bool { return l.Table == t.Name && l.TS <= a.At }); i >= 0 && a.Was != "" && j.needs.EveryVersion && p.Checkpoint >= a.At {
			return nil, Fatal(fmt.Errorf("the table %s cannot go on to its new rules while the key %q has a dead letter from before them; make that version fit, or correct the key in the store and discard the version, and start the sink again", t.Name, p.Letters[i].Key))
		}
	}
	return until, nil
}

// precede is given the feed's changes. It returns the reloads' own changes that must come before them, and adds to leftovers the keys that may have other rows than their previous values say.
func (j *job) precede(ctx context.Context, w Writer, changes []client.Change, leftovers map[string]bool) (own []client.Change, _ error) {
	rc, reconciles := w.(Reconciler)
	if !reconciles || len(changes) == 0 || changes[0].Row {
		return nil, nil
	}
	for t, a := range j.active {
		var rows []Expected
		firstAt := map[string]client.Timestamp{}
		for _, c := range changes {
			if !a.isAhead(c.Key) || firstAt[string(c.Key)] != 0 || j.needs.Tables.Lookup(c.Key) != t || !t.Owns(c.Key) {
				continue
			}
			e := Expected{Key: c.Key}
			if c.Before != nil {
				e = a.expect(c.Key, c.Before)
			}
			if c.TS <= a.At {
				e.Is = e.Was
			}
			rows, firstAt[string(c.Key)] = append(rows, e), c.TS
		}
		if len(rows) == 0 {
			continue
		}
		if err := rc.Reconcile(ctx, t, changes[0].TS-1, rows); err != nil {
			return nil, err
		}
		for _, e := range rows {
			switch ts := firstAt[string(e.Key)]; {
			case e.Stale && ts > a.At+1:
				own = append(own, a.dated(w, e))
			case e.Stale, e.Unknown:
				leftovers[string(e.Key)] = true
			}
		}
	}
	return own, nil
}

// dated returns a Reconciler's change for a stale row. The stores have never had it.
func (a *activeReload) dated(w Writer, e Expected) client.Change {
	c := client.Change{TS: a.At + 1, Key: e.Key, Value: e.Is, Delete: e.Is == nil}
	if audited, ok := w.(Audited); ok {
		audited.Withheld(c.TS, Minus(client.Sum{}, c.Sum()))
	}
	return c
}

// pumpReloads takes turns between slices and changes, until the reloads are done or Config.Until lets them go no further.
func (r *runner) pumpReloads(ctx context.Context, w Writer, p Progress) (_ Progress, err error) {
	defer r.reporter.noteReload("")
	_, reconciles := w.(Reconciler)
	isLog, until := r.isLog(), r.cfg.Until
	for p.ReloadsAny() {
		atEnd := until != nil && p.Checkpoint >= *until
		i := slices.IndexFunc(r.needs.Tables.Tables, func(t *tables.Table) bool { return p.Reloading(t.Name) && r.active[t].isReady(p, reconciles) })
		if i >= 0 && (!isLog || !atEnd) {
			if p, err = r.reloadSlice(ctx, w, p, r.active[r.needs.Tables.Tables[i]], isLog); err != nil {
				return p, err
			}
		} else if atEnd {
			return p, r.leaveUnfinished(p)
		}
		target, err := r.source.Now(ctx)
		if err != nil {
			return p, Fatal(err)
		}
		if until != nil && isLog && i >= 0 {
			target = min(target, max(*until, sliceTimestamps)-sliceTimestamps)
		} else if until != nil {
			target = min(target, *until)
		}
		if p, err = r.pumpChanges(ctx, w, p, &target); err != nil {
			return p, err
		}
	}
	return p, nil
}

// leaveUnfinished is for reloads that Config.Until lets go no further. It fails if the destination lacks something of one up to there.
func (j *job) leaveUnfinished(p Progress) error {
	const remedy = "run the sink to a later time, or without --until, and the reload goes on"
	for t, a := range j.active {
		if p.Reloading(t.Name) && *j.cfg.Until > a.At && !bytes.Equal(a.through, afterEveryKey) {
			return Fatal(fmt.Errorf("the sink has reached --until, but cannot finish the reload of %s there; %s", t.Name, remedy))
		}
	}
	j.cfg.Log.Warn("a reload is unfinished; " + remedy)
	return nil
}

// isReady reports whether a slice may be read at p's checkpoint.
func (a *activeReload) isReady(p Progress, reconciles bool) bool {
	switch {
	case p.Checkpoint < a.At, reconciles && a.Alters() && p.Checkpoint == a.At:
	case p.LostRanges != nil && p.Checkpoint <= p.LostRanges.Until:
	case p.Checkpoint == a.earlyAt:
	case p.Checkpoint < a.Fenced && a.through != nil && bytes.Equal(a.through, afterEveryKey): // Only its end is left.
	default:
		return true
	}
	return false
}

// A slice is one turn of a reload.
type slice struct {
	*runner
	*activeReload
	w    Writer
	open *openCommit
	// next is what its commit stores. The rows are as of snapshot, and a log is given them at next.Checkpoint.
	next     Progress
	snapshot client.Timestamp
	deletes  []client.Change
}

// reloadSlice reads some of the next rows, and commits.
func (r *runner) reloadSlice(ctx context.Context, w Writer, p Progress, a *activeReload, isLog bool) (_ Progress, err error) {
	if err := cmp.Or(r.interruption(), a.list(ctx, w, r.job, p), w.CheckSiblings(ctx)); err != nil {
		return p, err
	}
	s := &slice{runner: r, activeReload: a, w: w, open: &openCommit{limit: r.commits, needs: &r.needs}, next: p, snapshot: p.Checkpoint}
	if isLog {
		history, vacant, err := r.source.nextIsVacant(ctx, r.changeOptions(p))
		if err != nil {
			return p, Fatal(err)
		} else if !vacant {
			return r.pumpChanges(ctx, w, p, new(p.Checkpoint+1))
		}
		s.next.Checkpoint, s.next.History = p.Checkpoint+1, history
	}
	ended, err := s.read(ctx, p.History)
	if err == nil || errors.Is(err, errEarly) {
		ended = ended && err == nil
		err = s.write(ctx, s.deletes)
	}
	if err != nil {
		return p, err
	}
	sweep := Sweep{Order: a.Order, Through: a.through, Rows: a.rows}
	if ended && p.Checkpoint >= a.Fenced {
		sweep.Through, sweep.Done, sweep.Unlisted = nil, true, a.unlisted && a.Loss != 0 && a.Was == ""
		if p.LostRanges != nil && a.Loss == p.LostRanges.Until && a.Prefix == "" && !a.unlisted && len(p.Letters) == 0 {
			s.next.Outlived = except(p.Outlived, []string{a.table.Name})
		}
		if a.Prefix == "" {
			s.next.Unloaded = except(p.Unloaded, []string{a.table.Name})
		}
	} else if a.through != nil && (r.needs.Tables.Withholds() || a.was.Withholds()) { // A where may have left that key out.
		if sweep.Through, err = r.needs.Tables.Secret.SealKey(a.through); err != nil {
			return p, Fatal(err)
		}
		sweep.Sealed = true
	}
	s.next.Sweeps = map[string]Sweep{}
	maps.Copy(s.next.Sweeps, p.Sweeps)
	s.next.Sweeps[a.table.Name] = sweep
	if p, err = s.open.commit(ctx, w, s.next, r.commit); err != nil {
		return p, err
	}
	progress := fmt.Sprintf("reloading %s, %d rows so far", a.table.Name, a.rows)
	if r.reporter.noteReload(progress); sweep.Done {
		delete(r.active, a.table)
		if r.cfg.Log.Info("the table has been reloaded", "table", a.table.Name, "rows", a.rows); sweep.Unlisted {
			err := fmt.Errorf("the reload of %s cannot be finished: the destination cannot list its keys, and may keep rows that the store has lost; %s", a.table.Name, reloadRemedy)
			if r.reporter.noteError(err); r.cfg.Until != nil {
				return p, Fatal(err)
			}
			r.cfg.Log.Error("the sink goes on", "error", err)
		}
	} else if time.Since(a.logged) >= loadReportInterval {
		r.cfg.Log.Info(progress)
		a.logged = time.Now()
	}
	return p, nil
}

// nextIsVacant reports whether no change has the timestamp after o.From, and then returns that one's history.
func (s *source) nextIsVacant(ctx context.Context, o client.Options) (history string, vacant bool, _ error) {
	o.Until = new(*o.From + 1)
	for b, err := range s.batches(ctx, o) {
		if err != nil {
			return "", false, err
		}
		for range b.All() {
			return "", false, nil
		}
		if b.Checkpoint != nil {
			history = b.Checkpoint.History
		}
	}
	return history, true, nil
}

// keys returns those to read, unless there are none.
func (s *slice) keys() (_ client.Keys, some bool) {
	keys, prefix := s.cfg.KeysOf(func(table string) bool { return table == s.table.Name }), []byte(s.Prefix)
	own := keys.AllPrefixes()
	if len(own) == 0 { // The rows are sifted by the prefix.
		if bytes.Compare(prefix, keys.Start) > 0 {
			keys.Start = prefix
		}
		return keys, len(keys.End) == 0 || bytes.Compare(keys.Start, keys.End) < 0
	}
	keys = client.Keys{Partition: keys.Partition}
	for _, other := range own {
		if bytes.HasPrefix(other, prefix) {
			keys.Prefixes = append(keys.Prefixes, other)
		} else if bytes.HasPrefix(prefix, other) {
			keys.Prefixes = append(keys.Prefixes, prefix)
		}
	}
	return keys, len(keys.Prefixes) > 0
}

// read passes rows on until its time is up, and reports whether they were the last.
func (s *slice) read(ctx context.Context, history string) (ended bool, _ error) {
	keys, some := s.keys()
	if !some {
		return true, nil
	}
	feed, err := s.source.read(ctx, client.Options{From: &s.snapshot, History: history, Until: &s.snapshot, Keys: keys, Snapshot: true, SnapshotAfter: s.through})
	if err != nil {
		return false, Fatal(err)
	}
	defer feed.Close()
	length := min(max(s.cfg.Interval, minSlice), maxSlice)
	began, first := time.Now(), s.through
	s.patience = max(s.patience, length)
	var rows []Expected
	var last []byte
	for size, deadline := 0, began.Add(s.patience); ; {
		b, err := nextBefore(ctx, feed, deadline)
		if ended = errors.Is(err, io.EOF); err != nil && !ended {
			return false, Fatal(err)
		}
		var isUp bool
		for row := range b.All() {
			if ended = !bytes.HasPrefix(row.Key, []byte(s.Prefix)); ended {
				break
			}
			if last, deadline = row.Key, began.Add(length); s.needs.Tables.Lookup(row.Key) == s.table && s.table.Owns(row.Key) {
				if err := s.checkVanished(s.table, row.Key, row.Value); err != nil {
					return false, err
				}
				rows, size = append(rows, s.expect(row.Key, row.Value)), size+len(row.Value)
			}
			if len(rows) >= sliceChunk || size >= sliceChunkBytes {
				if err := s.pass(ctx, rows, last); err != nil {
					return false, err
				}
				rows, size = rows[:0], 0
				if isUp = time.Now().After(deadline) || s.open.isFull() || len(s.deletes) >= maxSliceDeletes; isUp {
					break
				}
			}
		}
		switch {
		case ended:
			return true, s.pass(ctx, rows, afterEveryKey)
		case !isUp && time.Now().Before(deadline):
		case last == nil: // A store is slow, and the changes must not wait for it. But the next slice would be no quicker.
			s.patience = min(2*s.patience, maxSlice)
			return false, nil
		default:
			if s.patience = 0; bytes.Equal(last, s.through) && !bytes.Equal(last, first) {
				return false, nil
			}
			return false, s.pass(ctx, rows, last)
		}
	}
}

var errEarly = errors.New("the slice has met an Early row")

// pass takes the sweep on through a key. It is given the store's rows up to there.
func (s *slice) pass(ctx context.Context, rows []Expected, through []byte) error {
	read := uint64(len(rows))
	has, err := s.keysUpTo(ctx, through)
	if err != nil {
		return err
	}
	for i := range rows {
		rows[i].Stale = has[string(rows[i].Key)]
		delete(has, string(rows[i].Key))
	}
	for _, key := range slices.Sorted(maps.Keys(has)) {
		rows = append(rows, Expected{Key: []byte(key), Stale: true})
	}
	for some := range slices.Chunk(rows, 2*sliceChunk) {
		changes, err := s.changesFor(ctx, some)
		if err == nil {
			err = s.write(ctx, changes)
		}
		if err != nil {
			return err
		}
	}
	if slices.ContainsFunc(rows, func(e Expected) bool { return e.Early }) { // The next slice finds the other rows done.
		s.earlyAt = s.snapshot
		return errEarly
	}
	s.through, s.rows = slices.Clone(through), s.rows+read
	return nil
}

// keysUpTo returns the keys from the sweep's place up to through that the destination is known to have.
func (s *slice) keysUpTo(ctx context.Context, through []byte) (map[string]bool, error) {
	has := map[string]bool{}
	visit := func(key []byte) {
		if s.isAhead(key) && bytes.Compare(key, through) <= 0 && s.cfg.Keys.Partition.Contains(key) {
			has[string(key)] = true
		}
	}
	for ; len(s.listed) > 0 && bytes.Compare(s.listed[0], through) <= 0; s.listed = s.listed[1:] {
		visit(s.listed[0])
	}
	rc, reconciles := s.w.(Reconciler)
	if !reconciles {
		return has, nil
	}
	after, bound := s.through, through
	if after == nil && s.Prefix != "" {
		after = []byte(s.Prefix[:len(s.Prefix)-1])
	}
	if bytes.Equal(through, afterEveryKey) {
		if bound = nil; s.Prefix != "" {
			bound = append([]byte(s.Prefix), afterEveryKey...)
		}
	}
	return has, rc.KeysBetween(ctx, s.table, after, bound, visit)
}

// changesFor is given rows whose Stale says that the destination has their keys.
func (s *slice) changesFor(ctx context.Context, rows []Expected) (changes []client.Change, _ error) {
	if rc, ok := s.w.(Reconciler); ok {
		if err := rc.Reconcile(ctx, s.table, s.snapshot, rows); err != nil {
			return nil, err
		}
		for _, e := range rows {
			if e.Stale {
				changes = append(changes, s.dated(s.w, e))
			}
		}
		return changes, nil
	}
	var hidden []client.Change
	found := map[string]bool{}
	finder, finds := s.w.(RowFinder)
	for _, e := range rows {
		c := client.Change{TS: s.next.Checkpoint, Key: e.Key, Value: e.Is, Row: e.Is != nil, Delete: e.Is == nil}
		if s.needs.Before && !slices.Contains(s.next.Unloaded, s.table.Name) { // The destination may never have had the row.
			c.Before = s.previous(s.w, e.Key, e.Was)
		}
		if c.Row {
			changes = append(changes, c)
		} else if finds {
			hidden = append(hidden, c)
		} else if e.Was != nil || e.Stale {
			s.deletes = append(s.deletes, c) // Apart from the rows, since files keep the two apart.
		}
	}
	if len(hidden) == 0 {
		return changes, nil
	}
	err := finder.FindRows(ctx, s.table, hidden, found)
	return append(changes, slices.DeleteFunc(hidden, func(c client.Change) bool { return !found[string(c.Key)] })...), err
}

func (s *slice) write(ctx context.Context, changes []client.Change) error {
	s.next.noteRecords(s.needs.Tables, changes)
	return s.open.write(ctx, s.w, s.deadLetters.letters.sift(changes, true, s.w))
}

// list reads the keys that a destination has, once on each connection, if a loss of ranges may have left some that the store lacks.
// Anybody may have written to an index, so that is also read to be mended whole.
func (a *activeReload) list(ctx context.Context, w Writer, j *job, p Progress) (err error) {
	mendsIndex := j.needs.KeyOrder && a.Was == "" && a.Prefix == ""
	if _, reconciles := w.(Reconciler); reconciles || a.Loss == 0 && !mendsIndex || a.hasListed {
		return nil
	}
	visit := func(key []byte) {
		if a.isAhead(key) && len(a.listed) < maxListedKeys && j.cfg.Keys.Partition.Contains(key) && j.needs.Tables.Lookup(key) == a.table && a.table.Owns(key) {
			a.listed = append(a.listed, slices.Clone(key))
		}
	}
	var whole bool
	switch w := w.(type) {
	case KeyLister:
		whole, err = w.ListKeys(ctx, a.table, visit)
	case EarlyWriter:
		whole, err = true, w.Held(ctx, j.cfg.Keys.Partition, 0, p.Checkpoint, false, func(c client.Change) error { visit(c.Key); return nil })
	}
	a.hasListed, a.unlisted = true, !whole || len(a.listed) == maxListedKeys
	slices.SortFunc(a.listed, bytes.Compare)
	return err
}
