package client

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/change"
)

// The kinds of what a history carries after placeSeparator, which no node's history contains.
const (
	placeSeparator = "~"

	amidSnapshot    = 's' // The last row's key.
	amidCommitOrder = 'c' // A count, a digest, and the last change's timestamp and key.
	amidKeyOrder    = 'k' // A timestamp and a hash for each change.

	placeHeadBytes = 1 + 8 // The kind, and a hash of the feed's keys.
	markBytes      = 16
)

// A place is exactly how far the caller has been taken: a checkpoint, and what it has been given since.
// A lineage has the same, but runs ahead. It does no I/O.
type place struct {
	keys    uint64
	history string // Of tally.checkpoint.
	tally   tally

	// roll follows the rest in a history, after a second placeSeparator.
	roll       roll
	inSnapshot bool
	// key is that of the last row, or in commit order of the last change, which is at ts.
	key []byte
	ts  Timestamp
}

// startingPlace returns where a feed with those options begins, but for its checkpoint.
func startingPlace(o Options) (*place, error) {
	k := o.Keys
	if k.Partition.Of <= 1 {
		k.Partition = Partition{}
	}
	p := &place{
		keys:  xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %d/%d", k.AllPrefixes(), k.Start, k.End, k.Partition.Index, k.Partition.Of)),
		tally: tally{keyOrder: o.Order == KeyOrder}, inSnapshot: o.Snapshot, key: slices.Clone(o.SnapshotAfter),
	}
	history, beyond, amid := strings.Cut(o.History, placeSeparator)
	beyond, rolled, amidRoll := strings.Cut(beyond, placeSeparator)
	if p.history = history; amidRoll {
		var err error
		if p.roll, err = parseRoll(rolled); err != nil || o.From == nil {
			return nil, errDamagedPlace
		}
		o.Snapshot, amid = false, beyond != ""
	} else if o.Rolling {
		// The caller has asked for rows, so it needs every change that follows them too.
		p.roll, amid = roll{true, o.SnapshotResume, p.key}, false
	}
	if p.roll.active {
		p.inSnapshot, p.key = false, nil
	}
	if !amid {
		return p, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(beyond)
	if err != nil || len(b) < placeHeadBytes || o.From == nil {
		return nil, errDamagedPlace
	}
	kind, keys, b := b[0], binary.BigEndian.Uint64(b[1:]), b[placeHeadBytes:]
	next := func() (n uint64) {
		n, b = binary.BigEndian.Uint64(b), b[8:]
		return n
	}
	switch {
	case o.Snapshot && (kind != amidSnapshot || len(o.SnapshotAfter) > 0):
		// The caller has asked for rows again, so it needs every change that follows them too.
	case keys != p.keys || kind != amidSnapshot && (kind == amidKeyOrder) != p.tally.keyOrder:
		return nil, &RefusedError{Message: "this position lies between two checkpoints, so it can be resumed only by the Go client, with the keys and the order of its own feed; " +
			"to change those, go on to a checkpoint, and resume from that Checkpoint's TS and History"}
	case kind == amidSnapshot:
		p.inSnapshot, p.key = true, b
	case kind == amidCommitOrder && len(b) > 3*8:
		p.tally.sum.Count, p.tally.sum.Digest, p.ts = next(), next(), Timestamp(next())
		p.key = b
	case kind == amidKeyOrder && len(b)%markBytes == 0:
		for len(b) > 0 {
			p.tally.early = append(p.tally.early, mark{Timestamp(next()), next()})
		}
		slices.SortFunc(p.tally.early, func(a, b mark) int { return cmp.Compare(a.ts, b.ts) })
	default:
		return nil, errDamagedPlace
	}
	return p, nil
}

var errDamagedPlace = &RefusedError{Message: "the history is not one that a Reader has given, or lacks its From; save the two together, and whole"}

// String returns the history from which a Reader goes on at exactly this place.
func (p *place) String() string {
	if p.roll.active {
		return p.history + placeSeparator + p.beyond() + placeSeparator + p.roll.String()
	}
	return strings.TrimSuffix(p.history+placeSeparator+p.beyond(), placeSeparator)
}

// beyond encodes what has been given since the checkpoint, if anything.
func (p *place) beyond() string {
	b := binary.BigEndian.AppendUint64([]byte{0}, p.keys)
	switch {
	case p.inSnapshot:
		b[0] = amidSnapshot
		b = append(b, p.key...)
	case len(p.tally.early) > 0:
		b[0] = amidKeyOrder
		for _, m := range p.tally.early {
			b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(m.ts)), m.hash)
		}
	case p.tally.sum.Count > 0:
		b[0] = amidCommitOrder
		for _, n := range []uint64{p.tally.sum.Count, p.tally.sum.Digest, uint64(p.ts)} {
			b = binary.BigEndian.AppendUint64(b, n)
		}
		b = append(b, p.key...)
	default:
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// lineage returns one that drops what the caller has had already.
func (p *place) lineage() *lineage {
	l := newLineage(p.tally.checkpoint, Options{History: p.history})
	l.tally, l.inSnapshot, l.roll = p.tally, p.inSnapshot, p.roll
	l.tally.early, l.roll.row = slices.Clone(l.tally.early), slices.Clone(l.roll.row)
	if p.inSnapshot {
		l.after = slices.Clone(p.key)
	} else if p.tally.sum.Count > 0 {
		l.last, _ = Block(nil).Append(change.Change{TS: p.ts, Key: p.key}).Cut()
	}
	l.reconnected()
	return l
}

// resumeAfter returns the last change above the checkpoint, which a node need not send again, or nothing.
func (l *lineage) resumeAfter() (ts uint64, key []byte) {
	if l.tally.keyOrder || l.inSnapshot || l.roll.active || l.tally.sum.Count == 0 {
		return 0, nil
	}
	return uint64(l.last.TS()), l.last.Key()
}

// begin notes what vouches for a batch's rows. It must come before the first of them is given.
func (p *place) begin(b Batch) { p.history = cmp.Or(b.History, p.history) }

// give notes one row or change.
func (p *place) give(c Change) {
	if c.Row && p.roll.active {
		p.roll.row = append(p.roll.row[:0], c.Key...)
		return
	}
	p.ts, p.key = c.TS, append(p.key[:0], c.Key...)
	if !c.Row {
		_ = p.tally.add(mark{c.TS, c.Sum().Digest}) // The lineage has checked it.
	}
}

// giveAll notes all of a batch's rows and changes. In commit order the lineage has summed them already.
func (p *place) giveAll(b Batch) {
	if p.roll.giveAll(b.Rows); p.inSnapshot {
		for r := range b.Rows.Records() {
			p.key = append(p.key[:0], r.Key()...)
		}
	}
	if p.tally.keyOrder {
		_ = p.tally.addAll(b.Changes)
	} else if len(b.Changes) > 0 && b.Checkpoint == nil {
		p.tally.sum, p.ts, p.key = b.sinceCheckpoint, b.last.TS(), append(p.key[:0], b.last.Key()...)
	}
}

// pass notes what follows a batch's rows and changes.
func (p *place) pass(b Batch) {
	if p.roll.pass(b); b.Checkpoint != nil {
		p.inSnapshot, p.history = false, b.Checkpoint.History
		p.tally.take(b.Checkpoint.TS)
	}
}
