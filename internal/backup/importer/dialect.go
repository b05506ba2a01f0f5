package importer

import (
	"cmp"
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
	// doubts has a check for each thing that the options have not settled.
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
	// A quote that is escaped as Spark and MySQL do it breaks the rules of CSV. Their other escapes do not.
	doubtEscapes = doubt("each backslash of a cell may begin an escape, or be part of it: "+
		"give --escapes spark if Spark wrote the file, --escapes mysql if MySQL did, with --quotes csv if quotes enclose its cells, or else --escapes none",
		func(c cell) bool {
			return strings.Contains(c.text, `\`) && !strings.Contains(commonEscapes.Replace(c.text), `\`)
		})
	commonEscapes = strings.NewReplacer(`\\`, "", `\0`, "", "\\\n", "")
)

// doubtExport finds the cells of a database's export that was given CSV's delimiter.
var doubtExport = doubt("each backslash of a cell may begin an escape, or be part of it: give --escapes postgres or --escapes mysql if one of those wrote the file, or else --escapes none",
	func(c cell) bool { return !c.quoted && strings.Contains(c.text, `\`) && onlyEscapes(c.text) })

func onlyEscapes(text string) bool {
	for i := strings.IndexByte(text, '\\'); i >= 0; i = strings.IndexByte(text, '\\') {
		if i+1 == len(text) {
			return false
		} else if _, known := escaped[text[i+1]]; !known && text[i+1] != '\\' {
			return false
		}
		text = text[i+2:]
	}
	return true
}

// doubtLines finds the cells that two stray quotes could have made of several rows.
var doubtLines = doubt("a quoted cell runs over several lines: give --quotes csv if the quotes enclose one cell, or --quotes text if they are part of the cells",
	func(c cell) bool { return c.quoted && strings.Contains(c.written, "\n") })

// chooseDialect goes by the options alone. A file with neither commas nor semicolons is as often
// one of PostgreSQL's or MySQL's as CSV proper, so it may have only cells that all writers mean alike.
func chooseDialect(o Options) dialect {
	delimiter := cmp.Or(o.Delimiter, ',')
	d := dialect{delimiter: []byte(string(delimiter)), nulls: o.Nulls}
	if o.Quotes == "" && o.Escapes != SparkEscapes {
		d.doubts = append(d.doubts, doubtLines)
	}
	switch {
	case o.Quotes != "" || o.Escapes != "":
	case delimiter == ',' || delimiter == ';':
		d.doubts = append(d.doubts, doubtExport)
	default:
		if o.Quotes, d.doubts = QuotesAreText, append(d.doubts, doubtQuote, doubtBackslash); o.Nulls == nil {
			d.doubts = append(d.doubts, doubtEmpty, doubtNullWord)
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
		if o.Quotes != QuotesAreText {
			d.doubts = append(d.doubts, doubtEscapes)
		}
		if o.Nulls == nil {
			d.doubts = append(d.doubts, doubtNullMark)
		}
	}
	return d
}
