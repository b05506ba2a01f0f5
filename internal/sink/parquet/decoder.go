package parquet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// readFile visits the changes that a listed file was made from, in order, and says which were misfits.
// Their bytes last until visit returns. It fails for good unless they add up to the
// manifest's count and digest, which it knows only after the last visit.
func readFile(ctx context.Context, from objects.Store, f File, visit func(c client.Change, misfit bool) error) error {
	damaged := func(err error) error {
		return sink.Fatal(fmt.Errorf("%s is not the file that its manifest lists; put it back, or load a new location: %w", f.Path, err))
	}
	local, err := from.Open(ctx, f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return damaged(err)
	} else if err != nil {
		return err
	}
	defer local.Close()
	info, err := local.Stat() // Its size is not the manifest's if a later one has given the same rows other columns.
	if err != nil {
		return err
	}
	var sum client.Sum
	var stopped error
	err = decode(local, info.Size(), nil, func(rows []Decoded) bool {
		for i := 0; i < len(rows) && stopped == nil; i++ {
			sum, stopped = sum.Plus(rows[i].Sum()), visit(rows[i].Change, rows[i].Misfit)
		}
		return stopped == nil
	})
	switch {
	case stopped != nil:
		return stopped
	case err != nil:
		return damaged(err)
	case sum.Count != f.Count || sink.Hex(sum.Digest) != f.Digest:
		return damaged(fmt.Errorf("it has %d rows with digest %s, not %d with %s", sum.Count, sink.Hex(sum.Digest), f.Count, f.Digest))
	}
	return nil
}

// Decoded is the change that a row was made from.
type Decoded struct {
	client.Change
	Misfit bool
	Parsed Parsed // Only from a State.

	valueIn byte // An index in valueColumns.
}

// sourceColumns says how to read the columns that a change can be rebuilt from. The others are skipped.
var sourceColumns = map[string]func(*Decoded, parquet.Value){
	tsColumn: func(d *Decoded, v parquet.Value) { d.TS = client.Timestamp(v.Int64()) },
	opColumn: func(d *Decoded, v parquet.Value) {
		d.Row, d.Delete = string(v.ByteArray()) == opRow, string(v.ByteArray()) == opDelete
	},
	keyColumn: decodeKey, keyBytesColumn: decodeKey,
	valueColumns[0]: decodeValue(0), valueColumns[1]: decodeValue(1), valueColumns[2]: decodeValue(2),
	misfitColumn: func(d *Decoded, _ parquet.Value) { d.Misfit = true },
}

func decodeKey(d *Decoded, v parquet.Value) { d.Key = append(d.Key[:0], v.ByteArray()...) }

func decodeValue(in byte) func(*Decoded, parquet.Value) {
	return func(d *Decoded, v parquet.Value) { d.Value, d.valueIn = append(d.Value[:0], v.ByteArray()...), in }
}

// decode yields the rows of a file that this package has encoded, in order and a few at a time. They last until yield returns.
// It adds the typed columns that it is given to their Parsed.
func decode(local *os.File, size int64, typed []tables.Column, yield func([]Decoded) bool) error {
	file, err := parquet.OpenFile(local, size)
	if err != nil {
		return err
	}
	for _, g := range file.RowGroups() {
		if more, err := decodeGroup(g, typed, yield); !more {
			return err
		}
	}
	return nil
}

func decodeGroup(g parquet.RowGroup, typed []tables.Column, yield func([]Decoded) bool) (more bool, _ error) {
	type source struct {
		parquet.ColumnChunkValueReader
		set func(*Decoded, parquet.Value)
	}
	var sources []source
	for i, path := range g.Schema().Columns() {
		set := sourceColumns[path[0]]
		if at := slices.IndexFunc(typed, func(c tables.Column) bool { return c.Name == path[0] }); at >= 0 {
			set = func(d *Decoded, v parquet.Value) { d.Parsed = d.Parsed.with(at, v) }
		}
		if set != nil {
			reader := parquet.NewColumnChunkValueReader(g.ColumnChunks()[i])
			defer reader.Close()
			sources = append(sources, source{reader, set})
		}
	}
	rows, values := make([]Decoded, rowsPerCall), make([]parquet.Value, rowsPerCall)
	for left := g.NumRows(); left > 0; left -= rowsPerCall {
		rows = rows[:min(left, rowsPerCall)]
		for i := range rows {
			rows[i] = Decoded{Change: client.Change{Key: rows[i].Key[:0], Value: rows[i].Value[:0]}, Parsed: rows[i].Parsed[:0]}
		}
		for _, s := range sources {
			for at := 0; at < len(rows); {
				n, err := s.ReadValues(values[:len(rows)-at])
				for i, v := range values[:n] {
					if !v.IsNull() {
						s.set(&rows[at+i], v)
					}
				}
				if at += n; err != nil && (at < len(rows) || !errors.Is(err, io.EOF)) {
					return false, err
				}
			}
		}
		if !yield(rows) {
			return false, nil
		}
	}
	return true, nil
}
