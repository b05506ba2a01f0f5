package opensearch

import (
	_ "embed"
	"regexp"
	"slices"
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
)

var (
	// A month of a distant year is more likely the number of a part.
	isDashedDate = regexp.MustCompile(`^(19|20)\d\d-\d\d$|^\d{4}-\d\d-\d\d(T([01]\d|2[0-3])|[T ]([01]\d|2[0-3]):[0-5]\d(:[0-5]\d([.,]\d{1,9})?)?` +
		`( ?(Z|UTC|GMT|[A-Za-z]+/[\w/+-]+|[+-](0\d|1[0-4])(:?[0-5]\d)?|\+0000 UTC))?)?$`).MatchString
	isSlashedDate  = regexp.MustCompile(`^\d{4}/\d\d/\d\d( ([01]\d|2[0-3]):[0-5]\d:[0-5]\d)?$`).MatchString
	beginsLikeDate = regexp.MustCompile(`^\d{4}[-/]\d\d[-/]\d\d`).MatchString
	isYearOrMonth  = regexp.MustCompile(`^\d{4}(-(0[1-9]|1[0-2]))?$`).MatchString
	// Fewer or more digits, in 1966 to 1973 or after 5000, are far more likely a time in another unit. OpenSearch reads no longer fraction.
	isMillis = regexp.MustCompile(`^-?[1-9]\d{11,13}(\.\d{1,6})?$`).MatchString
)

// These are the names with a slash in the tz database, in sorted order, but for those added since 2022.
// The time package cannot stand in for the list, since it may know newer zones than OpenSearch's Java does.
var (
	//go:embed zones.txt
	zonesFile string
	zones     = strings.Fields(zonesFile)
)

// hasUnknownZone reports whether a dashed date ends with the name of a zone that OpenSearch may not know.
func hasUnknownZone(date string) bool {
	if !strings.Contains(date, "/") {
		return false
	}
	_, known := slices.BinarySearch(zones, strings.TrimLeft(date[len("2006-01-02T"):], "0123456789:., "))
	return !known
}

func spellsDate(text string) bool {
	if len(text) < len("2006-01") || text[4] != '-' && text[4] != '/' {
		return false
	}
	dashed := isDashedDate(text) && !hasUnknownZone(text)
	slashed := isSlashedDate(text) && !strings.HasPrefix(text, "0000") // That format's years begin at 1.
	if !dashed && !slashed {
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
	if spellsDate(text) || meansNoDate(text) || isYearOrMonth(text) || isMillis(text) {
		return true
	}
	_, err := time.Parse("20060102", text)
	return err == nil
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

// fieldAwaitingDates returns the definition of a time that begins with "" or words. It is text, so that it takes any string,
// but keeps a later date in one piece. Other text splits a date at its hyphens, and a range then misses it.
func fieldAwaitingDates(text string) object {
	definition := textField()
	if !meansNoDate(text) {
		definition["analyzer"] = "classic"
		return definition
	}
	definition["type"], definition["normalizer"], definition["meta"] = "keyword", "lowercase", exactMark
	definition["fields"].(object)["text"] = object{"type": "text"}
	return definition
}
