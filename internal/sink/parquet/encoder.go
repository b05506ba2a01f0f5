package parquet

import (
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/rangefeed/rangefeed/client"
)

// Compression is most of the sink's work, so several row groups are compressed
// at once. They are all that a transaction of any size costs in memory.
const (
	maxRowGroupBytes  = 8 << 20 // Before compression.
	maxGroupsInFlight = 4
	// valuesPerCall keeps pages near their intended size.
	valuesPerCall = 64
)

// rowBytes counts a row's fixed cost too, so that tiny rows fill a group as well.
func rowBytes(c client.Change) int { return len(c.Key) + len(c.Value) + 96 }

// row is the files' schema.
type row struct {
	TS    int64  `parquet:"ts,delta"`
	Time  int64  `parquet:"time,timestamp(millisecond),delta"`
	Op    string `parquet:"op,dict"`
	Key   []byte `parquet:"key"`
	Value []byte `parquet:"value,optional"`
}

var opPut, opDelete, opRow = parquet.ValueOf("put"), parquet.ValueOf("delete"), parquet.ValueOf("row")

// columns has a function for each of row's fields.
var columns = []func(*client.Change) parquet.Value{
	func(c *client.Change) parquet.Value { return parquet.Int64Value(int64(c.TS)) },
	func(c *client.Change) parquet.Value { return parquet.Int64Value(c.TS.Time().UnixMilli()) },
	func(c *client.Change) parquet.Value {
		switch {
		case c.Row:
			return opRow
		case c.Delete:
			return opDelete
		}
		return opPut
	},
	func(c *client.Change) parquet.Value { return parquet.ByteArrayValue(c.Key) },
	func(c *client.Change) parquet.Value {
		if c.Delete {
			return parquet.NullValue()
		}
		return parquet.ByteArrayValue(c.Value).Level(0, 1, 0)
	},
}

var codec = &zstd.Codec{Level: zstd.SpeedFastest, Concurrency: 1}

// An encoder writes one file.
type encoder struct {
	file      *parquet.GenericWriter[row]
	rows      []client.Change // Of the next group.
	rowsBytes int
	inFlight  []group // Oldest first.
}

type group struct {
	*parquet.ConcurrentRowGroupWriter
	rows    []client.Change
	encoded chan error
}

func newEncoder(out io.Writer) *encoder {
	return &encoder{file: parquet.NewGenericWriter[row](out, parquet.Compression(codec), parquet.WriteBufferSize(1<<20),
		// Bounds would put two whole values in the footer for each row group.
		parquet.SkipPageBounds("value"), parquet.SkipPageStatistics("value"))}
}

func (e *encoder) add(c client.Change) error {
	e.rows, e.rowsBytes = append(e.rows, c), e.rowsBytes+rowBytes(c)
	if e.rowsBytes < maxRowGroupBytes {
		return nil
	}
	return e.startGroup()
}

func (e *encoder) startGroup() error {
	var g group
	if len(e.inFlight) < maxGroupsInFlight {
		g = group{ConcurrentRowGroupWriter: e.file.BeginRowGroup(), encoded: make(chan error, 1)}
	} else {
		g = e.inFlight[0] // Its buffers are used again.
		if err := e.writeOldest(); err != nil {
			return err
		}
	}
	g.rows, e.rows, e.rowsBytes = e.rows, g.rows[:0], 0
	e.inFlight = append(e.inFlight, g)
	go func() {
		err := g.encode()
		clear(g.rows) // Lets go of the feed's batches.
		g.encoded <- err
	}()
	return nil
}

func (g group) encode() error {
	values := make([]parquet.Value, 0, valuesPerCall)
	for i, column := range g.ColumnWriters() {
		for some := range slices.Chunk(g.rows, valuesPerCall) {
			values = values[:0]
			for j := range some {
				v := columns[i](&some[j])
				values = append(values, v.Level(0, v.DefinitionLevel(), i))
			}
			if _, err := column.WriteRowValues(values); err != nil {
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
	if len(e.rows) > 0 {
		err = e.startGroup()
	}
	for len(e.inFlight) > 0 && err == nil {
		err = e.writeOldest()
	}
	if err != nil {
		return err
	}
	return e.file.Close()
}

// abandon waits for the encoder's goroutines.
func (e *encoder) abandon() {
	for _, g := range e.inFlight {
		<-g.encoded //nolint:errcheck // Only waits: the group is being thrown away.
	}
	e.inFlight = nil
}
