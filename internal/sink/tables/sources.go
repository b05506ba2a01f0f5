package tables

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// A column may have several sources, as it needs when a field has been renamed. The first that is not null counts.

const (
	sourceSeparator = " or "
	maxSources      = 8
)

// orOrQuoted matches what divides two sources, and the quoted names in which that is only text.
var orOrQuoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|\s+or\s+`)

func splitSources(text string) (sources []string) {
	start := 0
	for _, at := range orOrQuoted.FindAllStringIndex(text, -1) {
		if text[at[0]] != '"' {
			sources, start = append(sources, text[start:at[0]]), at[1]
		}
	}
	return append(sources, text[start:])
}

func parseSources(text string) (paths [][]step, _ error) {
	sources := splitSources(text)
	if len(sources) > maxSources {
		return nil, fmt.Errorf("it has %d sources, and may have %d", len(sources), maxSources)
	}
	for _, source := range sources {
		if keySource.MatchString(source) {
			return nil, errors.New("a part of the key must be a column's only source")
		}
		path, err := parsePath(source)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(paths, func(other []step) bool { return slices.Equal(path, other) }) {
			return nil, fmt.Errorf("the source %s is given twice", source)
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// preferred returns the one of two sources' fields that counts. A path that runs into another kind of JSON is
// a misfit only if no source has a value, since value.amount.net and value.amount never both lead to one.
func preferred(first, second Value) Value {
	hasValue := func(v Value) bool { return !v.blocked && v.Bytes != nil && v.Bytes[0] != 'n' }
	if hasValue(first) || first.blocked && !hasValue(second) {
		return first
	}
	return second
}

// keepsSources reports whether after has all the sources of before, in their order.
func keepsSources(before, after string) bool {
	rest := splitSources(before)
	for _, source := range splitSources(after) {
		if len(rest) > 0 && rest[0] == source {
			rest = rest[1:]
		}
	}
	return len(rest) == 0
}

// GainsSource reports whether one Definition widens another with a further source. Rows that have that field may then get another value.
func GainsSource(before, after string) bool {
	_, was, _ := strings.Cut(before, " from ")
	_, is, _ := strings.Cut(after, " from ")
	return was != is && Widens(before, after)
}

// Restates returns a check of whether the sources that columns have gained since some earlier definitions would change what a destination has of a row.
// It is nil if they cannot. With values it is given a View, and compares the columns that were not null. Otherwise it compares the verdicts of the where.
func (t *Table) Restates(earlier Definitions, values bool) func(key, value []byte) error {
	was := &Table{Name: t.Name, Prefix: t.Prefix, Separator: t.Separator, pattern: t.pattern, Columns: slices.Clone(t.Columns), withheld: t.withheld}
	var gained []int
	for i, c := range t.Columns {
		if definition := earlier[t.Name+"."+c.Name]; GainsSource(definition, c.Definition()) {
			_, sources, _ := strings.Cut(definition, " from ")
			was.Columns[i].paths, _ = parseSources(sources)
			if !strings.HasPrefix(c.Source(), sources+sourceSeparator) {
				gained = append(gained, i)
			}
		} else if definition == "" && c.KeyPart == 0 {
			was.Columns[i].paths = c.paths[:1]
		}
	}
	for column, definition := range earlier {
		name, ours := strings.CutPrefix(column, t.Name+".")
		_, sources, _ := strings.Cut(definition, " from ")
		if paths, _ := parseSources(sources); ours && !values && !slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Name == name }) {
			was.Columns = append(was.Columns, Column{Name: name, paths: paths}) // It is being dropped.
		}
	}
	was.indexColumns()
	sameVerdicts := slices.EqualFunc(was.whereFields, t.whereFields, func(a, b whereField) bool { return reflect.DeepEqual(a.standIns, b.standIns) })
	if values && len(gained) == 0 || !values && sameVerdicts {
		return nil
	}
	var before, after []Value
	return func(key, value []byte) error {
		if !values {
			if (was.View(key, value) == nil) == (t.View(key, value) == nil) {
				return nil
			}
			return fmt.Errorf("the where of %s reads a column's further source in place of a missing field, and would then judge the key %q otherwise than the sink has; "+
				"name both fields in the where, as in (value.total ?? value.amount), and reload the table", t.Name, key)
		}
		before, _ = was.Row(before, key, value, false)
		after, _ = t.Row(after, key, value, false)
		for _, i := range gained {
			if c := t.Columns[i]; !before[i].Null && (after[i].Null || !bytes.Equal(c.Type.AppendText(nil, before[i]), c.Type.AppendText(nil, after[i]))) {
				return fmt.Errorf("with the sources %s, the column %s.%s would get another value for the key %q than the destination has given; "+
					"put the new source last, or add a column with a new name and these sources", c.Source(), t.Name, c.Name, key)
			}
		}
		return nil
	}
}

// BothSources advises a user whose writers may have renamed the column's field.
func (c Column) BothSources() string {
	kind, sources, _ := strings.Cut(c.Definition(), " from ")
	if c.Nullable {
		kind += " null"
	}
	return fmt.Sprintf("if the field has been renamed, give the column both names (%s: %s from value.NEW_NAME or %s)", c.Name, kind, sources)
}

// WithColumns returns the names and types that the table had with other columns. The result is not for reading rows.
func (t *Table) WithColumns(stored Definitions) (*Table, error) {
	was := &Table{Name: t.Name, SQLName: t.SQLName, Position: t.Position, Prefix: t.Prefix, Separator: t.Separator, Key: t.Key, Value: t.Value}
	for name, text := range stored {
		name, ours := strings.CutPrefix(name, t.Name+".")
		if !ours {
			continue
		}
		if err := was.addColumn(name, text); err != nil {
			return nil, err
		}
	}
	return was, nil
}

// ValueAs returns what a column had for a value while it had an earlier definition, which it widens. A misfit is null.
func (c Column) ValueAs(earlier string, value []byte) Value {
	_, sources, _ := strings.Cut(earlier, " from ")
	c.paths, _ = parseSources(sources)
	was := &Table{Columns: []Column{c}}
	was.indexColumns()
	row, _ := was.Row(nil, nil, value, false)
	return row[0]
}
