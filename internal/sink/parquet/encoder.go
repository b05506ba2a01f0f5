package parquet

import (
	"os"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/rangefeed/rangefeed/client"
)

// Parsing and compression are most of the sink's work, so several row groups
// are encoded at once. They are all that a transaction of any size costs in memory.
const (
	maxRowGroupBytes  = 4 << 20 // Before compression.
	maxGroupsInFlight = 8
	// Each table has groups of its own, so where there are many they get less, down to these.
	minRowGroupBytes  = 512 << 10
	minGroupsInFlight = 2
	// rowsPerCall keeps pages near their intended size.
	rowsPerCall = 64
)

// A share is one table's part of the sink's memory.
type share struct{ groupBytes, groupsInFlight int }

func shareOf(tables int) share {
	return share{
		groupBytes:     max(minRowGroupBytes, min(maxRowGroupBytes, 2*maxRowGroupBytes/tables)),
		groupsInFlight: max(minGroupsInFlight, min(maxGroupsInFlight, 4*maxGroupsInFlight/tables)),
	}
}

// rowBytes counts a row's fixed cost too, so that tiny rows fill a group as well.
func rowBytes(c client.Change) int { return len(c.Key) + len(c.Value) + 96 }

var codec = &zstd.Codec{Level: zstd.SpeedFastest, Concurrency: 1}

// An encoder writes one file.
type encoder struct {
	layout *layout
	share
	refuse   func(client.Change, error) error
	out      *os.File
	file     *parquet.GenericWriter[any]
	next     batch
	inFlight []group // Oldest first.
}

// A batch is the changes of one row group. It copies their bytes, because a
// table that changes rarely would otherwise keep one of the feed's batches
// alive for each of its rows, until the next commit.
type batch struct {
	changes []client.Change
	excused []bool // For each change, whether it has been refused before.
	parsed  []Parsed
	data    []byte
	bytes   int // By rowBytes.
}

func (b *batch) add(c client.Change, excused bool, parsed Parsed) {
	if size := len(c.Key) + len(c.Value) + len(parsed); len(b.data)+size > cap(b.data) {
		b.data = make([]byte, 0, 2*(cap(b.data)+size)) // The earlier changes keep the memory that they have.
	}
	if len(b.changes) == cap(b.changes) {
		b.changes = slices.Grow(b.changes, len(b.changes))
	}
	c.Key, c.Value, b.parsed = b.keep(c.Key), b.keep(c.Value), append(b.parsed, b.keep(parsed))
	b.changes, b.excused, b.bytes = append(b.changes, c), append(b.excused, excused), b.bytes+rowBytes(c)
}

func (b *batch) keep(bytes []byte) []byte {
	b.data = append(b.data, bytes...)
	return b.data[len(b.data)-len(bytes):]
}

type group struct {
	*parquet.ConcurrentRowGroupWriter
	batch
	encoded chan error
}

// newEncoder returns an encoder that tells refuse of each misfit, from any
// goroutine. If that returns nil, the row is written with the reason in it.
func newEncoder(out *os.File, name string, l *layout, s share, refuse func(client.Change, error) error) *encoder {
	options := []parquet.WriterOption{
		l.schema, parquet.Compression(codec), parquet.WriteBufferSize(s.groupBytes / 8),
		// By this a reader can tell that the file has been replaced since it read the manifests.
		parquet.KeyValueMetadata("rangefeed.columns", l.fingerprint),
		// With this no two versions of a file have the same bytes, and so the same tag in S3.
		parquet.KeyValueMetadata("rangefeed.staged", name),
	}
	for _, c := range l.columns {
		if c.unbounded {
			options = append(options, parquet.SkipPageBounds(c.name), parquet.SkipPageStatistics(c.name))
		}
	}
	return &encoder{layout: l, share: s, refuse: refuse, out: out, file: parquet.NewGenericWriter[any](out, options...)}
}

// add takes a change. One that is excused is not refused, even if it is a misfit.
func (e *encoder) add(c client.Change, excused bool, parsed Parsed) error {
	e.next.add(c, excused, parsed)
	if e.next.bytes < e.groupBytes {
		return nil
	}
	return e.startGroup()
}

func (e *encoder) startGroup() error {
	var g group
	if len(e.inFlight) < e.groupsInFlight {
		g = group{ConcurrentRowGroupWriter: e.file.BeginRowGroup(), encoded: make(chan error, 1)}
	} else {
		g = e.inFlight[0] // Its buffers are used again.
		if err := e.writeOldest(); err != nil {
			return err
		}
	}
	g.batch, e.next = e.next, batch{changes: g.changes[:0], excused: g.excused[:0], parsed: g.parsed[:0], data: slices.Grow(g.data[:0], e.next.bytes)}
	e.inFlight = append(e.inFlight, g)
	go func() { g.encoded <- e.encode(g) }()
	return nil
}

func (e *encoder) encode(g group) error {
	rows, values := make([]row, rowsPerCall), make([]parquet.Value, rowsPerCall)
	for first := 0; first < len(g.changes); first += rowsPerCall {
		some := g.changes[first:min(first+rowsPerCall, len(g.changes))]
		for i := range some {
			if parsed := g.parsed[first+i]; len(parsed) > 0 {
				e.layout.refill(&rows[i], &some[i], parsed)
				continue
			}
			e.layout.fill(&rows[i], &some[i])
			if rows[i].misfit == nil || g.excused[first+i] {
				continue
			}
			if err := e.refuse(some[i], rows[i].misfit); err != nil {
				return err
			}
		}
		for index, writer := range g.ColumnWriters() {
			c := e.layout.columns[index]
			optional := c.node.Optional()
			for i := range some {
				v, defined := c.value(&rows[i]), 0
				if optional && !v.IsNull() {
					defined = 1
				}
				values[i] = v.Level(0, defined, index)
			}
			if _, err := writer.WriteRowValues(values[:len(some)]); err != nil {
				return err
			}
		}
	}
	return g.Flush()
}

func (e *encoder) writeOldest() error {
	g := e.inFlight[0]
	e.inFlight = slices.Delete(e.inFlight, 0, 1)
	if err := <-g.encoded; err != nil {
		return err
	}
	_, err := g.Commit()
	return err
}

func (e *encoder) finish() (err error) {
	defer e.abandon()
	if len(e.next.changes) > 0 {
		err = e.startGroup()
	}
	for len(e.inFlight) > 0 && err == nil {
		err = e.writeOldest()
	}
	if err != nil {
		return err
	}
	if err := e.file.Close(); err != nil {
		return err
	}
	return dropPageIndex(e.out, e.file.File().Metadata())
}

// abandon waits for the encoder's goroutines.
func (e *encoder) abandon() {
	for _, g := range e.inFlight {
		<-g.encoded //nolint:errcheck // Only waits: the group is being thrown away.
	}
	e.inFlight = nil
}
