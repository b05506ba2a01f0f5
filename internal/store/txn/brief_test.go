package txn

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The limits put the end of the budget at every kind of move, for keys with one version and with many.
func TestABriefReadGivesTheWholeAnswerOrNone(t *testing.T) {
	for _, shape := range []struct{ keys, versions, valueBytes int }{{20_000, 1, 1}, {1200, 20, 1}, {100, 1, 128 << 10}} {
		disk, w := engine.NewMemory(), mvcc.Writer{}
		var keys [][]byte
		for i := range shape.keys {
			keys = append(keys, fmt.Appendf(nil, "%06d", i))
			for v := range timestamp.TS(shape.versions) {
				w.Write(disk, mvcc.Version{Key: keys[i], TS: 2*v + 2, Start: 2*v + 1, Kind: mvcc.Put, Value: fmt.Append(make([]byte, shape.valueBytes), v)})
			}
		}
		disk.Commit()
		run := func(c Command) (any, error) { return c.Eval(&Range{Table: &Table{}}).Read(disk, AnyRoom) }
		for name, read := range map[string]func(n int) Command{
			"forward":  func(n int) Command { return Scan(&kvrpcpb.ScanRequest{Limit: uint32(n), Version: 99}) },
			"backward": func(n int) Command { return Scan(&kvrpcpb.ScanRequest{Limit: uint32(n), Version: 99, Reverse: true}) },
			"by key":   func(n int) Command { return BatchGet(&kvrpcpb.BatchGetRequest{Keys: keys[:n], Version: 99}) },
		} {
			brief, long := 0, shape.keys+1
			for brief+1 < long {
				n := (brief + long) / 2
				got, err := run(read(n).Briefly())
				if errors.Is(err, ErrNotBrief) {
					long = n
					continue
				}
				if want, _ := run(read(n)); err != nil || !reflect.DeepEqual(got, want) {
					t.Fatalf("%+v, %s: a brief read of %d keys has another answer: %v", shape, name, n, err)
				}
				brief = n
			}
			if brief < 16 || brief == shape.keys {
				t.Errorf("%+v, %s: a brief read takes up to %d keys", shape, name, brief)
			}
		}
	}
}
