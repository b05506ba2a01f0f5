package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/change"
)

// encoding/csv knows no escapes, and does not tell "" from an empty cell, which is how exports tell a text from a null.

// A cell is one of a record of CSV.
type cell struct {
	text    string
	written string // As the file has it, with any quotes and escapes.
	quoted  bool
}

var (
	errQuotes   = errors.New("extraneous or missing quote")
	errLongCell = fmt.Errorf("a cell is too long, since a value may have %d bytes: check its quotes", change.MaxValueBytes)

	errMixedEndings = errors.New("some lines end in CRLF and others in LF, so a carriage return may be part of the last cell: " +
		"if it is, export the file with quotes around its cells, and give --quotes csv; otherwise give all lines the same ending")
)

func withoutEnding(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte{'\n'}), []byte{'\r'})
}

// A cellReader cuts records into cells.
type cellReader struct {
	dialect
	in *lines
	// rest is what is left of the current line.
	rest []byte
	// text and written are those of the current cell.
	text, written []byte
	// crlf and lf say how the records so far have ended.
	crlf, lf bool
}

// readRecord returns the cells of the record that begins with a line, and reads any further lines of it.
func (r *cellReader) readRecord(line []byte, cells []cell) ([]cell, error) {
	for r.rest = line; ; r.rest = r.rest[len(r.delimiter):] {
		r.text, r.written = r.text[:0], r.written[:0]
		quoted := r.quotesEnclose && bytes.HasPrefix(r.rest, []byte{'"'})
		if err := r.readCell(quoted); err != nil {
			return nil, err
		}
		c := cell{written: string(r.written), quoted: quoted}
		switch n := len(r.written); {
		case len(r.text) == n:
			c.text = c.written
		case quoted && len(r.text) == n-2:
			c.text = c.written[1 : n-1]
		default:
			c.text = string(r.text)
		}
		if cells = append(cells, c); !bytes.HasPrefix(r.rest, r.delimiter) {
			return cells, r.checkEnding()
		}
	}
}

// checkEnding follows a record. Without quotes, nothing tells a cell that ends in CR from a line that ends in CRLF, unless all lines end alike.
func (r *cellReader) checkEnding() error {
	r.crlf, r.lf = r.crlf || bytes.HasPrefix(r.rest, []byte{'\r'}), r.lf || bytes.HasPrefix(r.rest, []byte{'\n'})
	if r.crlf && r.lf && !r.quotesEnclose {
		return errMixedEndings
	}
	return nil
}

func (r *cellReader) readCell(quoted bool) error {
	if quoted {
		r.take(1)
	}
	for inQuotes := quoted; inQuotes || !r.atEndOfCell(); {
		if len(r.rest) == 0 { // Only within quotes.
			return cmp.Or(r.in.Err(), errQuotes)
		}
		switch b := r.rest[0]; {
		case inQuotes && bytes.HasPrefix(r.rest, []byte(`""`)):
			r.take(2, '"')
		case inQuotes && b == '"':
			r.take(1)
			inQuotes = false
		case !inQuotes && quoted && b == '\r':
			return errCarriageReturns
		case !inQuotes && (quoted || b == '"' && r.quotesEnclose):
			return errQuotes
		case b == '\\' && (r.escapes || inQuotes && r.quotedEscapes):
			if err := r.readEscape(); err != nil {
				return err
			}
		default:
			n := r.plainBytes()
			r.take(n, r.rest[:n]...)
		}
		if len(r.written) > maxLineBytes {
			return errLongCell
		}
	}
	return nil
}

// plainBytes counts the next byte and all that follow it, up to one that may mean more than itself.
func (r *cellReader) plainBytes() int {
	delimiter := r.delimiter[0]
	for i, b := range r.rest[1:] {
		if b == delimiter || b == '"' || b == '\\' || b == '\r' || b == '\n' {
			return 1 + i
		}
	}
	return len(r.rest)
}

func (r *cellReader) atEndOfCell() bool {
	return len(r.rest) <= 2 && len(withoutEnding(r.rest)) == 0 || r.rest[0] == r.delimiter[0] && bytes.HasPrefix(r.rest, r.delimiter)
}

// take moves past n bytes of the cell, which stand for some text. If they end with a line break, the cell goes on in the next line.
func (r *cellReader) take(n int, text ...byte) {
	r.text, r.written = append(r.text, text...), append(r.written, r.rest[:n]...)
	if r.rest = r.rest[n:]; len(r.rest) == 0 && r.written[len(r.written)-1] == '\n' && r.in.Scan() {
		r.rest = r.in.Bytes()
	}
}

func (r *cellReader) readEscape() error {
	if len(r.rest) < 2 {
		return errors.New("the file ends with a backslash, amid an escape")
	}
	next := r.rest[1]
	meaning, known := unescape(next)
	switch {
	case !r.escapes && next != '"' && next != '\\':
		r.take(1, '\\')
	case !r.lf && string(r.rest) == "\\\r\n": // MySQL escapes only the first byte of what ends its lines.
		r.take(3, '\r', '\n')
	case known:
		r.take(2, meaning)
	default:
		if r.take(2); string(r.written) != nullMark || !r.atEndOfCell() {
			return fmt.Errorf("a backslash before %q is no escape of PostgreSQL's or MySQL's: give --escapes none if backslashes are part of the cells", next)
		}
	}
	return nil
}
