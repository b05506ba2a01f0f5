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

	// A number with more digits after its point is taken for a measurement.
	maxProposedScale = 6
	// A decimal gets room to grow, in as many digits as 64 bits hold.
	proposedPrecision = 18
)

// A Sample gathers some rows of one prefix, in order to propose their table.
type Sample struct {
	Prefix []byte
	Rows   int

	notJSON, notText bool
	parts            []shape
	value            shape
}

// A shape is what has been seen at one place in the keys or the values.
type shape struct {
	objects, arrays, scalars int
	// Of the scalars, how many each of these types would take.
	numbers, quotedWholes, booleans, timestamps, dates int
	scale, wholeDigits                                 int
	beyondBigint                                       bool

	members []*member
	isMap   bool
}

type member struct {
	name string
	shape
}

// Add takes a row whose key begins with the prefix.
func (s *Sample) Add(key, value []byte) {
	s.Rows++
	for i, part := range bytes.SplitN(key[len(s.Prefix):], []byte("/"), maxProposedParts+1) {
		if i == len(s.parts) && i < maxProposedParts {
			s.parts = append(s.parts, shape{})
		}
		if i < len(s.parts) {
			s.parts[i].addKeyPart(part)
		}
	}
	s.notText = s.notText || !utf8.Valid(value)
	if IsJSON(value) {
		s.value.add(bytes.TrimSpace(value), 0)
	} else {
		s.notJSON = true
	}
}

func (s *shape) addKeyPart(part []byte) {
	if !utf8.Valid(part) {
		s.arrays++ // No type takes it.
		return
	}
	s.addScalar(part)
}

func (s *shape) add(raw []byte, depth int) {
	switch raw[0] {
	case 'n':
	case '[':
		s.arrays++
	case '{':
		s.objects++
		eachChild(raw, func(name []byte, _ int, value []byte) {
			i := slices.IndexFunc(s.members, func(m *member) bool { return m.name == string(name) })
			s.isMap = s.isMap || depth == maxProposedDepth || i < 0 && len(s.members) == maxProposedFields
			if s.isMap {
				return
			}
			if i < 0 {
				i, s.members = len(s.members), append(s.members, &member{name: string(name)})
			}
			s.members[i].add(value, depth+1)
		})
	case '"':
		text := unquote(raw)
		s.addScalar(text)
		if !bytes.Contains(text, []byte(".")) {
			s.quotedWholes++
		}
	default:
		s.addScalar(raw)
	}
}

func (s *shape) addScalar(text []byte) {
	s.scalars++
	fits := func(kind Kind) int {
		if _, err := (Type{Kind: kind}).fromText(text); err != nil {
			return 0
		}
		return 1
	}
	s.booleans, s.timestamps, s.dates = s.booleans+fits(BooleanKind), s.timestamps+fits(TimestampKind), s.dates+fits(DateKind)
	if n, ok := splitNumber(text); ok && fits(DoubleKind) == 1 {
		s.numbers++
		s.scale, s.wholeDigits = max(s.scale, len(n.fraction)-n.exponent), max(s.wholeDigits, len(n.whole)+n.exponent)
		s.beyondBigint = s.beyondBigint || fits(BigintKind) == 0
	}
}

// propose returns the narrowest type that takes all that was seen.
func (s *shape) propose() Type {
	switch {
	case s.objects+s.arrays > 0 || s.scalars == 0:
		return Type{Kind: JSONKind}
	case s.booleans == s.scalars:
		return Type{Kind: BooleanKind}
	case s.timestamps == s.scalars:
		return Type{Kind: TimestampKind}
	case s.dates == s.scalars:
		return Type{Kind: DateKind}
	case s.numbers < s.scalars || s.quotedWholes == s.scalars: // Digits in quotes are more often a postal code than a count.
		return Type{Kind: TextKind}
	case s.scale == 0 && !s.beyondBigint:
		return Type{Kind: BigintKind}
	}
	scale := s.scale
	if scale == 1 { // JSON writers drop the zero of 12.50.
		scale = 2
	}
	switch {
	case scale > maxProposedScale || s.wholeDigits+scale > MaxPrecision:
		return Type{Kind: DoubleKind}
	case s.wholeDigits+scale > proposedPrecision-2:
		return Type{DecimalKind, MaxPrecision, scale}
	}
	return Type{DecimalKind, proposedPrecision, scale}
}

// Propose returns a tables file that every sampled row fits.
func Propose(samples []*Sample) []byte {
	out := []byte("tables:\n")
	var tableNames names
	for _, s := range samples {
		name := tableNames.add(string(s.Prefix), "everything", func(string) bool { return true })
		out = fmt.Appendf(out, "  %s: # From a sample of %d.\n", name, s.Rows)
		if utf8.Valid(s.Prefix) {
			out = fmt.Appendf(out, "    prefix: %s\n", scalar(string(s.Prefix)))
		} else {
			out = fmt.Appendf(out, "    prefix_base64: %s\n", scalar(base64.StdEncoding.EncodeToString(s.Prefix)))
		}
		if format := s.format(); format != JSON {
			out = fmt.Appendf(out, "    value: %s\n", format)
		}
		out = append(out, "    columns:\n"...)
		for _, c := range s.columns() {
			definition := c.Definition()
			if c.Source() == "value."+c.Name {
				definition = c.Type.String()
			}
			out = fmt.Appendf(out, "      %s: %s\n", c.Name, scalar(definition))
		}
	}
	return out
}

func (s *Sample) format() Format {
	switch {
	case !s.notJSON:
		return JSON
	case s.value.objects > 0:
		return Any
	case !s.notText:
		return Text
	}
	return Bytes
}

func (s *Sample) columns() []Column {
	var columns []Column
	var taken names
	add := func(wanted string, c Column) {
		c.Name = taken.add(wanted, "field", func(name string) bool { return checkColumnName(name) == nil })
		columns = append(columns, c)
	}
	var walk func(s *shape, path []step, name string)
	walk = func(s *shape, path []step, name string) {
		if s.objects == 0 || s.arrays+s.scalars > 0 || s.isMap && len(path) > 0 {
			if t := s.propose(); len(path) > 0 || t.Kind != JSONKind {
				add(cmp.Or(name, "content"), Column{Type: t, path: path})
			}
			return
		}
		for _, m := range s.members {
			walk(&m.shape, append(slices.Clone(path), step{name: m.name}), name+" "+m.name)
		}
	}
	if !s.notJSON { // The fields come first, so that they keep their names.
		walk(&s.value, nil, "")
	}
	columns = columns[:min(len(columns), maxColumns-maxProposedParts)]
	fields := len(columns)
	for i, part := range s.parts {
		name := fmt.Sprint("part_", i+1)
		if i == len(s.parts)-1 {
			name = "id"
		}
		if t := part.propose(); t.Kind != JSONKind {
			add(name, Column{Type: t, KeyPart: i + 1})
		}
	}
	return slices.Concat(columns[fields:], columns[:fields])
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
	for i := 2; slices.Contains(*n, name); i++ {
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
