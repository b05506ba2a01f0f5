package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rangefeed/rangefeed/client"
)

// A Version is one change of a key, or its row in a snapshot.
type Version struct {
	Key string
	TS  client.Timestamp
}

func (l Letter) version() Version { return Version{string(l.Key), l.TS} }

// ErrUnwanted is a Writer's reason for a version that is among Session.Unwanted.
var ErrUnwanted = errors.New("--discard names this version")

// discardOrders say what the user has decided to give up.
type discardOrders struct {
	keys     map[Escaped]bool
	versions map[Version]bool
	until    *client.Timestamp
	// ofSnapshots has those of the versions that the user has said to be rows of snapshots.
	ofSnapshots map[Version]bool
	// rows has the row that was ordered, for each version that traceOrders has added. A correction is one of that row, and may well repeat such a version.
	rows map[Version]Letter
}

func discardOrdersOf(cfg Config) discardOrders {
	if len(cfg.Discard)+len(cfg.DiscardRows) == 0 && cfg.DiscardUntil == nil {
		return discardOrders{}
	}
	o := discardOrders{keys: map[Escaped]bool{}, versions: map[Version]bool{}, ofSnapshots: map[Version]bool{}, rows: map[Version]Letter{}, until: cfg.DiscardUntil}
	for _, text := range cfg.Discard {
		o.keys[keyNamed(text)] = true // A key may itself end as a timestamp does.
		if v, ok := versionNamed(text); ok {
			o.versions[v] = true
		}
	}
	for _, text := range cfg.DiscardRows {
		if v, ok := versionNamed(text); ok {
			o.versions[v], o.ofSnapshots[v] = true, true
		}
	}
	return o
}

// versionNamed reads KEY@TS.
func versionNamed(text string) (v Version, ok bool) {
	at := strings.LastIndexByte(text, '@')
	if at <= 0 || v.TS.UnmarshalText([]byte(text[at+1:])) != nil {
		return v, false
	}
	v.Key = string(keyNamed(text[:at]))
	return v, true
}

// maxGivenUpBytes bounds what a copy remembers of its own discards.
const maxGivenUpBytes = 16 << 20

// givenUp has the versions that this copy has discarded. If a failover loses
// that, they must not count, even if they have come to fit. It is safe for concurrent use.
type givenUp struct {
	mu       sync.Mutex
	versions []Version
	bytes    int // Of all that were added.
}

func (g *givenUp) add(v Version) {
	const fixedBytes = 64
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes += len(v.Key) + fixedBytes; g.bytes <= maxGivenUpBytes {
		g.versions = append(g.versions, v)
	}
}

// moveTo comes between two connections, and reports whether the orders then name every version.
func (g *givenUp) moveTo(o discardOrders) (all bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, v := range g.versions {
		o.versions[v] = true
	}
	g.versions = nil
	return g.bytes <= maxGivenUpBytes
}

// givingUp has the versions that the next commit gives up. It is safe for concurrent use.
type givingUp struct {
	mu       sync.Mutex
	versions []Letter
}

func (g *givingUp) add(l Letter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.versions = append(g.versions, l)
}

func (g *givingUp) take() (versions []Letter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	versions, g.versions = g.versions, nil
	return versions
}

// logDiscard writes the line that a restore asks for. So it must name no version that may yet count, and follows the commit.
func (r *runner) logDiscard(l Letter) {
	r.cfg.Log.Warn("discarding a refused change", "key", l.Key, "ts", l.TS, "row", l.Row)
}

// keyNamed returns the key that the letters show as text. Any other text is the key itself.
func keyNamed(text string) Escaped {
	var key Escaped
	err := key.UnmarshalText([]byte(text))
	if shown, _ := key.MarshalText(); err != nil || string(shown) != text {
		return Escaped(text)
	}
	return key
}

// cover reports whether an order applies to a change that has been refused.
func (o discardOrders) cover(l Letter) bool {
	return o.keys[l.Key] || o.versions[l.version()] || o.until != nil && l.TS <= *o.until
}

const noSuchVersion = "the key has no such version; nothing has been changed: give the ts that the sink's log has, to the last digit, or leave that order out"

