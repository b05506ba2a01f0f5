package tables

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

const (
	// Beyond these, an object is probably a map, and stays one json column.
	maxProposedDepth  = 3
	maxProposedFields = 64
	maxProposedParts  = 8

	// A row of PostgreSQL's has 8,160 bytes, a cell may take 24 of them, and a history has each column twice.
	maxProposedColumns = 150
	// One record of a Kafka sink's progress has the columns of all tables.
	maxProposedColumnsInAll = 4096
)

// A Sample gathers some rows of one prefix, in order to propose their tables.
type Sample struct {
	Prefix []byte
	Rows   int

	all draft
	// byParts has a draft for the keys with each number of parts after the prefix.
	byParts [maxProposedParts]draft
	// irregular says that no pattern would match some key.
	irregular bool
}

// A draft is the rows of one table.
type draft struct {
	rows             int
	notJSON, notText bool
	parts            []partShape
	value            shape
}

// A partShape is what has been seen at one place in the keys.
type partShape struct {
	first string
	// Whether some part was not the first one, and whether some part was not a bigint as it is usually written.
	varies, notBigint bool
}

// Add takes a row whose key begins with the prefix.
func (s *Sample) Add(key, value []byte) {
	s.Rows++
	s.all.add(value)
	pieces := bytes.SplitN(key[len(s.Prefix):], []byte("/"), maxProposedParts+1)
	isEmpty := func(piece []byte) bool { return len(piece) == 0 }
	if len(pieces) > maxProposedParts || slices.ContainsFunc(pieces, isEmpty) || !utf8.Valid(key) || !utf8.Valid(s.Prefix) || bytes.ContainsAny(s.Prefix, "{}") {
		s.irregular = true
		return
	}
	d := &s.byParts[len(pieces)-1]
	d.add(value)
	for i, piece := range pieces {
		if i == len(d.parts) {
			d.parts = append(d.parts, partShape{first: string(piece)})
		}
		d.parts[i].add(piece)
	}
}

func (d *draft) add(value []byte) {
	d.rows++
	d.notText = d.notText || !utf8.Valid(value)
	if IsJSON(value) {
		d.value.add(bytes.TrimSpace(value), 0)
	} else {
		d.notJSON = true
	}
}

func (p *partShape) add(piece []byte) {
	_, err := (&Column{Type: Type{Kind: BigintKind}}).fromKeyPart(piece)
	p.varies, p.notBigint = p.varies || string(piece) != p.first, p.notBigint || err != nil
}

// Propose returns a tables file that every sampled row fits, and whose columns alter none of them.
// A field that every row has is "not null", so that a sink stops if writers rename it or leave it out.
// It gives tables and columns only names that all of the destinations take.
func Propose(samples []*Sample, destinations ...Destination) []byte {
	out := []byte("tables:\n")
	var tableNames names
	var count int
	for _, s := range samples {
		count += s.tables()
	}
	mostColumns := min(maxProposedColumns, maxProposedColumnsInAll/min(max(count, 1), maxTables))
	allowsTable := func(name string) bool {
		var all []*Table
		for _, name := range append(slices.Clone(tableNames), name) {
			all = append(all, Default(name).Tables[0])
		}
		return !strings.HasPrefix(name, "pg_") && allTake(destinations, newSet(all)) // A query would find PostgreSQL's catalog first.
	}
	allowsColumn := func(name string) bool {
		set := Default("any")
		set.Tables[0].Columns = []Column{{Name: name}}
		return checkColumnName(name) == nil && allTake(destinations, set)
	}
	table := func(wanted, setting, keys string, d *draft, fromKey []Column) {
		name := tableNames.add(wanted, "everything", allowsTable)
		out = fmt.Appendf(out, "  %s: # From a sample of %d.\n    %s: %s\n", name, d.rows, setting, scalar(keys))
		if format := d.format(); format != JSON {
			out = fmt.Appendf(out, "    value: %s\n", format)
		}
		if d.value.isMap {
			out = fmt.Appendf(out, "    # The values have over %d fields, and the later ones get no column.\n", maxProposedFields)
		}
		columns, hasMore := d.columns(fromKey, allowsColumn), d.value.isMap
		if len(columns) > mostColumns {
			out = fmt.Appendf(out, "    # %d more fields get no column, since not every destination could take them.\n", len(columns)-mostColumns)
			columns, hasMore = columns[:mostColumns], true
		}
		if hasMore {
			out = append(out, "    unused: [value]\n"...)
		}
		out = append(out, "    columns:\n"...)
		for _, c := range columns {
			definition, note := c.Definition(), ""
			if c.KeyPart == 0 && !c.NotNull {
				definition = strings.Replace(definition, " from ", " null from ", 1)
			}
			if c.KeyPart > 0 || c.Source() == "value."+c.Name {
				definition, _, _ = strings.Cut(definition, " from ")
			}
			if c.Type.Scale > maxProposedScale {
				note = " # A few values have long fractions, as after arithmetic in floats."
			} else if c.Type.InUTC {
				note = " # These times have no zone. Unless they are in UTC, make the column text."
			}
			out = fmt.Appendf(out, "      %s: %s%s\n", c.Name, scalar(definition), note)
		}
	}
	for _, s := range samples {
		switch {
		case !utf8.Valid(s.Prefix):
			table(string(s.Prefix), "prefix_base64", base64.StdEncoding.EncodeToString(s.Prefix), &s.all, nil)
		case s.irregular:
			table(string(s.Prefix), "prefix", string(s.Prefix), &s.all, nil)
		default:
			for i := range s.byParts {
				if d := &s.byParts[i]; d.rows > 0 {
					words, parts, columns := d.pattern()
					table(string(s.Prefix)+words, "pattern", string(s.Prefix)+parts, d, columns)
				}
			}
		}
	}
	return out
}

