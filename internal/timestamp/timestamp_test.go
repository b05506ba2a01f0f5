package timestamp

import (
	"encoding/json"
	"testing"
	"time"
)

func TestTimeMeansTheLastTimestampBeforeIt(t *testing.T) {
	const ms = 1 << LogicalBits
	for text, want := range map[string]TS{
		"0":                           0,
		"18446744073709551615":        Max,
		"1970-01-01T00:00:01Z":        1000*ms - 1,
		"1970-01-01T01:00:01+01:00":   1000*ms - 1,
		"1970-01-01T00:00:01.000001Z": 1001*ms - 1, // Millisecond 1000 began before this.
		"1970-01-01T00:00:00Z":        0,
		"1969-01-01T00:00:00Z":        0,
	} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("Parse(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "-1", "+1", "1.5", "0x10", "18446744073709551616", "2027-01-01", "9999-01-01T00:00:00Z"} {
		if got, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %d", text, got)
		}
	}
}

func TestAddKeepsTheCounterAndStopsAtBothEnds(t *testing.T) {
	ts := At(time.UnixMilli(5000)) + 7
	if later := ts.Add(time.Second); later != At(time.UnixMilli(6000))+7 || later.Sub(ts) != time.Second {
		t.Errorf("a second later is %d", later)
	}
	if low, high := ts.Add(-time.Hour), (Max - 1).Add(time.Hour); low != 0 || high != Max {
		t.Errorf("the ends are %d and %d", low, high)
	}
}

func FuzzJSONIsADecimalString(f *testing.F) {
	f.Add(uint64(471534560870400001))
	f.Add(uint64(Max))
	f.Fuzz(func(t *testing.T, n uint64) {
		var back TS
		b, _ := json.Marshal(TS(n))
		if err := json.Unmarshal(b, &back); err != nil || back != TS(n) || b[0] != '"' {
			t.Fatalf("%d became %s, then %d: %v", n, b, back, err)
		}
	})
}