// traceOrders is for a destination that was restored, and returns its Readded. A snapshot's row has the snapshot's timestamp, and a table that
// was added since the backup is loaded at another. An order for such a row covers the key's versions up to then, none of which had counted.
func (r *runner) traceOrders(ctx context.Context, p Progress) (readded []string, _ error) {
	for _, t := range r.needs.Tables.Tables {
		if _, begun := p.Since[t.Name]; !begun || slices.Contains(p.Readded, t.Name) {
			readded = append(readded, t.Name)
		}
	}
	lastRow := map[string]client.Timestamp{}
	for v := range r.discards.ofSnapshots {
		lastRow[v.Key] = max(lastRow[v.Key], v.TS)
	}
	for _, v := range slices.Collect(maps.Keys(r.discards.versions)) {
		t := r.needs.Tables.Lookup([]byte(v.Key))
		if t == nil || !r.cfg.Keys.Partition.Contains([]byte(v.Key)) || v.TS == p.Checkpoint {
			continue
		}
		if v.TS > r.firstNow {
			return nil, fmt.Errorf("the order to discard the key %q at %s lies in the future, so %s", v.Key, v.TS, noSuchVersion)
		}
		// The progress knows the timestamps of its own snapshots. That of one which it has lost cannot be told from a mistyped one.
		isRow := r.discards.ofSnapshots[v] || slices.Contains(slices.Collect(maps.Values(p.Since)), v.TS) ||
			slices.ContainsFunc(p.Letters, func(l Letter) bool { return l.version() == v })
		since, begun := p.Since[t.Name]
		isReadded := slices.Contains(readded, t.Name)
		if v.TS < p.Checkpoint && (!isReadded || begun && since != p.Checkpoint) { // No snapshot will bring that version.
			continue
		}
		if isReadded && !isRow && v.TS < lastRow[v.Key] { // The row's order covers it. An earlier restore has logged it by itself.
			continue
		}
		from := min(max(v.TS, 1)-1, p.Checkpoint)
		if err := r.traceOrder(ctx, v, from, p, isReadded, isRow); err != nil && !isBelowHorizon(err, from) {
			return nil, fmt.Errorf("check the order to discard the key %q at %s: %w", v.Key, v.TS, err)
		}
	}
	return readded, nil
}

func (r *runner) traceOrder(ctx context.Context, v Version, from client.Timestamp, p Progress, isReadded, isRow bool) error {
	checkpoint := p.Checkpoint
	wasRead := slices.ContainsFunc(slices.Collect(maps.Values(p.Prefixes)), func(prefix Escaped) bool { return strings.HasPrefix(v.Key, string(prefix)) })
	changes, err := r.changesOf(ctx, v.Key, from, max(v.TS, checkpoint))
	if err != nil {
		return err
	}
	var last client.Timestamp
	if len(changes) > 0 {
		last = changes[len(changes)-1].TS
	}
	switch {
	case last > v.TS: // The checkpoint has passed its correction.
		return nil
	case isReadded && !isRow && !wasRead && last == v.TS && v.TS < checkpoint:
		return errors.New("the destination has passed that change without its table, whose snapshot would lack the key's version before it; nothing has been changed: " +
			"restore the backup again, and give its first start the newest tables file; or make the order --discard-row, if the key may have no row until its correction")
	case isReadded && (isRow || last == v.TS && v.TS < checkpoint): // The new snapshot has the key's version at the checkpoint.
	case last == v.TS:
		return nil
	case isReadded:
		return errors.New(noSuchVersion + "; only if it was a row of its table's snapshot, as row=true says there, make it --discard-row, which gives up the key's earlier versions too")
	default:
		return errors.New(noSuchVersion)
	}
	value, found, err := r.lookUp(ctx, []byte(v.Key), client.Options{From: &v.TS})
	if !found {
		return err
	}
	row := Letter{Key: Escaped(v.Key), TS: v.TS, ValueHash: hashValue(value)}
	for _, c := range append(changes, client.Change{TS: checkpoint}) {
		if earlier := (Version{v.Key, c.TS}); !c.Delete {
			r.discards.versions[earlier], r.discards.rows[earlier] = true, row
		}
	}
	return nil
}

// changesOf returns a key's changes after from and up to until, without their values.
func (r *runner) changesOf(ctx context.Context, key string, from, until client.Timestamp) (changes []client.Change, _ error) {
	feed, err := r.read(ctx, client.Options{From: &from, Until: &until, Keys: client.Keys{Start: []byte(key), End: []byte(key + "\x00")}})
	if err != nil {
		return nil, err
	}
	defer feed.Close()
	for {
		b, err := feed.Next(ctx)
		if errors.Is(err, io.EOF) {
			return changes, nil
		} else if err != nil {
			return nil, err
		}
		for c := range b.All() {
			changes = append(changes, client.Change{TS: c.TS, Delete: c.Delete})
		}
	}
}

