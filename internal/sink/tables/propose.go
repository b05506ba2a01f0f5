package tables

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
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

	// If most numbers have more digits after their point, they are taken for measurements.
	maxProposedScale = 6
	// A decimal gets room to grow, in as many digits as 64 bits hold.
	proposedPrecision = 18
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
	// Whether some part was not the first one, not as long, not all digits, or not a bigint as it is usually written.
	varies, widthVaries, notDigits, notPlain bool
}

// A shape is what has been seen at one place in the keys or the values.
type shape struct {
	objects, arrays, scalars int
	// Of the scalars, how many each of these types would take.
	numbers, quotedWholes, booleans, timestamps, dates int
	scale, wholeDigits                                 int
	// Of the numbers, how many have a long fraction that is more than a float's error.
	measurements int
	// Of the numbers, how many would be a recent time in each unit.
	epochs       map[string]int
	beyondBigint bool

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
	_, other := cutDigits(piece)
	_, err := (&Column{Type: Type{Kind: BigintKind}}).fromKeyPart(piece)
	p.varies, p.widthVaries = p.varies || string(piece) != p.first, p.widthVaries || len(piece) != len(p.first)
	p.notDigits, p.notPlain = p.notDigits || len(other) > 0, p.notPlain || err != nil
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
			if depth == maxProposedDepth || i < 0 && len(s.members) == maxProposedFields {
				s.isMap = true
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
	if s.epochs == nil {
		s.epochs = map[string]int{}
	}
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
		if isMeasurement(text) {
			s.measurements++
		}
		if unit, ok := unitOfDigits[len(n.whole)+n.exponent]; ok && !n.negative {
			s.epochs[unit]++
		}
	}
}

// unitOfDigits gives the unit in which a number with so many digits is a time between 2001 and 2286.
var unitOfDigits = map[int]string{10: "s", 13: "ms", 16: "us", 19: "ns"}

// isMeasurement tells 36.7378123 from 0.30000000000000004, which is money that has been through a float.
func isMeasurement(text []byte) bool {
	f, _ := strconv.ParseFloat(string(text), 64)
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(f, 'f', maxProposedScale, 64), 64)
	return math.Abs(f-rounded) > 1e-14*max(1, math.Abs(f))
}

var timeName = regexp.MustCompile(`(?i:time|timestamp|[ _]at|[ _]ts|created|updated|issued)$|[a-z]At$`)

// propose returns the narrowest type that takes all that was seen in a field of this name.
func (s *shape) propose(name string) Type {
	for unit, count := range s.epochs {
		if count == s.objects+s.arrays+s.scalars && timeName.MatchString(name) {
			return Type{Kind: TimestampKind, Epoch: unit}
		}
	}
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
	case s.measurements > s.numbers/2:
		return Type{Kind: DoubleKind}
	}
	scale := s.scale
	if scale == 1 { // JSON writers drop the zero of 12.50.
		scale = 2
	}
	switch {
	case s.wholeDigits+scale > MaxPrecision: // A double would round it.
		return Type{Kind: TextKind}
	case s.wholeDigits+scale > proposedPrecision-2:
		return Type{Kind: DecimalKind, Precision: MaxPrecision, Scale: scale}
	}
	return Type{Kind: DecimalKind, Precision: proposedPrecision, Scale: scale}
}

// Propose returns a tables file that every sampled row fits.
func Propose(samples []*Sample) []byte {
	out := []byte("tables:\n")
	var tableNames names
	table := func(wanted, setting, keys string, d *draft, fromKey []Column) {
		name := tableNames.add(wanted, "everything", func(string) bool { return true })
		out = fmt.Appendf(out, "  %s: # From a sample of %d.\n    %s: %s\n", name, d.rows, setting, scalar(keys))
		if format := d.format(); format != JSON {
			out = fmt.Appendf(out, "    value: %s\n", format)
		}
		if d.value.isMap {
			out = fmt.Appendf(out, "    # The values have over %d fields, and the later ones get no column.\n", maxProposedFields)
		}
		out = append(out, "    columns:\n"...)
		for _, c := range d.columns(fromKey) {
			definition, note := c.Definition(), ""
			if c.KeyPart > 0 || c.Source() == "value."+c.Name {
				definition = c.Type.String()
			}
			if c.Type.Scale > maxProposedScale {
				note = " # A few values have long fractions, as after arithmetic in floats."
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

var plainWord = regexp.MustCompile(`^[A-Za-z_-]+$`)

// pattern returns what follows the prefix in the pattern, its fixed words, and a
// column for each placeholder. A word is fixed if every key has it after another part.
func (d *draft) pattern() (words, text string, columns []Column) {
	const maxBigintDigits = 18
	var pieces []string
	for i, p := range d.parts {
		if i > 0 && !p.varies && plainWord.MatchString(p.first) {
			words, pieces = words+" "+p.first, append(pieces, p.first)
			continue
		}
		c, width := Column{Name: fmt.Sprint("part_", i+1), KeyPart: i + 1}, ""
		if i == len(d.parts)-1 {
			c.Name = "id"
		}
		switch {
		case !p.notPlain:
			c.Type.Kind = BigintKind
		case !p.notDigits && !p.widthVaries && len(p.first) <= maxBigintDigits:
			c.Type.Kind, width = BigintKind, fmt.Sprint(":0", len(p.first))
		}
		columns, pieces = append(columns, c), append(pieces, "{"+c.Name+width+"}")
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
func (d *draft) columns(columns []Column) []Column {
	var taken names
	for _, c := range columns {
		taken = append(taken, c.Name)
	}
	add := func(wanted string, c Column) {
		c.Name = taken.add(wanted, "field", func(name string) bool { return checkColumnName(name) == nil })
		columns = append(columns, c)
	}
	var walk func(s *shape, path []step, name string)
	walk = func(s *shape, path []step, name string) {
		if s.objects == 0 || s.arrays+s.scalars > 0 || s.isMap && len(path) > 0 {
			if t := s.propose(name); len(path) > 0 || t.Kind != JSONKind {
				add(cmp.Or(name, "content"), Column{Type: t, path: path})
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
	return columns[:min(len(columns), maxColumns)]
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
