package parquet

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// fileVersion is a part of each fingerprint, so that raising it has every file written again.
// The files from before there was one have a false page index.
const fileVersion = 1

// dropPageIndex replaces the end of a finished file with a footer that has no page index.
//
// The library writes one whatever it is told, and readers skip pages by it. It gives a column without
// statistics the empty string for both bounds, and cuts some long upper bounds to below their values.
// Row groups are small, so their own statistics do nearly as well.
func dropPageIndex(file *os.File, footer *format.FileMetaData) error {
	if len(footer.RowGroups) == 0 {
		return nil
	}
	end, tail, err := plainEnd(footer)
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(tail, end); err != nil {
		return err
	}
	return file.Truncate(end + int64(len(tail)))
}

// WithoutPageIndex is dropPageIndex for a file in memory, which it overwrites.
func WithoutPageIndex(data []byte) ([]byte, error) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil || len(file.RowGroups()) == 0 {
		return data, err
	}
	end, tail, err := plainEnd(file.Metadata())
	return append(data[:end], tail...), err
}

// plainEnd returns where a file's pages end, and what is to follow them.
func plainEnd(footer *format.FileMetaData) (end int64, tail []byte, err error) {
	end = footer.RowGroups[0].Columns[0].ColumnIndexOffset // The index lies between the last page and the footer.
	for _, g := range footer.RowGroups {
		for i := range g.Columns {
			c := &g.Columns[i]
			c.ColumnIndexOffset, c.ColumnIndexLength, c.OffsetIndexOffset, c.OffsetIndexLength = 0, 0, 0, 0
			if s := &c.MetaData.Statistics; c.MetaData.Type == format.Double {
				s.MinValue, s.MaxValue = signZero(s.MinValue, -1), signZero(s.MaxValue, +1)
			}
		}
	}
	tail, err = thrift.Marshal(new(thrift.CompactProtocol), footer)
	return end, append(binary.LittleEndian.AppendUint32(tail, uint32(len(tail))), "PAR1"...), err
}

// signZero makes a bound of zero cover both zeros, which some readers tell apart.
func signZero(bound []byte, sign float64) []byte {
	if len(bound) != 8 || math.Float64frombits(binary.LittleEndian.Uint64(bound)) != 0 {
		return bound
	}
	return binary.LittleEndian.AppendUint64(nil, math.Float64bits(math.Copysign(0, sign)))
}
