package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/change"
)

// maxLineBytes leaves room for the space that is dropped from the largest value.
const maxLineBytes = 4 * change.MaxValueBytes

const byteOrderMark = "\ufeff"

// text returns the file without its byte order marks, or says why it is not text that can be read.
func (f *File) text() (io.Reader, error) {
	in := bufio.NewReaderSize(io.NewSectionReader(f.file, 0, f.info.Size()), 64<<10)
	peeked, _ := in.Peek(in.Size()) // The reader meets any error again.
	switch start := string(peeked); {
	case strings.HasPrefix(start, "\x1f\x8b"), strings.HasPrefix(start, "PK\x03\x04"):
		return nil, errors.New("the file is compressed, or is a workbook: unpack it, or save it as CSV")
	case strings.HasPrefix(start, "PAR1\x15"):
		return nil, errors.New("the file is Parquet: give --format parquet")
	case strings.HasPrefix(start, "\xff\xfe"), strings.HasPrefix(start, "\xfe\xff"), strings.Contains(start[:min(4, len(start))], "\x00"):
		return nil, errors.New("the file is UTF-16 or UTF-32: save it as UTF-8")
	case strings.Contains(strings.TrimSpace(start), "\r") && !strings.Contains(start, "\n"):
		return nil, errCarriageReturns
	}
	return &unmarked{in: in, quotesEnclose: f.options.Format == CSV && f.options.Quotes != QuotesAreText}, nil
}

// An unmarked text has no byte order mark at the start of any record. Files that have been joined have one
// each, and a program that took the mark for text has added a second. One within a quoted cell is the user's text.
type unmarked struct {
	in      *bufio.Reader
	rest    []byte
	midLine bool
	// quoted says that a quoted cell is open, which needs quotesEnclose.
	quotesEnclose, quoted bool
}

func (u *unmarked) Read(p []byte) (int, error) {
	for len(u.rest) == 0 {
		line, err := u.in.ReadSlice('\n')
		long := errors.Is(err, bufio.ErrBufferFull)
		if err != nil && !long && (len(line) == 0 || !errors.Is(err, io.EOF)) {
			return 0, err
		}
		if !u.midLine && !u.quoted {
			line = bytes.TrimLeft(line, byteOrderMark)
		}
		if u.quotesEnclose && bytes.Count(line, []byte{'"'})%2 == 1 {
			u.quoted = !u.quoted
		}
		u.rest, u.midLine = line, long
	}
	n := copy(p, u.rest)
	u.rest = u.rest[n:]
	return n, nil
}

var errCarriageReturns = errors.New("the lines end in a carriage return (CR) alone: save the file with LF or CRLF")

// eachLine visits the lines that are not blank. Their text is valid only during the call.
func (f *File) eachLine(visit func(line int, offset int64, text []byte) error) error {
	in, err := f.text()
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, maxLineBytes)
	line, offset := 1, int64(0)
	for ; lines.Scan(); line++ {
		offset += int64(len(lines.Bytes())) + 1
		if len(bytes.TrimSpace(lines.Bytes())) > 0 {
			if err := visit(line, offset, lines.Bytes()); err != nil {
				return err
			}
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return f.errorAt(line, fmt.Errorf("it is too long, since a value may have %d bytes: put one row on each line", change.MaxValueBytes))
	}
	return lines.Err()
}

func (f *File) readJSONLines(emit emitter) error {
	return f.eachLine(func(line int, offset int64, text []byte) error {
		return emit(line, offset, bytes.Clone(bytes.TrimSpace(text)))
	})
}