// tables returns how many are proposed for the sample.
func (s *Sample) tables() (count int) {
	for i := range s.byParts {
		if s.byParts[i].rows > 0 && !s.irregular {
			count++
		}
	}
	return max(count, 1)
}

// A Destination is a kind of sink, with its rules for names.
type Destination struct {
	Name  string
	Check func(*Set) error
}

func allTake(destinations []Destination, set *Set) bool {
	return !slices.ContainsFunc(destinations, func(d Destination) bool { return d.Check(set) != nil })
}

var plainWord = regexp.MustCompile(`^[A-Za-z_-]+$`)

// pattern returns what follows the prefix in the pattern, its fixed words, and a
// column for each placeholder. A word is fixed if every key has it after another part.
func (d *draft) pattern() (words, text string, columns []Column) {
	var pieces []string
	for i, p := range d.parts {
		if i > 0 && !p.varies && plainWord.MatchString(p.first) {
			words, pieces = words+" "+p.first, append(pieces, p.first)
			continue
		}
		c := Column{Name: fmt.Sprint("part_", i+1), KeyPart: i + 1}
		if i == len(d.parts)-1 {
			c.Name = "id"
		}
		if !p.notBigint {
			c.Type.Kind = BigintKind
		}
		columns, pieces = append(columns, c), append(pieces, "{"+c.Name+"}")
	}
	return words, strings.Join(pieces, "/"), columns
}

func (d *draft) format() Format {
	switch {
	case !d.notJSON:
		return JSON
	case d.value.objects > 0:
		return Any
	case !d.notText:
		return Text
	}
	return Bytes
}

// columns adds the value's fields to those from the key.
func (d *draft) columns(columns []Column, allowed func(name string) bool) []Column {
	var taken names
	for _, c := range columns {
		taken = append(taken, c.Name)
	}
	add := func(wanted string, c Column) {
		c.Name = taken.add(wanted, "field", allowed)
		columns = append(columns, c)
	}
	var walk func(s *shape, path []step, name string)
	walk = func(s *shape, path []step, name string) {
		if s.objects+s.arrays+s.scalars == 0 { // It is always null, so its type is unknown, and a Check would take its column for a misspelling.
			return
		}
		if s.objects == 0 || s.arrays+s.scalars > 0 || s.isMap && len(path) > 0 {
			if t := s.propose(name); len(path) > 0 || t.Kind != JSONKind {
				add(cmp.Or(name, "content"), Column{Type: t, NotNull: s.objects+s.arrays+s.scalars == d.rows && !d.value.repeats, paths: [][]step{path}})
			}
			return
		}
		for _, m := range s.members {
			walk(&m.shape, append(slices.Clone(path), step{name: m.name}), name+" "+m.name)
		}
	}
	if !d.notJSON {
		walk(&d.value, nil, "")
	}
	return columns
}

// names hands out valid names, each once.
type names []string

var (
	wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)
	notInName    = regexp.MustCompile(`[^a-z0-9]+`)
)

func (n *names) add(wanted, fallback string, allowed func(string) bool) string {
	const maxStemBytes = 28
	stem := strings.ToLower(wordBoundary.ReplaceAllString(wanted, "${1}_$2"))
	stem = strings.Trim(notInName.ReplaceAllString(stem, "_"), "_")
	stem = cmp.Or(stem[:min(len(stem), maxStemBytes)], fallback)
	if !validName.MatchString(stem) || !allowed(stem) {
		stem = "the_" + stem
	}
	name := stem
	for i := 2; slices.Contains(*n, name) || !allowed(name); i++ {
		name = fmt.Sprint(stem, "_", i)
	}
	*n = append(*n, name)
	return name
}

// scalar writes text as YAML on one line, with quotes only where it needs them.
func scalar(text string) string {
	plain, _ := yaml.Marshal(text)
	if string(plain) == text+"\n" && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}
