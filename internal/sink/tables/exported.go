package tables

import (
	"errors"
	"regexp"
	"strings"
	"time"
)

// Imported rows keep the spelling of the system that exported them, so columns read the times and booleans of the common ones.

// exportedBooleans has those of PostgreSQL, pandas, spreadsheets and MySQL. They count only in strings.
var exportedBooleans = map[string]bool{"t": true, "f": false, "True": true, "False": false, "TRUE": true, "FALSE": false, "1": true, "0": false}

// exportedTime has a date, a time of day and any zone. PostgreSQL and DuckDB write +01, and the seconds of a zone before 1900.
var exportedTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d(?:\.\d+)?)(?: ?(Z|UTC|[-+]\d\d(?:\d\d|:\d\d|:\d\d:\d\d)?))?$`)

// zoneLayouts has the layout of each of those zones, by its length.
var zoneLayouts = map[int]string{len(""): "", len("Z"): "Z07", len("+01"): "Z07", len("+0100"): "Z0700", len("+01:00"): "Z07:00", len("+00:53:28"): "Z07:00:00"}

var errNoZone = errors.New("has no zone; if such times are in UTC, give the column the type timestamp(utc), and otherwise text")

func (t Type) fromTime(text string) (Value, error) {
	switch at, err := parseTime(text); {
	case err == nil, errors.Is(err, errNoZone) && t.InUTC:
		return Value{Int: at.UnixMicro(), Finer: at.Nanosecond()%int(time.Microsecond) != 0}, nil
	case errors.Is(err, errNoZone):
		return Value{}, err
	}
	return Value{}, errors.New("is not an RFC 3339 time, such as 2027-01-01T04:00:00Z")
}

// parseTime takes RFC 3339 and an exportedTime. One without a zone is returned as if in UTC, with errNoZone.
func parseTime(text string) (time.Time, error) {
	text = strings.ToUpper(text)
	at, err := parseRFC3339(text)
	if err == nil {
		return at, nil
	}
	parts := exportedTime.FindStringSubmatch(text)
	if parts == nil {
		return at, err
	}
	zone := strings.Replace(parts[3], "UTC", "Z", 1)
	if at, err = time.Parse(time.DateTime+zoneLayouts[len(zone)], parts[1]+" "+parts[2]+zone); err == nil && zone == "" {
		err = errNoZone
	}
	return at, err
}

// parseRFC3339 also takes a leap second, which Go does not. That counts as the first second of the next minute.
func parseRFC3339(text string) (time.Time, error) {
	const seconds = len("2006-01-02T15:04")
	if len(text) > seconds && strings.HasPrefix(text[seconds:], ":60") {
		at, err := time.Parse(time.RFC3339Nano, text[:seconds]+":59"+text[seconds+len(":60"):])
		if hour, minute, _ := at.UTC().Clock(); err == nil && hour == 23 && minute == 59 {
			return at.Add(time.Second), nil
		}
	}
	return time.Parse(time.RFC3339Nano, text)
}