func (f *File) readCSV(emit emitter) error {
	var header []string
	visit := func(line int, offset int64, cells []string) error {
		if !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			return nil
		}
		if header == nil {
			header = cells
			if err := checkHeader(header, f.options.Key); err != nil {
				return f.errorAt(line, err)
			}
			return nil
		}
		if repeatsHeader(header, cells) {
			return f.errorAt(line, errors.New("it names the columns again, as when files have been joined: import each file by itself, or rename a column if this is a row"))
		}
		value, err := csvObject(header, cells)
		if err != nil {
			return f.errorAt(line, err)
		}
		return emit(line, offset, value)
	}
	delimiter := cmp.Or(f.options.Delimiter, ',')
	if f.options.Quotes == QuotesAreText {
		return f.eachLine(func(line int, offset int64, text []byte) error {
			return visit(line, offset, strings.Split(string(text), string(delimiter)))
		})
	}
	return f.eachQuotedRecord(delimiter, visit)
}

func (f *File) eachQuotedRecord(delimiter rune, visit func(line int, offset int64, cells []string) error) error {
	in, err := f.text()
	if err != nil {
		return err
	}
	records := csv.NewReader(in)
	records.Comma, records.FieldsPerRecord = delimiter, -1
	for {
		cells, err := records.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return f.errorAt(bad.StartLine, fmt.Errorf("%w: check the quotes, or give --quotes text if they are part of the cells, "+
				"or --delimiter if %q does not separate those", bad.Err, delimiter))
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := records.FieldPos(0)
		if delimiter != ',' && f.options.Quotes == "" && mayBeSeveralRows(cells, delimiter) {
			return f.errorAt(line, errors.New("a quoted cell runs over lines that could be rows of their own: "+
				"give --quotes text if the quotes are part of the cells, or --quotes csv if they enclose one"))
		}
		if err := visit(line, records.InputOffset(), cells); err != nil {
			return err
		}
	}
}

// mayBeSeveralRows reports whether a cell's first and last lines could be the end of one row and the start of another, or
// several between them could be whole rows, as when two stray quotes have joined them. Files with tabs or bars often have no quoting.
func mayBeSeveralRows(cells []string, delimiter rune) bool {
	return slices.ContainsFunc(cells, func(cell string) bool {
		if !strings.Contains(cell, "\n") {
			return false
		}
		isNoRow := func(line string) bool { return strings.Count(line, string(delimiter)) != len(cells)-1 }
		lines := strings.Split(cell, "\n")
		last := len(lines) - 1
		return !isNoRow(lines[0]+lines[last]) || len(slices.DeleteFunc(lines[1:last], isNoRow)) > 1
	})
}

func checkHeader(header []string, key string) error {
	for i, name := range header {
		if _, err := appendText(nil, name); err != nil {
			return err
		} else if strings.Contains(name, "\r") {
			return errCarriageReturns
		} else if name != "" && slices.Contains(header[:i], name) {
			return fmt.Errorf("the header names two columns %q", name)
		}
	}
	if slices.Contains(header, key) {
		return nil
	}
	advice := "the first line must name the columns, and --key one of them"
	if i := strings.IndexAny(header[0], ",;\t|"); i >= 0 {
		advice = fmt.Sprintf("if %[1]q separates the cells, give --delimiter %[1]q", header[0][i])
	}
	return fmt.Errorf("the header has no column %q, only %.40q: %s", key, header, advice)
}

// repeatsHeader reports whether a row has the header's names, in any order.
func repeatsHeader(header, cells []string) bool {
	for _, name := range header {
		if !slices.Contains(cells, name) {
			return false
		}
	}
	return true
}

func csvObject(header, cells []string) (out []byte, err error) {
	if len(cells) != len(header) {
		return nil, fmt.Errorf("the header has %d cells, but this row has %d", len(header), len(cells))
	}
	out = append(make([]byte, 0, 256), '{')
	for i, name := range header {
		if name == "" && cells[i] == "" {
			continue // Spreadsheets save unused columns.
		} else if name == "" {
			return nil, fmt.Errorf("column %d has a value, but no name in the header: name it there, or save the file without it", i+1)
		}
		if out, err = appendName(out, name); err != nil {
			return nil, err
		}
		if out, err = appendText(out, cells[i]); err != nil {
			return nil, err
		}
	}
	return append(out, '}'), nil
}
