//go:build integration

package integration

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

// generatedSpellings returns JSON values, each with the moment that it means, or nil if it means none.
func generatedSpellings(t *testing.T) map[string]*time.Time {
	all := map[string]*time.Time{}
	add := func(text, layout, plain string, zone *time.Location) {
		all[strconv.Quote(text)] = nil
		if zone == nil {
			return
		}
		if moment, err := time.ParseInLocation(layout, plain, zone); err == nil {
			all[strconv.Quote(text)] = &moment
		}
	}
	for _, year := range strings.Fields("0000 0001 0999 1582 1900 1969 2027 2028 9999 10000 -0001 +2027 27") {
		add(year, "2006", year, time.UTC)
		for _, day := range strings.Fields("01-04 02-29 02-30 04-31 10-10 12-31 00-10 13-01 01-00 01-4") {
			date := year + "-" + day
			add(date[:len(date)-3], "2006-01", date[:len(date)-3], time.UTC)
			for _, gap := range []string{"-", "/", ""} {
				spelled := year + strings.ReplaceAll("-"+day, "-", gap)
				add(spelled, time.DateOnly, date, time.UTC)
				add(spelled+" 10:00:00", time.DateTime, date+" 10:00:00", time.UTC)
				add(spelled+"T10:00:00Z", time.DateTime, date+" 10:00:00", time.UTC)
			}
		}
	}
	zones := map[string]*time.Location{"": time.UTC, "Z": time.UTC, "+0000 UTC": time.UTC}
	for _, name := range strings.Fields("UTC GMT Europe/Paris America/Argentina/Buenos_Aires America/Port-au-Prince Etc/UTC Etc/GMT Etc/GMT+5 US/Pacific " +
		"Mars/Olympus Europe/Pariss Europe/paris Europe//Paris Europe/Paris/ America/Argentina Zulu/Time z PST +1 +19:00 +01:60 +01:") {
		zones[name], _ = time.LoadLocation(name)
	}
	for name, minutes := range map[string]int{"+01": 60, "-00": 0, "-00:00": 0, "+0000": 0, "-0030": -30, "+00:30": 30, "+0545": 345, "-12:00": -720, "+14:59": 899} {
		zones[name] = time.FixedZone(name, minutes*60)
	}
	clocks := strings.Fields("10 24 00:00 10:30 24:00 10:60 23:59:59 23:59:60 24:00:00 10:00:00. 10:00:00,5 10:00:00,123456")
	for digits := range 12 {
		clocks = append(clocks, "10:00:00."+"987654321987"[:digits+1])
	}
	for _, clock := range clocks {
		plain := "2027-01-04 " + clock
		for name, zone := range zones {
			for _, form := range []string{"2027-01-04T%s%s", "2027-01-04T%s %s", "2027-01-04 %s%s", "2027-01-04 %s %s"} {
				add(fmt.Sprintf(form, clock, name), time.DateTime[:min(len(plain), len(time.DateTime))], plain, zone)
			}
		}
	}
	for _, millis := range []int64{1e11, 1799056800000, 1e14 - 1, -1e11, -1799056800000, 1 - 1e14} {
		moment := time.UnixMilli(millis)
		for _, form := range strings.Fields(`%d %d.0 %d.000001 %d.0000001 %d.00000000000 %de0 "%d" "%d." "%d.0" "%d.0000000" "%016d" "%030d" "%+d"`) {
			all[fmt.Sprintf(form, millis)] = &moment
		}
	}
	known, err := os.ReadFile("../internal/sink/opensearch/zones.txt")
	must(t, err)
	for name := range strings.FieldsSeq(string(known)) { // The day is long past, so that Go and Java agree on each zone's rules.
		zone, err := time.LoadLocation(name)
		must(t, err)
		add("2015-01-04T10:00:00"+name, time.DateTime, "2015-01-04 10:00:00", zone)
		add("2015-07-04 10:00:00 "+name, time.DateTime, "2015-07-04 10:00:00", zone)
	}
	delete(all, `"0000-0"`) // Zeros mean no date.
	delete(all, `"0000-00"`)
	return all
}

// OpenSearch passes over a date that it cannot read, and says so only in _ignored.
func generatedDates(t *testing.T, o openSearchSystem) {
	spellings := generatedSpellings(t)
	for index, first := range map[string]string{"dashed": `"2027-01-04"`, "slashed": `"2027/01/04"`} {
		h := takeOver(t, o.destination(t, o.createAsBefore(t, index)), "only")
		must(t, h.apply(10, put(10, first, `{"x":`+first+`}`)))
		var changes []client.Change
		for spelling := range spellings {
			changes = append(changes, put(20, spelling, `{"x":`+spelling+`}`))
		}
		h.setAside = true
		var found struct {
			Hits struct {
				Hits []struct {
					Source  struct{ Key string } `json:"_source"`
					Ignored []string             `json:"_ignored"`
					Sort    []int64
				}
			}
		}
		must(t, h.apply(20, changes...), o.call("POST", "/"+index+"/_refresh", nil, nil))
		must(t, o.call("POST", "/"+index+"/_search", []byte(`{"size":10000,"sort":["value.x"]}`), &found))
		note.Printf(t, "%s has taken %d of %d spellings", index, len(found.Hits.Hits), len(spellings))
		must(t, atLeast(len(found.Hits.Hits), 1000))
		for _, hit := range found.Hits.Hits {
			want, got := spellings[hit.Source.Key], time.UnixMilli(hit.Sort[0]).UTC()
			if len(hit.Ignored) > 0 {
				t.Errorf("%s passes over %s", index, hit.Source.Key)
			} else if want == nil || got.Sub(*want).Abs() > time.Millisecond {
				t.Errorf("%s reads %s as %v, want %v", index, hit.Source.Key, got, want)
			}
		}
	}
}
