package txn

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/span"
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

// The engine passes over collected garbage in one move. A read that did so among the brief ones would keep them all waiting.
func TestAScanOfMuchGarbageIsNotBrief(t *testing.T) {
	disk, err := engine.OpenPebble(engine.PebbleConfig{Dir: "data", FS: vfs.NewMem(), Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	const rows = 6 * briefSteps
	var w mvcc.Writer
	key := func(i int) []byte { return fmt.Appendf(nil, "%06d", i) }
	for i := range rows {
		w.Write(disk, mvcc.Version{Key: key(i), TS: 2, Start: 1, Kind: mvcc.Put, Value: key(i)})
	}
	disk.Commit()
	view := disk.View() // No compaction drops what it can see.
	defer view.Close()
	it := view.Iter(mvcc.Bounds(engine.VersionPrefix, span.Span{Start: key(5), End: key(rows - 5)}))
	for ok := it.First(); ok; ok = it.Next() {
		disk.Delete(it.Key())
	}
	if disk.Commit(); it.Close() != nil {
		t.Fatal("the view cannot be read")
	}
	for name, c := range map[string]struct {
		req   kvrpcpb.ScanRequest
		brief bool
	}{
		"into it":               {kvrpcpb.ScanRequest{Limit: 6}, false},
		"from within it":        {kvrpcpb.ScanRequest{StartKey: key(9), Limit: 1}, false},
		"backwards into it":     {kvrpcpb.ScanRequest{Limit: 6, Reverse: true}, false},
		"backwards from within": {kvrpcpb.ScanRequest{StartKey: key(rows - 9), Limit: 1, Reverse: true}, false},
		"beside it":             {kvrpcpb.ScanRequest{Limit: 3}, true},
		"over a little":         {kvrpcpb.ScanRequest{StartKey: key(rows - 1000), Limit: 5}, true},
		"backwards over that":   {kvrpcpb.ScanRequest{StartKey: key(1000), Limit: 5, Reverse: true}, true},
	} {
		c.req.Version = 99
		counted := &stepCounter{Reader: disk}
		want, err := Scan(&c.req).Eval(&Range{Table: &Table{}}).Read(disk, AnyRoom)
		if err != nil || len(want.(*kvrpcpb.ScanResponse).Pairs) != int(c.req.Limit) {
			t.Fatalf("%s: the scan gives %v, %v", name, want, err)
		}
		got, err := Scan(&c.req).Briefly().Eval(&Range{Table: &Table{}}).Read(counted, AnyRoom)
		if c.brief && !reflect.DeepEqual(got, want) || !c.brief && !errors.Is(err, ErrNotBrief) || counted.steps >= rows {
			t.Errorf("%s: a brief scan gives %v, %v after %d steps", name, got, err, counted.steps)
		}
	}
}

type stepCounter struct {
	engine.Reader
	steps int
}

type countedIterator struct {
	engine.Iterator
	in *stepCounter
}

func (c *stepCounter) Iter(b engine.Bounds) engine.Iterator {
	return countedIterator{c.Reader.Iter(b), c}
}

func (it countedIterator) Close() error {
	it.in.steps += it.Stepped()
	return it.Iterator.Close()
}
