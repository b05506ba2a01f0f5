package parquet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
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
	err = decode(local, info.Size(), func(c client.Change, misfit bool) bool {
		sum, stopped = sum.Plus(c.Sum()), visit(c, misfit)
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

func decode(local *os.File, size int64, yield func(c client.Change, misfit bool) bool) error {
	file, err := parquet.OpenFile(local, size)
	if err != nil {
		return err
	}
	reader := parquet.NewReader(file)
	defer reader.Close()
	columns, rows := file.Schema().Columns(), make([]parquet.Row, rowsPerCall)
	for {
		n, err := reader.ReadRows(rows)
		for _, values := range rows[:n] {
			if !yield(changeOf(values, columns)) {
				return nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func changeOf(values parquet.Row, columns [][]string) (c client.Change, misfit bool) {
	for _, v := range values {
		if v.IsNull() {
			continue
		}
		switch columns[v.Column()][0] {
		case tsColumn:
			c.TS = client.Timestamp(v.Int64())
		case opColumn:
			c.Row, c.Delete = string(v.ByteArray()) == opRow, string(v.ByteArray()) == opDelete
		case keyColumn, keyBytesColumn:
			c.Key = v.ByteArray()
		case valueColumn, valueTextColumn, valueBytesColumn:
			c.Value = v.ByteArray()
		case misfitColumn:
			misfit = true
		}
	}
	return c, misfit
}
