package sink

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client"
)

// A Version is one change of a key, or its row in a snapshot.
type Version struct {
	Key string
	TS  client.Timestamp
}

func (l DeadLetter) version() Version { return Version{string(l.Key), l.TS} }

// ErrUnwanted is a Writer's reason for a version that is among Session.Unwanted.
var ErrUnwanted = errors.New("there is an order to discard this version, which needs a later change of the key in the store")

// discardOrders say what the user has decided to give up.
type discardOrders struct {
	keys     map[Escaped]bool
	versions map[Version]bool
	until    *client.Timestamp
	// named has those of the versions that are on the command line.
	named map[Version]bool
	// decided has those that may have been given up before, and so must be again.
	decided map[Version]bool
	// given, if set, is when the user named the keys. Their later versions are not meant.
	given *client.Timestamp
	// ofSnapshots has those of the versions that are rows of snapshots.
	ofSnapshots map[Version]bool
	// rows maps each version that traceOrders has added to the row that was ordered. A correction must differ from
	// that row, and may equal the added version.
	rows map[Version]DeadLetter
}

func discardOrdersOf(cfg Config) discardOrders {
	o := discardOrders{
		keys: map[Escaped]bool{}, versions: map[Version]bool{}, decided: map[Version]bool{}, ofSnapshots: map[Version]bool{}, rows: map[Version]DeadLetter{},
		until: cfg.DiscardUntil, given: cfg.ordered,
	}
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
	o.named = maps.Clone(o.versions)
	return o
}

