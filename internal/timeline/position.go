package timeline

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Position is a checkpoint's history, decoded.
type Position struct {
	Cluster, Timeline uint64
	TS                timestamp.TS
	// Settled and Mark are at or below TS. Control had recorded at least these for the
	// timeline when the position was handed out. A Mark of 0 has a meaning of its own: see inLooseEnd.
	Settled, Mark timestamp.TS

	// Keys are those of the feed, or empty if the position has no evidence.
	Keys Keys
	// Older and Newer are the evidence. Both end at TS, and Older begins at a settled
	// timestamp. Once the start of Newer is settled too, Newer replaces Older and a
	// new window is opened. That keeps the evidence a few seconds long.
	Older, Newer Window

	// Permit is zero unless the position was handed to a consumer with a certificate.
	Permit Permit

	// Partial says that the position was handed out amid a rolling snapshot, whose reader may still lack rows.
	Partial bool
	// Loaded, unless it is 0, says that the reader has had every row of the snapshot that gave its name this mark.
	// It is left out once TS has passed it.
	Loaded timestamp.TS
}

// inLooseEnd reports whether the position's timeline had ended when it was handed out, at or above TS, and had not
// settled TS. A copy of a running cluster has such an end, and may lack changes there that its original has.
func (p Position) inLooseEnd() bool { return p.Mark == 0 && p.TS > 0 }

// A Window is the count and digest of a feed's changes above From, and at or
// below the position.
type Window struct {
	From timestamp.TS
	Sum  change.Sum
}

// A partial position differs only in its first byte, so that no earlier build takes it for a whole one. A loaded one has Loaded after Mark.
const format, partialFormat, loadedFormat = 2, 2 | 1<<6, 2 | 1<<5

// ErrMalformed says that a string is not a history that this version can read.
var ErrMalformed = errors.New("not a history that a capture node has handed out")

// String returns the history: in URL-safe base64, the format, the fields in their
// order and a checksum. Each timestamp after TS is written as its distance from TS. A permit that ends below TS is left out.
func (p Position) String() string {
	b := append(make([]byte, 0, 160), format)
	if p.Partial {
		b[0] = partialFormat
	} else if p.Loaded != 0 && p.Loaded >= p.TS {
		b[0] = loadedFormat
	}
	b = binary.BigEndian.AppendUint64(b, p.Cluster)
	b = binary.BigEndian.AppendUint64(b, p.Timeline)
	b = binary.BigEndian.AppendUint64(b, uint64(p.TS))
	b = binary.AppendUvarint(b, uint64(p.TS-p.Settled))
	b = binary.AppendUvarint(b, uint64(p.TS-p.Mark))
	if b[0] == loadedFormat {
		b = binary.AppendUvarint(b, uint64(p.Loaded-p.TS))
	}
	b = appendCounted(b, []byte(p.Keys))
	if p.Keys != "" {
		for _, w := range [...]Window{p.Older, p.Newer} {
			b = binary.AppendUvarint(b, uint64(p.TS-w.From))
			b = binary.AppendUvarint(b, w.Sum.Count)
			b = binary.BigEndian.AppendUint64(b, w.Sum.Digest)
		}
	}
	if p.Permit != (Permit{}) && p.Permit.Until >= p.TS {
		b = append(binary.AppendUvarint(b, uint64(p.Permit.Until-p.TS)), p.Permit.Signature[:]...)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// Parse reads what String wrote. Its error is ErrMalformed.
func Parse(history string) (Position, error) {
	b, err := base64.RawURLEncoding.Strict().DecodeString(history)
	end := len(b) - crc32.Size
	if err != nil || end < 1 || b[0] != format && b[0] != partialFormat && b[0] != loadedFormat || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return Position{}, ErrMalformed
	}
	d := decoder{rest: b[1:end]}
	p := Position{Cluster: d.fixed(), Timeline: d.fixed(), TS: timestamp.TS(d.fixed()), Partial: b[0] == partialFormat}
	p.Settled = d.below(p.TS)
	p.Mark = d.below(p.TS)
	if b[0] == loadedFormat {
		p.Loaded = p.TS + timestamp.TS(d.varying())
		d.failed = d.failed || p.Loaded < max(p.TS, 1)
	}
	p.Keys = Keys(d.counted())
	if p.Keys != "" {
		for _, w := range [...]*Window{&p.Older, &p.Newer} {
			w.From, w.Sum = d.below(p.TS), change.Sum{Count: d.varying(), Digest: d.fixed()}
		}
	}
	if len(d.rest) > 0 {
		p.Permit.Until = p.TS + timestamp.TS(d.varying())
		copy(p.Permit.Signature[:], d.take(permitBytes))
		d.failed = d.failed || p.Permit.Until < p.TS
	}
	if d.failed || len(d.rest) > 0 || len(p.Keys) > maxKeysBytes || p.Older.From > p.Newer.From {
		return Position{}, ErrMalformed
	}
	return p, nil
}

func appendCounted(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// A decoder takes fields off the front of some bytes. For one that is not there,
// it returns zero and sets failed.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.failed = true
		return nil
	}
	field := d.rest[:n]
	d.rest = d.rest[n:]
	return field
}

func (d *decoder) fixed() uint64 {
	field := d.take(8)
	if field == nil {
		return 0
	}
	return binary.BigEndian.Uint64(field)
}

func (d *decoder) varying() uint64 {
	value, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.failed = true
		return 0
	}
	d.rest = d.rest[n:]
	return value
}

func (d *decoder) counted() []byte { return d.take(d.varying()) }

func (d *decoder) below(ts timestamp.TS) timestamp.TS {
	distance := timestamp.TS(d.varying())
	if distance > ts {
		d.failed = true
		return 0
	}
	return ts - distance
}
