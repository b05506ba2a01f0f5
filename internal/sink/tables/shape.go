package tables

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strconv"
)

const (
	// If most numbers have more digits after their point, they are taken for measurements.
	maxProposedScale = 6
	// A decimal gets room to grow, in as many digits as 64 bits hold.
	proposedPrecision = 18
)

// A shape is what has been seen at one place in the values.
type shape struct {
	objects, arrays, scalars, strings int
	// kept has the number of scalars that each type keeps. Decimals are not among those types.
	kept map[Type]int

	// numbers counts the scalars that some decimal would keep, if it could have any number of digits.
	numbers            int
	scale, wholeDigits int
	// quotedScales counts the numbers in quotes by their digits after the point.
	quotedScales map[int]int
	// measurements counts the numbers with a long fraction that is more than a float's error.
	measurements int

	members []*member
	isMap   bool
	// repeats says that some object here or below had a member twice, so that the counts are not those of rows.
	repeats bool
}

type member struct {
	name   string
	lastIn int // The number of the last object that had it.
	shape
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
			m := s.members[i]
			m.add(value, depth+1)
			s.repeats, m.lastIn = s.repeats || m.repeats || m.lastIn == s.objects, s.objects
		})
	default:
		s.addScalar(raw)
	}
}

func (s *shape) addScalar(raw []byte) {
	if s.scalars++; s.kept == nil {
		s.kept, s.quotedScales = map[Type]int{}, map[int]int{}
	}
	try := func(t Type) {
		if t.keeps(raw) {
			s.kept[t]++
		}
	}
	for _, kind := range []Kind{TextKind, BigintKind, DoubleKind, BooleanKind, TimestampKind, DateKind} {
		try(Type{Kind: kind})
	}
	try(Type{Kind: TimestampKind, InUTC: true})
	text, quoted := scalarText(raw)
	if quoted {
		s.strings++
	}
	n, isNumber := splitNumber(text)
	if plain, _ := plainNumber(text); !isNumber || quoted && (!bytes.Equal(plain, text) || len(n.whole) > 1 && n.whole[0] == '0') {
		return
	}
	s.numbers++
	s.scale, s.wholeDigits = max(s.scale, len(n.fraction)-n.exponent), max(s.wholeDigits, len(n.whole)+n.exponent)
	if quoted {
		s.quotedScales[len(n.fraction)]++
	}
	if isMeasurement(text) {
		s.measurements++
	}
	if unit, ok := unitOfDigits[len(n.whole)+n.exponent]; ok && !n.negative {
		try(Type{Kind: TimestampKind, Epoch: unit})
	}
}

func scalarText(raw []byte) (text []byte, quoted bool) {
	if raw[0] == '"' {
		return unquote(raw), true
	}
	return raw, false
}

// inexactTime matches an RFC 3339 time that is a leap second, or is finer than a microsecond.
var inexactTime = regexp.MustCompile(`:\d\d:60|[.,]\d{6}0*[1-9]`)

// keeps reports whether a column of this type would hold a scalar unaltered: a time with its
// instant or else its clock, a word for a boolean with its truth, any other string with its spelling, and a bare number with its value.
func (t Type) keeps(raw []byte) bool {
	v, err := t.fromJSON(raw)
	if err != nil {
		return false
	}
	text, quoted := scalarText(raw)
	n, isNumber := splitNumber(text)
	switch {
	case t.Kind == TimestampKind && isNumber:
		n.exponent += microDigits[t.Epoch]
		return string(n.shortest()) == strconv.FormatInt(v.Int, 10)
	case t.Kind == TimestampKind:
		return !inexactTime.Match(text)
	case t.Kind == BooleanKind:
		return !isNumber
	case isNumber && !quoted:
		stored, _ := splitNumber(t.AppendText(nil, v))
		return bytes.Equal(stored.shortest(), n.shortest())
	}
	return bytes.Equal(t.AppendText(nil, v), text)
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

// propose returns the narrowest type that keeps all that was seen in a field of this name.
func (s *shape) propose(name string) Type {
	if s.objects+s.arrays > 0 || s.scalars == 0 {
		return Type{Kind: JSONKind}
	}
	wanted := []Type{{Kind: BooleanKind}, {Kind: TimestampKind}, {Kind: TimestampKind, InUTC: true}, {Kind: DateKind}}
	if timeName.MatchString(name) {
		for unit := range microDigits { // A number counts for only one of them.
			wanted = append(wanted, Type{Kind: TimestampKind, Epoch: unit})
		}
	}
	isCode := s.quotedScales[0] == s.scalars // Digits in quotes are more often a postal code than a count.
	if s.scale == 0 && !isCode {
		wanted = append(wanted, Type{Kind: BigintKind})
	}
	if s.strings == 0 && s.measurements > s.numbers/2 {
		wanted = append(wanted, Type{Kind: DoubleKind})
	}
	for _, t := range wanted {
		if s.kept[t] == s.scalars {
			return t
		}
	}
	if t, ok := s.decimal(); ok && !isCode {
		return t
	}
	if text := (Type{Kind: TextKind}); s.kept[text] == s.scalars {
		return text
	}
	return Type{Kind: JSONKind}
}

// decimal returns one that keeps every scalar, if there is one.
func (s *shape) decimal() (t Type, ok bool) {
	t = Type{Kind: DecimalKind, Precision: proposedPrecision, Scale: s.scale}
	if t.Scale == 1 && s.strings == 0 { // JSON writers drop the zero of 12.50.
		t.Scale = 2
	}
	if s.wholeDigits+t.Scale > proposedPrecision-2 {
		t.Precision = MaxPrecision
	}
	return t, s.numbers == s.scalars && s.quotedScales[t.Scale] == s.strings && s.wholeDigits+t.Scale <= MaxPrecision
}
