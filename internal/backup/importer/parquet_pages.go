package importer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// The library's reader of pages refuses sound ones of Spark, pyarrow and fastparquet, garbles DuckDB's integers and skips the checksums
// of dictionaries. So pages are taken apart here, and the library gives only the codecs and encodings. See journal/import-types.md.

var errShortPage = errors.New("it has fewer values than it says")

// A chunkReader reads the values of one leaf in one group of rows.
type chunkReader struct {
	chunk      *format.ColumnMetaData
	leaf       *node
	in         *bufio.Reader
	unread     int64 // The values, and nulls, of the pages to come.
	dictionary decoded

	// These are the current page's. It has size values and nulls, of which next have been read, and present were not null.
	repetitions, definitions []byte // Nil if all are 0.
	values                   decoded
	size, next, present      int
}

// decoded is some values, none of them null.
type decoded struct {
	count int
	at    func(i int) parquet.Value
}

func newChunkReader(file io.ReaderAt, chunk *format.ColumnMetaData, leaf *node) *chunkReader {
	start := chunk.DataPageOffset
	if chunk.DictionaryPageOffset > 0 {
		start = min(start, chunk.DictionaryPageOffset)
	}
	// Old writers left the dictionary's header out of a chunk's size, so its count of values ends it.
	return &chunkReader{chunk: chunk, leaf: leaf, unread: chunk.NumValues, in: bufio.NewReader(io.NewSectionReader(file, start, 1<<62))}
}

func (r *chunkReader) ended() bool { return r.next == r.size && r.unread == 0 }

// readRow appends the values of the next row, with their levels.
func (r *chunkReader) readRow(row []parquet.Value) ([]parquet.Value, error) {
	for !r.ended() {
		if r.next == r.size {
			if err := r.readPage(); err != nil {
				return nil, err
			}
			continue
		}
		var v parquet.Value
		repetition, definition := levelAt(r.repetitions, r.next), levelAt(r.definitions, r.next)
		if repetition == 0 && len(row) > 0 {
			break
		} else if repetition > 0 && len(row) == 0 {
			return nil, errors.New("it begins amid a row")
		}
		if r.next++; definition == r.leaf.definition {
			v = r.values.at(r.present)
			r.present++
		}
		row = append(row, v.Level(repetition, definition, 0))
	}
	if len(row) == 0 {
		return nil, errors.New("it has fewer rows than its group")
	}
	return row, nil
}

func levelAt(levels []byte, i int) int {
	if levels == nil {
		return 0
	}
	return int(levels[i])
}

func (r *chunkReader) readPage() error {
	var header format.PageHeader
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(r.in)).Decode(&header); err != nil {
		return err
	}
	var stored bytes.Buffer // It grows only as far as the file goes, whatever a damaged header says.
	if _, err := io.CopyN(&stored, r.in, int64(header.CompressedPageSize)); err != nil {
		return err
	}
	page, size := stored.Bytes(), int(header.UncompressedPageSize)
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(page) {
		return fmt.Errorf("its checksum is wrong: %w", parquet.ErrCorrupted)
	}
	if header.Type == format.DataPageV2 {
		return r.readDataV2(&header.DataPageHeaderV2.V, page, size)
	}
	page, err := decompress(r.chunk.Codec, page, size)
	switch {
	case err != nil:
	case header.Type == format.DataPage:
		err = r.readDataV1(&header.DataPageHeader.V, page)
	case header.Type == format.DictionaryPage:
		r.dictionary, err = r.decode(format.Plain, page, int(header.DictionaryPageHeader.V.NumValues))
	default:
		err = fmt.Errorf("it has the type %v", header.Type)
	}
	return err
}