// String gives KEY@TS, as versionNamed reads it.
func (v Version) String() string {
	key, _ := Escaped(v.Key).MarshalText() // It never fails.
	return fmt.Sprintf("%s@%d", key, uint64(v.TS))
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

// keyNamed returns the key that the dead letters show as text. Any other text is the key itself.
func keyNamed(text string) Escaped {
	var key Escaped
	err := key.UnmarshalText([]byte(text))
	if shown, _ := key.MarshalText(); err != nil || string(shown) != text {
		return Escaped(text)
	}
	return key
}

func (o discardOrders) decide(v Version) { o.versions[v], o.decided[v] = true, true }

// cover reports whether an order applies to a change that has been refused.
func (o discardOrders) cover(l DeadLetter) bool {
	return o.keys[l.Key] && (o.given == nil || l.TS <= *o.given) || o.versions[l.version()] || o.until != nil && l.TS <= *o.until
}

// lastRows returns the timestamp of each key's latest order for a row.
func (o discardOrders) lastRows() map[string]client.Timestamp {
	last := map[string]client.Timestamp{}
	for v := range o.ofSnapshots {
		last[v.Key] = max(last[v.Key], v.TS)
	}
	return last
}

const noSuchVersion = "the key has no such version; nothing has been changed: give the ts that the sink's log has, to the last digit, or leave that order out"

// liesAhead reports whether a version may still be offered to the destination, or a version that a row stands for.
func (d *discards) liesAhead(p Progress, v Version) bool {
	t := d.needs.Tables.Lookup([]byte(v.Key))
	return v.TS > p.Checkpoint || t != nil && p.Unanswered(t.Name) ||
		slices.ContainsFunc(p.Letters, func(l DeadLetter) bool { return l.version() == v || d.standsFor(p, v, l) })
}

// standsFor reports whether the order for a row of a lost snapshot covers a dead letter. Such a letter has waited for its correction.
func (d *discards) standsFor(p Progress, row Version, l DeadLetter) bool {
	return d.orders.ofSnapshots[row] && string(l.Key) == row.Key && l.TS <= row.TS && !l.Delete && slices.Contains(p.Readded, l.Table)
}

// traceOrders takes up the discards that a restored destination must repeat, and returns its Readded. A
// snapshot's row has the snapshot's timestamp, and a table that was added since the backup will be loaded at another
// one. So an order for such a row is extended to the key's versions up to then, none of which had counted.
func (d *discards) traceOrders(ctx context.Context, p Progress, repeated []Version) (readded []string, _ error) {
	if len(repeated) == 0 {
		return p.Readded, nil
	}
	d.repeats = true
	for _, t := range d.needs.Tables.Tables {
		if _, begun := p.Since[t.Name]; !begun || slices.Contains(p.Readded, t.Name) {
			readded = append(readded, t.Name)
		}
	}
	lastRow := d.orders.lastRows()
	for _, v := range repeated {
		d.orders.decide(v)
		for _, l := range p.Letters {
			if d.standsFor(p, v, l) {
				d.orders.decide(l.version())
			}
		}
		t := d.needs.Tables.Lookup([]byte(v.Key))
		if t == nil || !d.cfg.Keys.Partition.Contains([]byte(v.Key)) || v.TS == p.Checkpoint {
			continue
		}
		if v.TS > d.asOf && !d.kept.has(v) {
			return nil, fmt.Errorf("the order to discard the key %q at %s lies in the future, so %s", v.Key, v.TS, noSuchVersion)
		}
		// The progress knows the timestamps of its own snapshots. That of one which it has lost cannot be told from a mistyped one.
		isRow := d.orders.ofSnapshots[v] || slices.Contains(slices.Collect(maps.Values(p.Since)), v.TS) ||
			slices.ContainsFunc(p.Letters, func(l DeadLetter) bool { return l.version() == v })
		since, begun := p.Since[t.Name]
		isReadded := slices.Contains(readded, t.Name)
		if v.TS < p.Checkpoint && (!isReadded || begun && since != p.Checkpoint) { // No snapshot will bring that version.
			continue
		}
		if isReadded && !isRow && v.TS < lastRow[v.Key] { // The row's order covers it. An earlier restore has logged it by itself.
			continue
		}
		if d.kept.has(v) && (!isReadded || !isRow && v.TS > p.Checkpoint) { // It is not mistyped, though a restore of the cluster may have lost its version.
			continue
		}
		from := min(max(v.TS, 1)-1, p.Checkpoint)
		if err := d.traceOrder(ctx, v, from, p, isReadded, isRow); err != nil && !isBelowHorizon(err, from) {
			return nil, fmt.Errorf("check the order to discard the key %q at %s: %w", v.Key, v.TS, err)
		}
	}
	return readded, nil
}

// traceOrder checks one order against its key's changes after from, and extends it if it names a row of a lost
// snapshot.
func (d *discards) traceOrder(ctx context.Context, v Version, from client.Timestamp, p Progress, isReadded, isRow bool) error {
	checkpoint := p.Checkpoint
	wasRead := slices.ContainsFunc(slices.Collect(maps.Values(p.Prefixes)), func(prefix Escaped) bool { return strings.HasPrefix(v.Key, string(prefix)) })
	changes, err := d.source.changesOf(ctx, v.Key, from, max(v.TS, checkpoint))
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
			"restore the backup again, and give its first start the newest tables file; or give --discard-row " + v.String() + ", if the key may have no row until its correction")
	case isReadded && (isRow || last == v.TS && v.TS < checkpoint): // The new snapshot has the key's version at the checkpoint.
	case last == v.TS, d.kept.has(v):
		return nil
	case isReadded:
		return errors.New(noSuchVersion + "; only if it was a row of its table's snapshot, as row=true says there, make it --discard-row, which gives up the key's earlier versions too")
	default:
		return errors.New(noSuchVersion)
	}
	value, found, err := d.source.lookUp(ctx, []byte(v.Key), client.Options{From: &v.TS})
	if !found {
		return err
	}
	row := DeadLetter{Key: Escaped(v.Key), TS: v.TS, ValueHash: hashValue(value)}
	for _, c := range append(changes, client.Change{TS: checkpoint}) {
		if earlier := (Version{v.Key, c.TS}); !c.Delete {
			d.orders.decide(earlier)
			d.orders.rows[earlier] = row
		}
	}
	return nil
}
