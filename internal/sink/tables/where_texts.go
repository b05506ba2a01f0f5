package tables

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
)

// A condition compares two texts as a typed column would read them: as numbers or as times, if both are such.

// hexadecimalOrExponent matches what may be an id as well as a number, such as "12e4".
var hexadecimalOrExponent = regexp.MustCompile(`^\d+[eE]\d+$`)

var (
	// formattedAmount matches an amount as people write it, such as "$1,200.00", "(5)" or "12 kg".
	formattedAmount = regexp.MustCompile(`^[-+(\pZ\p{Sc}]*\d[\d.,'\pZ]*([\p{Sc}%)\pZ]*|\pZ\pL{1,3})$`)
	// dateOrTime matches a date, and any time of day with what comes before and after its digits.
	dateOrTime = regexp.MustCompile(`^(?:19|20)\d\d-[01]\d-[0-3]\d(?:([Tt ])\d\d:[\d:.]+(.*))?$`)
	yearFirst  = regexp.MustCompile(`^\d{4}($|-(\d\d($|-(\d\d|$))|$))`)
	// yearLast matches the start of a date such as "12/31/26", "31.12.2026" or "Thu, 31 Dec 2026".
	yearLast = regexp.MustCompile(strings.NewReplacer("DAY", `(0?[1-9]|[12]\d|3[01])`, "MONTH", `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?`).
			Replace(`(?i)^(DAY/DAY/\d\d|(DAY[-./]DAY[-./]|([a-z]+,? )?(DAY[- ]MONTH[- ]|MONTH DAY,? ))(19|20)\d\d)($|[ ,T])`))
)

var (
	// dottedNumber matches a version or an address, and gives it without any label.
	dottedNumber    = regexp.MustCompile(`^(\d+(?:\.\d+)*)(?:[-+][\w.+-]*)?$`)
	dottedThousands = regexp.MustCompile(`^\d{1,3}(\.\d{3}){2,}$`)
)

// orderVersions compares two such texts part by part, if one has too many parts for an amount.
func orderVersions(x, y string) (order int, areVersions bool) {
	first, second := dottedNumber.FindStringSubmatch(x), dottedNumber.FindStringSubmatch(y)
	if first == nil || second == nil || isDateOrGrouped(x) || isDateOrGrouped(y) {
		return 0, false
	}
	xs, ys := strings.Split(first[1], "."), strings.Split(second[1], ".")
	return slices.CompareFunc(xs, ys, func(a, b string) int {
		a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	}), max(len(xs), len(ys)) > 2
}

func isDateOrGrouped(text string) bool {
	return dateOrTime.MatchString(text) || dottedThousands.MatchString(text)
}

var errUnlikeVersions = errors.New(`its table's where orders versions such as "1.10.0" and "1.2", whose spelling has another order than their numbers: compare their parts, as in int(split(value.version, ".")[0])`)

var errUnlikeTexts = errors.New(`its table's where orders an amount or a time by a spelling that it cannot read: write amounts as "1200.00", and times as "2027-01-01T09:00:00Z"`)

// spellingMisleads reports whether x is an amount or a time, and the order of its spelling says nothing of its order with y.
func spellingMisleads(x, y string) bool {
	if y == "" {
		return false
	}
	if first := dateOrTime.FindStringSubmatch(x); first != nil {
		second := dateOrTime.FindStringSubmatch(y)
		if second == nil || first[1] == "" || second[1] == "" { // A year, a month or a day comes before its times.
			return !yearFirst.MatchString(y)
		}
		return first[1] != second[1] || first[2] != second[2] || first[2] != "" && len(x) != len(y)
	}
	if isQuotedAmount(x) && strings.Contains(x, ".") {
		return true
	}
	hasOnlyDots := strings.Trim(x+y, "0123456789.") == "" // As versions, addresses and some dates have.
	return formattedAmount.MatchString(x) && formattedAmount.MatchString(y) && !hasOnlyDots
}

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

// orderTexts fails if the texts may be ids or numbers, and that decides their order, or if it cannot read an amount or a time.
func orderTexts(x, y string) (int, error) {
	if order, areTimes := orderTimes(x, y); areTimes {
		return order, nil
	}
	if x != y && yearLast.MatchString(x) && yearLast.MatchString(y) {
		return 0, errUnlikeTexts
	}
	if order, areVersions := orderVersions(x, y); areVersions {
		if order != 0 && order != cmp.Compare(x, y) {
			return 0, errUnlikeVersions
		}
		return cmp.Compare(x, y), nil
	}
	if !isQuotedAmount(x) || !isQuotedAmount(y) {
		if spellingMisleads(x, y) || spellingMisleads(y, x) {
			return 0, errUnlikeTexts
		}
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
