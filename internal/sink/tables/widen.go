package tables

import "strings"

// bigintDigits is the most digits that a bigint can have.
const bigintDigits = 19

// Widens reports whether a column that is defined as after holds everything
// that it held as before, with the same value unless it GainsSource. Both are Definitions.
func Widens(before, after string) bool {
	oldType, oldSource, _ := strings.Cut(before, " from ")
	newType, newSource, _ := strings.Cut(after, " from ")
	oldType, wasNotNull := strings.CutSuffix(oldType, " not null")
	newType, isNotNull := strings.CutSuffix(newType, " not null")
	from, errFrom := parseType(oldType)
	to, errTo := parseType(newType)
	switch {
	case errFrom != nil || errTo != nil || !keepsSources(oldSource, newSource) || isNotNull && !wasNotNull:
		return false
	case strings.HasPrefix(oldSource, "key[") && from.Scale != to.Scale:
		return false // A number in a key has one spelling, which would become 17.00.
	case from.Kind == DecimalKind && to.Kind == DecimalKind:
		return to.Scale >= from.Scale && to.Precision-to.Scale >= from.Precision-from.Scale
	case from.Kind == BigintKind && to.Kind == DecimalKind:
		return to.Precision-to.Scale >= bigintDigits
	}
	return from == to || from.Kind == to.Kind && from == Type{Kind: TimestampKind} // A unit or a zone lets in more, and changes no time that fitted without it.
}

// TypeOf returns the type of a column, if there is such a column.
func (d Definitions) TypeOf(table, column string) (Type, bool) {
	text, _, _ := strings.Cut(d[table+"."+column], " ")
	t, err := parseType(text)
	return t, err == nil
}
