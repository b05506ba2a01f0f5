package opensearch

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A field of dates that the sink maps takes every spelling below, and "" for no date. OpenSearch refuses "" unless it may pass
// over all that it cannot read. So the field lets it, and has a mark, by which the sink refuses every other unreadable value.

const (
	slashedFormats = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd"
	dashedFormats  = "strict_date_optional_time||" +
		"uuuu-MM-dd['T'][ ]HH:mm[:ss][.][,][SSSSSSSSS][SSSSSSSS][SSSSSSS][SSSSSS][SSSSS][SSSS][SSS][SS][S][ ][XXX][X][ ][VV]"
	digitFormats = "basic_date||epoch_millis"

	// Milliseconds outside these bounds, in 1966 to 1973 or after 5000, are far more likely a time in another unit.
	minMillis, maxMillis = 1e11, 1e14
)

var (
	// A month of a distant year is more likely the number of a part.
	isDashedDate = regexp.MustCompile(`^(19|20)\d\d-\d\d$|^\d{4}-\d\d-\d\d(T([01]\d|2[0-3])|[T ]([01]\d|2[0-3]):[0-5]\d(:[0-5]\d([.,]\d{1,9})?)?` +
		`( ?(Z|UTC|GMT|[A-Z][a-z]+/[A-Za-z_/]+|[+-](0\d|1[0-4])(:?[0-5]\d)?|\+0000 UTC))?)?$`).MatchString
	isSlashedDate = regexp.MustCompile(`^\d{4}/\d\d/\d\d( ([01]\d|2[0-3]):[0-5]\d:[0-5]\d)?$`).MatchString
	isYearOrMonth = regexp.MustCompile(`^\d{4}(-(0[1-9]|1[0-2]))?$`).MatchString
)

func spellsDate(text string) bool {
	if len(text) < len("2006-01") || text[4] != '-' && text[4] != '/' || !isDashedDate(text) && !isSlashedDate(text) {
		return false
	}
	end := min(len(text), len(time.DateOnly))
	_, err := time.Parse(time.DateOnly[:end], strings.ReplaceAll(text[:end], "/", "-"))
	return err == nil
}

// isDate reports whether this string would make a field of dates, if it were the first at its path.
func (m mapping) isDate(path, text string) bool {
	return spellsDate(text) && m.detectsDates(path)
}

func (m mapping) detectsDates(path string) bool {
	return (m.DetectsDates == nil || *m.DetectsDates) && m.DateFormats == nil && !isLabel(path) && !isID(path)
}

// detectedKind returns the match_mapping_type that OpenSearch itself gives a date. It takes "2027-01-04 10:00" for text.
func detectedKind(date string) string {
	if strings.Contains(date, " ") && !isSlashedDate(date) {
		return "string"
	}
	return "date"
}

// meansNoDate reports whether text is "", a dash, or zeros as in MySQL.
func meansNoDate(text string) bool { return strings.Trim(text, "0-: ") == "" }

// fitsDates reports whether a field of dates reads a value as its writer meant it.
func fitsDates(text string) bool {
	if spellsDate(text) || meansNoDate(text) || isYearOrMonth(text) {
		return true
	}
	if _, err := time.Parse("20060102", text); err == nil {
		return true
	}
	millis, _ := strconv.ParseFloat(text, 64)
	return strings.Trim(text, "-.0123456789") == "" && minMillis <= math.Abs(millis) && math.Abs(millis) < maxMillis
}

// fieldForDate returns the definition of a field that begins with this date. OpenSearch prints dates in the first of its formats.
func fieldForDate(text string) object {
	definition, formats := marked("date"), []string{dashedFormats, slashedFormats, digitFormats}
	if isSlashedDate(text) {
		formats[0], formats[1] = slashedFormats, dashedFormats
	} else if detectedKind(text) == "string" { // Programs that were written for text sort by its keyword.
		definition["fields"] = textField()["fields"]
	}
	definition["format"], definition["ignore_malformed"] = strings.Join(formats, "||"), true
	return definition
}

// fieldAwaitingDates returns the definition of a time that begins with "" or words. It is text, so that it takes anything,
// but keeps a later date in one piece. Other text splits a date at its hyphens, and a range then misses it.
func fieldAwaitingDates(text string) object {
	definition := textField()
	if !meansNoDate(text) {
		definition["analyzer"] = "classic"
		return definition
	}
	definition["type"], definition["normalizer"] = "keyword", "lowercase"
	definition["fields"].(object)["text"] = object{"type": "text"}
	return definition
}