func (r *chunkReader) readDataV1(header *format.DataPageHeader, page []byte) error {
	var repetitions, definitions []byte
	if r.leaf.repetition > 0 && header.RepetitionLevelEncoding != format.RLE || r.leaf.definition > 0 && header.DefinitionLevelEncoding != format.RLE {
		return errors.New("its levels have an obsolete encoding: write the file again with a newer program")
	}
	if r.leaf.repetition > 0 {
		repetitions, page = cutSized(page)
	}
	if r.leaf.definition > 0 {
		definitions, page = cutSized(page)
	}
	return r.begin(int(header.NumValues), repetitions, definitions, header.Encoding, page)
}

func (r *chunkReader) readDataV2(header *format.DataPageHeaderV2, page []byte, size int) (err error) {
	middle, end := header.RepetitionLevelsByteLength, header.RepetitionLevelsByteLength+header.DefinitionLevelsByteLength
	values := page[end:]
	if !header.IsCompressed.Valid || header.IsCompressed.V {
		if values, err = decompress(r.chunk.Codec, values, size-int(end)); err != nil {
			return err
		}
	}
	return r.begin(int(header.NumValues), page[:middle], page[middle:end], header.Encoding, values)
}

// cutSized splits off some bytes that begin with their length.
func cutSized(data []byte) (sized, rest []byte) {
	end := 4 + int(binary.LittleEndian.Uint32(data))
	return data[4:end], data[end:]
}

// begin makes a page the current one.
func (r *chunkReader) begin(size int, repetitions, definitions []byte, encoding format.Encoding, values []byte) (err error) {
	if r.unread -= int64(size); size < 0 || r.unread < 0 {
		return errors.New("it has more values than its column")
	}
	r.size, r.next, r.present = size, 0, 0
	if r.repetitions, err = decodeLevels(repetitions, r.leaf.repetition, size); err != nil {
		return err
	}
	if r.definitions, err = decodeLevels(definitions, r.leaf.definition, size); err != nil {
		return err
	}
	if r.definitions != nil {
		size = bytes.Count(r.definitions, []byte{byte(r.leaf.definition)})
	}
	r.values, err = r.decode(encoding, values, size)
	return err
}

func decodeLevels(data []byte, highest, count int) ([]byte, error) {
	if highest == 0 || count == 0 {
		return nil, nil
	}
	levels, err := (&rle.Encoding{BitWidth: bits.Len(uint(highest))}).DecodeLevels(nil, data)
	if err != nil {
		return nil, err
	} else if len(levels) < count {
		return nil, errShortPage
	}
	for _, level := range levels[:count] {
		if int(level) > highest {
			return nil, errors.New("it has a level that its column cannot have")
		}
	}
	return levels[:count], nil
}

func decompress(codec format.CompressionCodec, data []byte, size int) (plain []byte, err error) {
	switch {
	case codec == format.Uncompressed, len(data) == 0: // A page of nulls may have no bytes, which no codec would take.
		plain = data
	case codec == format.Lz4:
		plain, err = decompressHadoopLZ4(data, size)
	default:
		plain, err = parquet.LookupCompressionCodec(codec).Decode(make([]byte, 0, size), data)
	}
	if err == nil && len(plain) != size {
		err = fmt.Errorf("it has %d bytes, and says %d", len(plain), size)
	}
	return plain, err
}

// decompressHadoopLZ4 reads what Spark calls lz4: frames that begin with their plain length, and hold blocks that begin with their own.
// Old versions of Arrow gave the same name to one bare block.
func decompressHadoopLZ4(data []byte, size int) ([]byte, error) {
	plain, filled, frameEnd := make([]byte, size), 0, 0
	for rest := data; len(rest) >= 4; {
		n := int(binary.BigEndian.Uint32(rest))
		if rest = rest[4:]; filled == frameEnd {
			frameEnd += n
		} else if frameEnd > size || n > len(rest) {
			break
		} else if written, err := lz4.UncompressBlock(rest[:n], plain[filled:frameEnd]); err != nil {
			break
		} else {
			rest, filled = rest[n:], filled+written
		}
		if len(rest) == 0 && filled == size {
			return plain, nil
		}
	}
	n, err := lz4.UncompressBlock(data, plain)
	return plain[:n], err
}

