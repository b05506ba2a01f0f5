package tables

import (
	"cmp"
	"regexp"
	"strings"
)

// A condition compares two texts as a typed column would read them: as numbers or as times, if both are such.

// hexadecimalOrExponent matches what may be an id as well as a number, such as "12e4".
var hexadecimalOrExponent = regexp.MustCompile(`^\d+[eE]\d+$`)

func isQuotedAmount(text string) bool {
	return isQuotedNumber(text) && (!hexadecimalOrExponent.MatchString(text) || !hugeExponent.MatchString(text))
}

func orderTimes(x, y string) (order int, areTimes bool) {
	first, err := parseTime(x)
	if err != nil {
		return 0, false
	}
	second, err := parseTime(y)
	return first.Compare(second), err == nil
}

// orderTexts fails if the texts may be ids or numbers, and that decides their order.
func orderTexts(x, y string) (int, error) {
	if order, areTimes := orderTimes(x, y); areTimes {
		return order, nil
	}
	if !isQuotedAmount(x) || !isQuotedAmount(y) {
		return cmp.Compare(x, y), nil
	}
	order, err := orderOperands(exactNumber{x}, exactNumber{y})
	if err == nil && order != cmp.Compare(x, y) && mayBeIDs(x, y) && strings.ContainsAny(x+y, "eE") {
		return 0, errQuotedAmounts
	}
	return order, err
}

func mayBeIDs(x, y string) bool { return !strings.ContainsAny(x+y, ".+-") }

// equalTexts fails for two spellings of one amount. "1.10" is "1.1" as money, and is not as a version.
// Whole numbers such as "007" and "7" are only text.
func equalTexts(x, y string) (bool, error) {
	if order, areTimes := orderTimes(x, y); areTimes {
		return order == 0, nil
	}
	if x != y && isQuotedAmount(x) && isQuotedAmount(y) && strings.ContainsAny(x+y, ".eE") {
		if order, err := orderOperands(exactNumber{x}, exactNumber{y}); err == nil && order == 0 {
			return false, errQuotedAmounts
		}
	}
	return x == y, nil
}
