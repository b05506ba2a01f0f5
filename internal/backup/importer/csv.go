package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

func (f *File) readCSV(emit emitter) error {
	in, err := f.lines()
	if err != nil {
		return err
	}
	line, header := in.nextRecord(), f.options.Columns
	records := cellReader{dialect: f.dialect, in: in}
	if header != nil {
		if err := checkHeader(header, f.options.Key); err != nil {
			return fmt.Errorf("--columns: %w", err)
		}
	}
	var cells []cell
	lastLine, lastKey := 0, "" // Of the latest row.
	for ; line != nil; line = in.nextRecord() {
		var value []byte
		first := in.number
		switch cells, err = records.readRecord(line, cells[:0]); {
		case errors.Is(err, errQuotes):
			err = fmt.Errorf("%w: check the quotes, or give --quotes text if they are part of the cells, --escapes spark or --quotes csv --escapes mysql "+
				"if a backslash escapes them, or --delimiter if %q does not separate the cells", err, f.dialect.delimiter)
		case err != nil, !slices.ContainsFunc(cells, func(c cell) bool { return strings.TrimSpace(c.text) != "" }):
		case header == nil:
			for _, c := range cells {
				header = append(header, c.text)
			}
			err = checkHeader(header, f.options.Key)
			if f.options.Quotes == "" && f.options.Escapes == "" && slices.ContainsFunc(cells, func(c cell) bool { return !c.quoted && doubtQuote(c) != nil }) {
				err = errors.New(quoteInDoubt)
			} else if slices.ContainsFunc(cells, func(c cell) bool { return strings.Contains(c.written, "\r") && !c.quoted }) {
				err = errCarriageReturns
			}
		case repeatsHeader(header, cells):
			err = errors.New("it names the columns again, as when files have been joined: import each file by itself, or rename a column if this is a row")
		case lastLine == 0 && isUnderline(cells):
			err = errors.New("it has only dashes, as under the header of a tool's output: remove the line, or move it down if it is a row")
		default:
			if value, err = f.dialect.object(header, cells); err == nil {
				lastLine, lastKey = first, cells[slices.Index(header, f.options.Key)].text
			}
		}
		if err != nil {
			return f.errorAt(first, err)
		} else if value == nil {
			continue
		}
		if err := emit(first, in.offset, value); err != nil {
			return err
		}
	}
	if in.Err() == nil && footerKey.MatchString(lastKey) {
		return f.errorAt(lastLine, errors.New("the last line looks like a total or a count of the rows: remove it, or move it up if it is a row"))
	}
	return in.Err()
}

// footerKey matches what spreadsheets, psql and sqlcmd put below the rows.
var footerKey = regexp.MustCompile(`^(?i:\s*((grand )?totals?:?|\(\d+ rows?( affected)?\))\s*)$`)

func isUnderline(cells []cell) bool {
	return !slices.ContainsFunc(cells, func(c cell) bool { return c.written == "" || strings.Trim(c.written, "-") != "" })
}

func checkHeader(header []string, key string) error {
	for i, name := range header {
		if _, err := appendText(nil, name); err != nil {
			return err
		} else if name != "" && slices.Contains(header[:i], name) {
			return fmt.Errorf("the header names two columns %q: rename one, or give --columns if the file has no header", name)
		}
	}
	if slices.Contains(header, key) {
		return nil
	}
	advice := "the first line must name the columns unless --columns does, and --key one of them"
	if i := strings.IndexAny(header[0], ",;\t|"); i >= 0 {
		advice = fmt.Sprintf("if %[1]q separates the cells, give --delimiter %[1]q", header[0][i])
	}
	return fmt.Errorf("the header has no column %q, only %.40q: %s", key, header, advice)
}

// repeatsHeader reports whether a row has the header's names, in any order.
func repeatsHeader(header []string, cells []cell) bool {
	for _, name := range header {
		if !slices.ContainsFunc(cells, func(c cell) bool { return c.text == name }) {
			return false
		}
	}
	return true
}

// object returns a row as JSON.
func (d dialect) object(header []string, cells []cell) (out []byte, err error) {
	isUnused := func(i int) bool { return i < len(header) && header[i] == "" && cells[i].text == "" } // Spreadsheets save such columns.
	for i, c := range cells {
		for _, doubt := range d.doubts {
			if err := doubt(c); err != nil && !isUnused(i) && !slices.Contains(d.nulls, c.written) {
				return nil, err
			}
		}
	}
	if len(cells) != len(header) {
		return nil, fmt.Errorf("the header has %d cells, but this row has %d", len(header), len(cells))
	}
	out = append(make([]byte, 0, 256), '{')
	for i, name := range header {
		if isUnused(i) {
			continue
		} else if name == "" {
			return nil, fmt.Errorf("column %d has a value, but no name in the header: name it there, or save the file without it, as pandas does with index=False", i+1)
		}
		if out, err = appendName(out, name); err != nil {
			return nil, err
		}
		if slices.Contains(d.nulls, cells[i].written) {
			out = append(out, "null"...)
		} else if out, err = appendText(out, cells[i].text); err != nil {
			return nil, err
		}
	}
	return append(out, '}'), nil
}