// decode returns the first count values of some data, which may be padded.
func (r *chunkReader) decode(encoding format.Encoding, data []byte, count int) (d decoded, err error) {
	switch {
	case count == 0:
	case encoding == format.RLEDictionary, encoding == format.PlainDictionary: //nolint:staticcheck // Spark still writes it.
		d, err = r.lookUp(data, count)
	default:
		d, err = decodeValues(r.chunk.Type, r.leaf.width, encoding, data, count)
	}
	if err == nil && (d.count < count || count < 0) {
		err = errShortPage
	}
	return decoded{count, d.at}, err
}

func (r *chunkReader) lookUp(data []byte, count int) (decoded, error) {
	indexes, err := parquet.RLEDictionary.DecodeInt32(nil, data)
	for _, i := range indexes[:min(count, len(indexes))] {
		if i < 0 || int(i) >= r.dictionary.count {
			return decoded{}, errors.New("it names a value that its dictionary lacks")
		}
	}
	dictionary := r.dictionary
	return listed(indexes, func(i int32) parquet.Value { return dictionary.at(int(i)) }), err
}

func listed[T any](values []T, convert func(T) parquet.Value) decoded {
	return decoded{len(values), func(i int) parquet.Value { return convert(values[i]) }}
}

var plainWidths = map[format.Type]int{format.Int32: 4, format.Int64: 8, format.Int96: 12, format.Float: 4, format.Double: 8}

func decodeValues(physical format.Type, width int, encoding format.Encoding, data []byte, count int) (decoded, error) {
	if physical != format.FixedLenByteArray {
		width = plainWidths[physical]
	}
	if encoding == format.Plain && width > 0 {
		data = data[:min(len(data), count*width)]
	}
	switch e := parquet.LookupEncoding(encoding); {
	case physical == format.Boolean && encoding == format.RLE:
		runs, _ := cutSized(data)
		values, err := decodeLevels(runs, 1, count)
		return listed(values, func(b byte) parquet.Value { return parquet.BooleanValue(b == 1) }), err
	case physical == format.Boolean:
		packed, err := e.DecodeBoolean(nil, data)
		return decoded{8 * len(packed), func(i int) parquet.Value { return parquet.BooleanValue(packed[i/8]>>(i%8)&1 == 1) }}, err
	case physical == format.Int32 && encoding == format.DeltaBinaryPacked:
		// DuckDB writes differences of 33 bits, which only the decoder for 64 can take.
		values, err := e.DecodeInt64(nil, data)
		return listed(values, func(n int64) parquet.Value { return parquet.Int32Value(int32(n)) }), err
	case physical == format.Int32:
		values, err := e.DecodeInt32(nil, data)
		return listed(values, parquet.Int32Value), err
	case physical == format.Int64:
		values, err := e.DecodeInt64(nil, data)
		return listed(values, parquet.Int64Value), err
	case physical == format.Int96:
		values, err := e.DecodeInt96(nil, data)
		return listed(values, parquet.Int96Value), err
	case physical == format.Float:
		values, err := e.DecodeFloat(nil, data)
		return listed(values, parquet.FloatValue), err
	case physical == format.Double:
		values, err := e.DecodeDouble(nil, data)
		return listed(values, parquet.DoubleValue), err
	case physical == format.ByteArray:
		all, offsets, err := e.DecodeByteArray(nil, data, nil)
		return decoded{len(offsets) - 1, func(i int) parquet.Value { return parquet.ByteArrayValue(all[offsets[i]:offsets[i+1]]) }}, err
	case physical == format.FixedLenByteArray && width > 0:
		all, err := e.DecodeFixedLenByteArray(nil, data, width)
		return decoded{len(all) / width, func(i int) parquet.Value { return parquet.FixedLenByteArrayValue(all[i*width:][:width]) }}, err
	}
	return decoded{}, unsupported(physical.String())
}
