package engine

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Each block of a table says when its versions were written, as a few runs of
// ticks, so that a scan of a window of time reads only blocks with something in it.
//
// One run, from least to greatest, would do for a window that ends now. But a
// compacted block holds old versions and new, so it would match every window
// in between, and each slice of a replay would read most of the store. The same
// goes for an index block: with one run, every scan would read the whole index.
//
// The runs are listed newest first. Scans are of recent times, so most blocks are
// ruled out by their first run, however many older ones they have.
const (
	timesProperty = "rangefeed.times.v2"
	// markerTimesProperty is the same for timed markers. A table without it is read whole.
	markerTimesProperty = "rangefeed.marker-times.v1"
	tickBits            = timestamp.LogicalBits + 8 // A tick is 256 ms.
	// maxRuns is exact for a block of 250-byte values, and adds 1% to a table.
	maxRuns = 32
	// maxIndexRuns is for an index block, which stands for about 2 MB of versions.
	maxIndexRuns = 256
)

var errMalformedTimes = errors.New("malformed times of a block")

// A run is the ticks from first to last, inclusive. The zero run has none.
type run struct {
	first, last uint64
	some        bool
}

func (r *run) cover(o run) {
	if !r.some {
		*r = o
	} else if o.some {
		r.first, r.last = min(r.first, o.first), max(r.last, o.last)
	}
}

// append encodes r's last tick as its distance below the first tick of the newer run before it, or
// as it is if there is none. A low bit says whether a length follows.
func (r run) append(buf []byte, newer run) []byte {
	head := r.last
	if newer.some {
		head = newer.first - r.last
	}
	switch {
	case !r.some:
		return buf
	case r.first == r.last:
		return binary.AppendUvarint(buf, head<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(buf, head<<1|1), r.last-r.first)
}

// A timesKind says whose times are meant. The zero value is for versions.
type timesKind struct{ ofMarkers bool }

func (k timesKind) Name() string {
	if k.ofMarkers {
		return markerTimesProperty
	}
	return timesProperty
}

func (k timesKind) timeOf(key []byte) (timestamp.TS, bool) {
	if k.ofMarkers {
		return markerTS(key)
	}
	return versionTS(key)
}

// timesCollector implements sstable.BlockPropertyCollector. A table holds too
// many versions to have gaps worth noting, and gets one run.
type timesCollector struct {
	timesKind
	// The ticks of the current data block, of the last finished one, and of the current index block.
	block, finished, index []uint64
	gaps                   []float64
	table                  run
}

func (c *timesCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if ts, ok := c.timeOf(key.UserKey); ok {
		c.block = append(c.block, uint64(ts>>tickBits))
	}
	return nil
}

func (c *timesCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	slices.Sort(c.block)
	c.block, c.finished = c.finished[:0], slices.Compact(c.block)
	if n := len(c.finished); n > 0 {
		c.table.cover(run{c.finished[0], c.finished[n-1], true})
	}
	return c.appendRuns(buf, c.finished, maxRuns), nil
}

func (c *timesCollector) AddPrevDataBlockToIndexBlock() { c.index = append(c.index, c.finished...) }

func (c *timesCollector) FinishIndexBlock(buf []byte) ([]byte, error) {
	slices.Sort(c.index)
	buf, c.index = c.appendRuns(buf, slices.Compact(c.index), maxIndexRuns), c.index[:0]
	return buf, nil
}

// appendRuns covers ticks, which rise strictly, with at most limit runs.
func (c *timesCollector) appendRuns(buf []byte, ticks []uint64, limit int) []byte {
	if len(ticks) == 0 {
		return buf
	}
	// A gap counts for its width over its age, since scans are of recent times.
	worth := func(from, to uint64) float64 { return float64(to-from-1) / float64(ticks[len(ticks)-1]-from) }
	bridged := 0.0 // Gaps worth no more than this are closed.
	if len(ticks) > limit {
		c.gaps = c.gaps[:0]
		for i, tick := range ticks[1:] {
			c.gaps = append(c.gaps, worth(ticks[i], tick))
		}
		slices.Sort(c.gaps)
		bridged = c.gaps[len(c.gaps)-limit]
	}
	newest := ticks[len(ticks)-1]
	current, newer := run{newest, newest, true}, run{}
	for _, tick := range slices.Backward(ticks[:len(ticks)-1]) {
		if worth(tick, current.first) > bridged {
			buf, newer, current.last = current.append(buf, newer), current, tick
		}
		current.first = tick
	}
	return current.append(buf, newer)
}

func (c *timesCollector) FinishTable(buf []byte) ([]byte, error) {
	return c.table.append(buf, run{}), nil
}

func (*timesCollector) AddRangeKeys(sstable.Span) error { return nil }
func (*timesCollector) SupportsSuffixReplacement() bool { return false }

func (*timesCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// timesFilter implements pebble.BlockPropertyFilter for one window of ticks.
type timesFilter struct {
	timesKind
	first, last uint64
}

func newTimesFilter(after, until timestamp.TS) timesFilter {
	return timesFilter{first: uint64(after >> tickBits), last: uint64(until >> tickBits)}
}

func (f timesFilter) Intersects(runs []byte) (bool, error) {
	for newer := (run{}); len(runs) > 0; {
		head, n := binary.Uvarint(runs)
		if n <= 0 {
			return false, errMalformedTimes
		}
		last := head >> 1
		if newer.some {
			last = newer.first - last
		}
		first := last
		runs = runs[n:]
		if head&1 == 1 {
			length, n := binary.Uvarint(runs)
			if n <= 0 {
				return false, errMalformedTimes
			}
			first, runs = last-length, runs[n:]
		}
		if first <= f.last {
			return last >= f.first, nil
		}
		newer = run{first, last, true}
	}
	return false, nil
}

func (timesFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) {
	return false, errors.ErrUnsupported
}
