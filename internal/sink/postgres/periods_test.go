package postgres

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The server checks the types of a period's rows. What the sink works out from them is a period's bounds, and each change's key.
func FuzzAStoredChangeHasOnePeriodAndItsOwnKey(f *testing.F) {
	f.Add(int64(471534560870400001), uint32(3599), []byte("invoice/1"))
	f.Add(int64(math.MaxInt64), uint32(7*24*3600-1), []byte(`\x00`))
	f.Fuzz(func(t *testing.T, stored int64, moreSeconds uint32, key []byte) {
		ts, period := client.Timestamp(stored&math.MaxInt64), (1+time.Duration(moreSeconds))*time.Second
		start, next := periodStart(ts, period), firstWholePeriod(ts, period)
		from, until := client.LastBefore(start), client.LastBefore(next)
		if ts > 0 && ts <= from || ts > until || !periodStart(until+1, period).Equal(next) {
			t.Fatalf("with periods of %s, %s is in the one after %s and up to %s", period, ts, from, until)
		}
		for _, format := range []tables.Format{tables.Text, tables.Bytes} {
			of := &table{Table: &tables.Table{Key: format}}
			if back := of.decodeKey(of.encodeKey(key)); !bytes.Equal(back, key) {
				t.Fatalf("%q is read back as %q", key, back)
			}
			of.decodeKey(key) // Somebody else may have written it.
		}
	})
}
