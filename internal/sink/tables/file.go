package tables

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	// maxTables is the number of prefixes that one feed may have.
	maxTables  = 64
	maxColumns = 500
)

var (
	// A name must do as an SQL identifier without quotes, a topic, an index and
	// a directory, and leave room for the suffixes that sinks add.
	validName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,39}$`)

	// reserved are the columns that sinks add by themselves.
	reserved = []string{
		"key", "key_bytes", "key_base64", "value", "value_bytes", "value_base64", "value_text", "before",
		"ts", "time", "committed_at", "op", "deleted", "misfit", "replayed", "rangefeed",
	}

	definition = regexp.MustCompile(`^(\w+(?:\([^)]*\))?)(?:\s+(not null|null))?(?:\s+from\s+(.+?))?(?:\s+(not null|null))?$`)
	keySource  = regexp.MustCompile(`^key\[([1-9][0-9]{0,3})\]$`)
)

// BeforePrefix begins the name under which a sink gives a column's previous value.
const BeforePrefix = "before_"

// Load reads a tables file.
func Load(path string) (*Set, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the tables file: %w", err)
	}
	set, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return set, nil
}

// Parse reads the YAML of a tables file. It refuses whatever it does not know.
func Parse(text []byte) (*Set, error) {
	if err := refuseTags(text); err != nil {
		return nil, err
	}
	var document yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	if err := documents.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for {
		var more yaml.Node
		if err := documents.Decode(&more); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(more.Content) > 0 && more.Content[0].Tag != "!!null" {
			return nil, fmt.Errorf(`line %d: a second document begins here; put all tables under one "tables:"`, more.Line)
		}
	}
	var all []*Table
	for _, root := range document.Content {
		err := eachEntry(root, func(setting string, list *yaml.Node) error {
			if setting != "tables" {
				return fmt.Errorf(`%q is unknown; the file begins with "tables:"`, setting)
			}
			return eachEntry(list, func(name string, node *yaml.Node) error {
				t, err := parseTable(name, node)
				if err != nil {
					return err
				}
				all = append(all, t)
				return checkApart(t, all[:len(all)-1])
			})
		})
		if err != nil {
			return nil, err
		}
	}
	if len(all) == 0 || len(all) > maxTables {
		return nil, fmt.Errorf("the file has %d tables, and must have 1 to %d; `rangefeed tables propose` writes one from your data", len(all), maxTables)
	}
	set := newSet(all)
	set.text = text
	return set, nil
}

// Fresh returns a Set that Parse has made, as it was then. The two share nothing.
func (s *Set) Fresh() *Set {
	fresh, err := Parse(s.text)
	if err != nil {
		panic(err)
	}
	return fresh
}

// A lineError is an error that already names its place in the file.
type lineError struct{ error }

// eachEntry visits a mapping in the file's order, which is the order of the columns.
func eachEntry(mapping *yaml.Node, visit func(name string, value *yaml.Node) error) error {
	if mapping.Kind != yaml.MappingNode && mapping.Tag != "!!null" {
		return lineError{fmt.Errorf(`line %d: expected lines of the form "NAME: ..."`, mapping.Line)}
	}
	seen := map[string]bool{}
	for entry := range slices.Chunk(mapping.Content, 2) {
		name := resolved(entry[0])
		if seen[name.Value] {
			return lineError{fmt.Errorf("line %d: %q is given twice", name.Line, name.Value)}
		}
		seen[name.Value] = true
		err := visit(name.Value, resolved(entry[1]))
		if errors.As(err, new(lineError)) {
			return err
		}
		if err != nil {
			return lineError{fmt.Errorf("line %d: %w", name.Line, err)}
		}
	}
	return nil
}

// resolved follows an alias, whose own Value is only its anchor's name.
func resolved(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func parseTable(name string, node *yaml.Node) (*Table, error) {
	if !validName.MatchString(name) {
		return nil, fmt.Errorf("the table name %q must be 1 to 40 lower-case letters, digits or underscores, and begin with a letter", name)
	}
	t := &Table{Name: name, SQLName: name, Topic: name, Index: name, Separator: "/", Key: Any, Value: JSON}
	var selectors int
	var columns *yaml.Node
	err := eachEntry(node, func(setting string, value *yaml.Node) error {
		if setting == "pattern" || strings.HasPrefix(setting, "prefix") {
			selectors++
		}
		switch {
		case setting == "columns":
			columns = value
		case setting == "unused":
			return t.setUnused(value)
		case slices.Contains([]string{"omit", "keep", "mask", "where", "optional"}, setting):
			return t.setWithholding(setting, value)
		case value.Kind != yaml.ScalarNode || value.Tag == "!!null":
			return fmt.Errorf("%s needs one value; put it in quotes if it begins with a brace", setting)
		case value.Value == "" && setting != "prefix":
			return fmt.Errorf("%s is empty", setting)
		case setting == "pattern":
			t.patternText = value.Value
		default:
			return t.set(setting, value.Value)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if selectors != 1 {
		return nil, fmt.Errorf("table %s needs one of pattern, prefix and prefix_base64", name)
	}
	// The pattern needs the separator, and the columns need the pattern, in whatever order they were given.
	if t.patternText != "" {
		var prefix string
		if t.pattern, prefix, err = parsePattern(t.patternText, t.Separator); err != nil {
			return nil, err
		}
		t.Prefix = []byte(prefix)
	}
	if columns != nil {
		if err := eachEntry(columns, func(name string, node *yaml.Node) error { return t.addColumn(name, node.Value) }); err != nil {
			return nil, err
		}
	}
	if len(t.Columns) > maxColumns {
		return nil, fmt.Errorf("table %s has %d columns, and may have %d", name, len(t.Columns), maxColumns)
	}
	for _, c := range t.Columns {
		if c.KeyPart == 0 && t.Value == Bytes {
			return nil, fmt.Errorf("column %s reads a field of the value, but the values of table %s are bytes", c.Name, name)
		}
		if t.Withholds() {
			if err := t.withheld.checkColumn(c); err != nil {
				return nil, err
			}
		}
	}
	if t.Withholds() && t.Value != JSON {
		return nil, fmt.Errorf("table %s has omit, keep, mask or where, so its values must be json", name)
	}
	return t, nil
}

func (t *Table) set(setting, value string) (err error) {
	switch setting {
	case "prefix":
		t.Prefix = []byte(value)
	case "prefix_base64":
		t.Prefix, err = base64.StdEncoding.DecodeString(value)
	case "separator":
		t.Separator = value
	case "table":
		t.SQLName = value
	case "topic":
		t.Topic = value
	case "index":
		t.Index = value
	case "key":
		t.Key, err = parseFormat(value, Any, Bytes)
	case "value":
		t.Value, err = parseFormat(value, JSON, Text, Bytes, Any)
	default:
		err = fmt.Errorf("%q is unknown; a table has pattern, prefix, prefix_base64, separator, key, value, columns, unused, omit, keep, mask, where, optional, table, topic and index", setting)
	}
	return err
}

func parseFormat(text string, allowed ...Format) (Format, error) {
	if !slices.Contains(allowed, Format(text)) {
		return "", fmt.Errorf("the format is %q, and must be one of %s", text, allowed)
	}
	return Format(text), nil
}

func (t *Table) addColumn(name, text string) error {
	if err := checkColumnName(name); err != nil {
		return err
	}
	parts := definition.FindStringSubmatch(text)
	if parts == nil || parts[2] != "" && parts[4] != "" && parts[2] != parts[4] {
		return fmt.Errorf(`column %s must read "TYPE [not null | null] [from SOURCE [or SOURCE]]", as in "decimal(12,2) from value.total"`, name)
	}
	nulls := cmp.Or(parts[2], parts[4])
	c := Column{Name: name, NotNull: nulls == "not null", Nullable: nulls == "null"}
	var err error
	if c.Type, err = parseType(parts[1]); err != nil {
		return fmt.Errorf("column %s: %w", name, err)
	}
	if err := t.setSource(&c, parts[3]); err != nil {
		return fmt.Errorf("column %s: %w", name, err)
	}
	if c.KeyPart > 0 && c.Type.Kind == JSONKind {
		return fmt.Errorf("column %s: a part of a key cannot be json", name)
	}
	t.Columns = append(t.Columns, c)
	return nil
}

func (t *Table) setSource(c *Column, source string) (err error) {
	inPrefix := bytes.Count(t.Prefix, []byte(t.Separator))
	switch named, numbered := t.pattern.find(c.Name), keySource.FindStringSubmatch(source); {
	case named >= 0 && source != "":
		return fmt.Errorf(`it is {%s} of the pattern, so it takes no "from"`, c.Name)
	case named >= 0:
		c.KeyPart, c.part = named-inPrefix+1, t.pattern[named]
		if c.KeyPart == 1 {
			c.part.text = "" // The prefix has it.
		}
	case numbered != nil && t.pattern != nil:
		return errors.New("the table has a pattern, so name the column after one of its placeholders")
	case numbered != nil:
		c.KeyPart, _ = strconv.Atoi(numbered[1])
	case source == "":
		c.paths = [][]step{{{name: c.Name}}}
	default:
		c.paths, err = parseSources(source)
	}
	return err
}

func checkColumnName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf(`the column name %q must be 1 to 40 lower-case letters, digits or underscores, and begin with a letter; `+
			`name another field with "from value.FIELD"`, name)
	}
	if slices.Contains(reserved, name) || strings.HasPrefix(name, BeforePrefix) {
		return fmt.Errorf(`sinks use the column name %q themselves; choose another, and add "from value.%[1]s"`, name)
	}
	return nil
}

// checkApart makes sure that each key has one table, and each table its own place.
func checkApart(t *Table, others []*Table) error {
	for _, o := range others {
		nested := bytes.HasPrefix(t.Prefix, o.Prefix) || bytes.HasPrefix(o.Prefix, t.Prefix)
		if nested && (t.pattern == nil || o.pattern == nil || t.Separator != o.Separator || t.pattern.overlaps(o.pattern)) {
			return fmt.Errorf("the keys of %s and %s overlap; give them patterns that no key can match both of, such as a/{id} and a/{id}/b/{n}", o.Name, t.Name)
		}
		if t.SQLName == o.SQLName || t.Topic == o.Topic || t.Index == o.Index {
			return fmt.Errorf("%s and %s name the same table, topic or index", o.Name, t.Name)
		}
	}
	return nil
}
