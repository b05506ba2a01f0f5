package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/rangefeed/rangefeed/internal/change"
)

// maxLineBytes leaves room for the space that is dropped from the largest value.
const maxLineBytes = 4 * change.MaxValueBytes

const byteOrderMark = "\ufeff"

var errCarriageReturns = errors.New("the lines end in a carriage return (CR) alone: save the file with LF or CRLF")

// lines reads a text file. Each line keeps its ending.
type lines struct {
	*bufio.Scanner
	number int   // That of the current line.
	offset int64 // Where it ends.
}

// lines begins to read the file, or says why it is not text that can be read.
func (f *File) lines() (*lines, error) {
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
	l := &lines{Scanner: bufio.NewScanner(in)}
	l.Buffer(nil, maxLineBytes)
	l.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n, line, err := bufio.ScanLines(data, atEOF)
		if n > 0 {
			line, l.number, l.offset = data[:n], l.number+1, l.offset+int64(n)
		}
		return n, line, err
	})
	return l, nil
}

// nextRecord returns the next line that is not blank, or nil. It is valid until another is read. It has no byte
// order mark: files that have been joined have one each, and a program that took the mark for text has added a second.
func (l *lines) nextRecord() []byte {
	for l.Scan() {
		if line := bytes.TrimLeft(l.Bytes(), byteOrderMark); len(bytes.TrimSpace(line)) > 0 {
			return line
		}
	}
	return nil
}

// Err says why there are no more lines, unless the file has ended.
func (l *lines) Err() error {
	err := l.Scanner.Err()
	if errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("line %d: it is too long, since a value may have %d bytes: put one row on each line", l.number+1, change.MaxValueBytes)
	}
	return err
}

func (f *File) readJSONLines(emit emitter) error {
	in, err := f.lines()
	if err != nil {
		return err
	}
	for line := in.nextRecord(); line != nil; line = in.nextRecord() {
		if err := emit(in.number, in.offset, bytes.Clone(bytes.TrimSpace(line))); err != nil {
			return err
		}
	}
	return in.Err()
}
