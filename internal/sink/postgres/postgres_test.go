package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func TestOnlyEachKeysDeletesAndLastPutReachTheTable(t *testing.T) {
	var chunk []*entry
	for i, write := range []string{"+b", "+a", "-b", "-c", "+c", "+a"} {
		chunk = append(chunk, &entry{Change: client.Change{TS: client.Timestamp(i), Key: []byte(write[1:]), Delete: write[0] == '-'}})
	}
	show := func(changes []*entry) (s string) {
		for _, c := range changes {
			s += fmt.Sprintf("%s%d ", c.Key, c.TS)
		}
		return s
	}
	v := sortVersions(chunk)
	if got := show(v.puts) + "| " + show(v.deletes) + "| " + show(v.replaced) + "| " + show(v.later); got != "a5 c4 | b2 c3 | a1 b0 c3 | a5 b2 c4 " {
		t.Error(got)
	}
}

func TestPeriodsMeetAtTheLastTimestampBeforeTheHour(t *testing.T) {
	five := time.Date(2027, 1, 1, 5, 0, 0, 0, time.UTC)
	boundary := client.LastBefore(five)
	for name, c := range map[string]struct{ got, want time.Time }{
		"the boundary's period":         {periodStart(boundary, time.Hour), five.Add(-time.Hour)},
		"the next timestamp's":          {periodStart(boundary+1, time.Hour), five},
		"first whole from the boundary": {firstWholePeriod(boundary, time.Hour), five},
		"first whole from just past it": {firstWholePeriod(boundary+1, time.Hour), five.Add(time.Hour)},
	} {
		if !c.got.Equal(c.want) {
			t.Errorf("%s: %s, want %s", name, c.got, c.want)
		}
	}
}
