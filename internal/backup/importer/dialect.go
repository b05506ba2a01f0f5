package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// What double quotes mean in CSV.
const (
	QuotesEnclose = "csv"
	QuotesAreText = "text"
)

// What backslashes mean in CSV. PostgreSQL's text format and MySQL's never give one escape two meanings, so they are read alike.
const (
	NoEscapes       = "none"
	PostgresEscapes = "postgres"
	MySQLEscapes    = "mysql"
	SparkEscapes    = "spark"
)

// nullMark is how PostgreSQL's text format and MySQL write a null.
const nullMark = `\N`

// escaped has what those two mean by each letter after a backslash. Any other sign stands for itself.
var escaped = map[byte]byte{'0': 0, 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v', 'Z': 26}

// unescape returns the meaning of a byte after a backslash, unless no export has that.
func unescape(b byte) (meaning byte, ok bool) {
	if meaning, ok = escaped[b]; ok {
		return meaning, true
	}
	return b, b < utf8.RuneSelf && !unicode.IsLetter(rune(b)) && !unicode.IsDigit(rune(b))
}

// A dialect says how the cells of a file are written.
type dialect struct {
	delimiter     []byte
	quotesEnclose bool
	// Backslashes begin escapes everywhere, or only within quotes as in Spark's files.
	escapes, quotedEscapes bool
	nulls                  []string
	// doubts has a check for each thing that neither the options nor the file have settled.
	doubts []func(cell) error
}

// The ways forward from a cell that common writers of such files mean differently.
const (
	sayWriter = "give --quotes csv if a spreadsheet, pandas or DuckDB wrote the file, --escapes postgres, mysql or spark if one of those did, " +
		"or --quotes text if every character stands for itself"
	quoteInDoubt = "a cell begins with a quote, which may enclose it or be part of it: " + sayWriter
	sayNull      = `give --escapes mysql or postgres if one of those wrote the file, with --quotes csv if quotes enclose its cells. ` +
		`Otherwise give --null '\N' if that is a null, or --null '' if it is text and empty cells are null`
)

func doubt(message string, applies func(cell) bool) func(cell) error {
	err := errors.New(message)
	return func(c cell) error {
		if applies(c) {
			return err
		}
		return nil
	}
}

var (
	doubtEmpty     = doubt("a cell is empty, which may be a null or an empty text: "+sayWriter, func(c cell) bool { return c.written == "" })
	doubtQuote     = doubt(quoteInDoubt, func(c cell) bool { return strings.HasPrefix(c.written, `"`) })
	doubtBackslash = doubt("a cell has a backslash, which may begin an escape or be part of it: "+sayWriter, func(c cell) bool { return strings.Contains(c.written, `\`) })
	doubtNullMark  = doubt(`a cell is \N, which may be a null or a text: `+sayNull, func(c cell) bool { return c.written == nullMark })
	doubtNullWord  = doubt(`a cell is NULL: give --null NULL if that is a null, as from mysql --batch, or --null '\N' if it is text`, func(c cell) bool { return c.written == "NULL" })
	// A quote that is escaped as Spark and MySQL do it breaks the rules of CSV. A backslash does not.
	doubtDoubled = doubt("a quoted cell has only doubled backslashes, which may each stand for one: "+
		"give --escapes spark if Spark wrote the file, --quotes csv --escapes mysql if MySQL did, or else --escapes none",
		func(c cell) bool {
			return c.quoted && strings.Contains(c.text, `\\`) && !strings.ContainsAny(strings.ReplaceAll(c.text, `\\`, ""), `\"`)
		})
)

// doubtLines finds the cells that two stray quotes could have made of several rows. A spreadsheet that ends its rows
// with CRLF breaks the lines of a cell with LF alone, and a cell without a delimiter has no row that is whole.
func doubtLines(delimiter rune, s signs) func(cell) error {
	rowEnd := "\n"
	if s.crlf {
		rowEnd = "\r\n"
	}
	return doubt("a quoted cell runs over lines that could be rows of their own: give --quotes csv if the quotes enclose one cell, or --quotes text if they are part of the cells",
		func(c cell) bool {
			return c.quoted && strings.Contains(c.written, rowEnd) && (s.columns == 1 || strings.ContainsRune(c.text, delimiter))
		})
}

// doubtNeedlessQuotes finds the quotes that a writer of CSV had no cause to add. Excel's causes include a comma.
func doubtNeedlessQuotes(delimiter rune, s signs) func(cell) error {
	causes := "\"\n" + string(delimiter)
	if s.crlf {
		causes += ",;"
	}
	return doubt(quoteInDoubt, func(c cell) bool { return c.quoted && !strings.ContainsAny(c.text, causes) })
}

// chooseDialect takes commas and semicolons for the signs of CSV proper. A file with another delimiter is as often
// one of PostgreSQL's or MySQL's, so unless it shows its writer, it may have only cells that all of them mean alike.
func (f *File) chooseDialect(ctx context.Context) (dialect, error) {
	o, delimiter := f.options, cmp.Or(f.options.Delimiter, ',')
	d := dialect{delimiter: []byte(string(delimiter)), nulls: o.Nulls}
	isCSV := delimiter == ',' || delimiter == ';'
	if delimiter != ',' && o.Quotes == "" && o.Escapes == "" {
		signs, err := f.survey(ctx, d.delimiter, !isCSV)
		switch {
		case err != nil:
			return d, err
		case signs.quotedHeader:
			o.Quotes = QuotesEnclose
		case isCSV:
			d.doubts = append(d.doubts, doubtLines(delimiter, signs))
		case signs.nullMark && !signs.plainBackslash:
			o.Escapes, d.doubts = PostgresEscapes, append(d.doubts, doubtQuote)
		default:
			o.Quotes = QuotesAreText
			if signs.quotedCell {
				o.Quotes, d.doubts = QuotesEnclose, append(d.doubts, doubtLines(delimiter, signs), doubtNeedlessQuotes(delimiter, signs))
			}
			// The databases write no header unasked, and none of these three.
			fromSpreadsheet := o.Columns == nil && (signs.crlf || signs.quotedCell || signs.plainBackslash)
			if o.Nulls == nil && fromSpreadsheet {
				d.nulls = []string{""}
			} else if o.Nulls == nil {
				d.doubts = append(d.doubts, doubtEmpty, doubtNullWord)
			}
			if !signs.plainBackslash {
				d.doubts = append(d.doubts, doubtBackslash)
			}
		}
	}
	d.escapes = o.Escapes == PostgresEscapes || o.Escapes == MySQLEscapes
	d.quotedEscapes = d.escapes || o.Escapes == SparkEscapes
	d.quotesEnclose = o.Quotes == QuotesEnclose || o.Quotes == "" && !d.escapes
	switch {
	case d.escapes:
		d.nulls = append(slices.Clone(o.Nulls), nullMark)
	case o.Nulls == nil && d.quotesEnclose:
		d.nulls = []string{""}
	}
	if o.Escapes == MySQLEscapes && o.Nulls == nil {
		d.doubts = append(d.doubts, doubtNullWord)
	}
	if o.Escapes == "" {
		d.doubts = append(d.doubts, doubtDoubled)
		if o.Nulls == nil {
			d.doubts = append(d.doubts, doubtNullMark)
		}
	}
	return d, nil
}

// signs are what a file shows of its writer.
type signs struct {
	// These three are of the first line.
	columns            int
	quotedHeader, crlf bool

	quotedCell, nullMark bool
	// plainBackslash says that some backslash begins no escape, or follows the drive of a Windows path.
	plainBackslash bool
}

// survey looks at the header, and then at all lines if it is asked to.
func (f *File) survey(ctx context.Context, delimiter []byte, whole bool) (s signs, err error) {
	in, err := f.lines()
	if err != nil {
		return s, err
	}
	line := in.nextRecord()
	s.columns, s.crlf = 1+bytes.Count(line, delimiter), bytes.HasSuffix(line, []byte("\r\n"))
	for name := range bytes.SplitSeq(line, delimiter) {
		s.quotedHeader = s.quotedHeader || f.options.Columns == nil && bytes.HasPrefix(name, []byte{'"'})
	}
	for ; whole && !s.quotedHeader && line != nil && ctx.Err() == nil; line = in.nextRecord() {
		if bytes.IndexByte(line, '"') < 0 && bytes.IndexByte(line, '\\') < 0 {
			continue
		}
		for rest := range bytes.SplitSeq(withoutEnding(line), delimiter) {
			if string(rest) == nullMark {
				s.nullMark = true
				continue
			}
			rest, quoted := bytes.CutPrefix(rest, []byte{'"'})
			s.quotedCell, s.plainBackslash = s.quotedCell || quoted, s.plainBackslash || beginsWithDrive(rest)
			// A backslash at the end would be MySQL's, before a delimiter or a line break that is part of the cell.
			for i := bytes.IndexByte(rest, '\\'); i >= 0 && i+1 < len(rest); i = bytes.IndexByte(rest, '\\') {
				_, isEscape := escaped[rest[i+1]]
				s.plainBackslash = s.plainBackslash || !isEscape && rest[i+1] != '\\' && rest[i+1] != '"'
				rest = rest[i+2:]
			}
		}
	}
	return s, cmp.Or(ctx.Err(), in.Err())
}

// beginsWithDrive is true of C:\new, which a writer that escapes would give as C:\\new.
func beginsWithDrive(text []byte) bool {
	return len(text) > 2 && unicode.IsLetter(rune(text[0])) && bytes.HasPrefix(text[1:], []byte(`:\`)) && !bytes.HasPrefix(text[1:], []byte(`:\\`))
}