// discard gives a change up, on the user's order, and reports whether it has.
func (r *runner) discard(ctx context.Context, w Writer, l Letter, value []byte) (bool, error) {
	if r.correctedIn.Load() == nil {
		history, err := r.historyWithEvidence(ctx, r.firstNow, "")
		if err != nil && !isBelowHorizon(err, r.firstNow) {
			return false, Fatal(err)
		}
		r.correctedIn.CompareAndSwap(nil, &history)
	}
	ordered, resending := cmp.Or(r.discards.rows[l.version()], l), r.stored.Load().Resending()
	corrected, err := r.isCorrected(ctx, w, ordered)
	if !corrected && err == nil && !resending && r.cfg.DiscardsRepeated != nil && r.discards.versions[l.version()] {
		corrected, err = r.wasCorrected(ctx, ordered)
	}
	if corrected {
		r.discarding.Store(true)
		if resending { // Its version has counted, and the row does not have that one's timestamp.
			r.cfg.Log.Warn("leaving a refused row out of the resend; no version is given up, so this is not to be repeated after a restore", "key", l.Key, "value", Escaped(value))
			l.TS = 0
		} else {
			r.cfg.Log.Warn("a refused change will be given up if the next commit succeeds", "key", l.Key, "ts", l.TS, "row", l.Row, "value", Escaped(value))
			r.givingUp.add(Letter{Key: l.Key, TS: l.TS, Row: l.Row})
			r.givenUp.add(l.version())
		}
		w.(Ledger).Discarded(l.change(value), r.firstNow)
	} else if err == nil {
		r.cfg.Log.Warn("a refused change is not discarded while the store has it, or another value that is refused; correct or delete the key there first", "key", l.Key)
	}
	return corrected, err
}

// noteDiscards returns p as the next commit must store it. It fails if the cluster has lost the corrections that earlier
// discards count on, since the store would then keep a version that the destination has given up.
func (r *runner) noteDiscards(ctx context.Context, p Progress, givesUp bool) (_ Progress, err error) {
	discarding := r.discarding.Swap(false)
	check := func() error {
		err := r.checkHistory(ctx, Progress{Checkpoint: p.CorrectedBy, History: p.CorrectedIn})
		if err != nil {
			return fmt.Errorf("check the corrections of what has been discarded: %w", err)
		}
		p.CorrectedBy, p.CorrectedIn = 0, ""
		return nil
	}
	if discarding {
		if p.CorrectedBy != r.firstNow {
			if err := check(); err != nil {
				return p, err
			}
		}
		p.CorrectedBy, p.CorrectedIn = r.firstNow, *r.correctedIn.Load()
	}
	if givesUp {
		p.Unlogged = r.firstNow
		if p.Discarded, err = r.feed.Now(ctx); err != nil {
			return p, Fatal(err)
		}
	}
	if p.CorrectedBy <= p.Checkpoint {
		err = check()
	}
	return p, err
}

// isCorrected reports whether the store had deleted the key when this copy started, or had a value that the destination
// would take and that is no letter. An order covers nothing else, so that it does no harm by staying on a command line.
func (r *runner) isCorrected(ctx context.Context, w Writer, l Letter) (bool, error) {
	return r.isReplaced(ctx, l, r.firstNow, func(value []byte) (bool, error) {
		isLetter := func(other Letter) bool { return other.Key == l.Key && other.is(value, false) }
		if slices.ContainsFunc(r.stored.Load().Letters, isLetter) || slices.ContainsFunc(r.letters.of(l.Key), isLetter) {
			return false, nil
		}
		return w.(Ledger).WouldTake(ctx, client.Change{TS: r.firstNow, Key: []byte(l.Key), Value: value})
	})
}

// wasCorrected is isCorrected for a discard that is repeated. That has been decided, so any later version of the key will do, whatever the store has now.
func (r *runner) wasCorrected(ctx context.Context, l Letter) (bool, error) {
	from := max(l.TS, r.stored.Load().Checkpoint)
	if replaced, err := r.isReplaced(ctx, l, r.firstNow, anyValue); replaced || err != nil || from >= r.firstNow {
		return replaced, err
	}
	later, err := r.changesOf(ctx, string(l.Key), from, r.firstNow)
	if err != nil {
		return false, Fatal(fmt.Errorf("look for the correction of the key %q: %w", l.Key, err))
	}
	return len(later) > 0, nil
}

// checkNoneBilledAgainstOrders comes before a replay's commit. If the destination has taken a letter whose key is to be
// discarded, the order may be meant for it, or be left over from an earlier one. Neither guess could be taken back.
func (r *runner) checkNoneBilledAgainstOrders(ctx context.Context, w Writer, offered []Letter) error {
	if len(r.discards.keys) == 0 {
		return nil
	}
	if err := w.Flush(ctx); err != nil {
		return err
	}
	for _, l := range offered {
		if _, refused := r.refusedAgain.Load(l.version()); refused || !r.discards.keys[l.Key] || l.Delete || r.needs.Tables.Lookup([]byte(l.Key)) == nil {
			continue
		}
		replaced, err := r.isReplaced(ctx, l, r.firstNow, anyValue)
		if err != nil {
			return err
		}
		if replaced {
			shown, _ := l.Key.MarshalText()
			return Fatal(fmt.Errorf("--discard names the key %s, whose dead letter at %s fits now; no letter has been replayed or discarded: "+
				"leave that order out to have the version count, or make it --discard %[1]s@%[2]s to give it up all the same", shown, l.TS))
		}
	}
	return nil
}
