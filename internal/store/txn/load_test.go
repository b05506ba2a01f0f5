package txn

import (
	"bytes"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestALoadMayBeRepeatedButNotBelowTheHorizon(t *testing.T) {
	changes := []change.Change{{TS: 10, Key: []byte("a"), Value: []byte("1")}, {TS: 30, Key: []byte("a"), Delete: true}, {TS: 20, Key: []byte("b")}}
	r := &Range{Table: &Table{}, Applier: &Applier{Engine: engine.NewMemory()}, Horizon: 10}
	r.Table.Swept = 50
	for range 2 {
		var replicated Effects
		if err := replicated.Decode(LoadChanges(changes).Eval(r).Effects.Append(nil)); err != nil {
			t.Fatal(err)
		}
		r.Applier.Apply(r.Table, &replicated, 0, func(c change.Change) { t.Errorf("the feed was told of %v", c) })
	}
	r.Applier.Engine.Commit()
	var got, want change.Block
	for _, c := range changes {
		want = want.Append(c)
	}
	err := mvcc.Changes(r.Applier.Engine, span.Span{}, 0, timestamp.Max, func(c change.Change) bool { got = got.Append(c); return true })
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("the engine has %q, want %q: %v", got, want, err)
	}
	if r.Table.LastWrite != 30 || r.Table.Swept >= 10 || r.untouchedSince([]byte("a"), 30) {
		t.Errorf("scans, collection or prewrites would overlook the load: %+v", r.Table)
	}
	r.Horizon = 11
	if out := LoadChanges(changes).Eval(r); out.Effects != nil || out.Reply == nil {
		t.Errorf("a load below the horizon gives %+v", out)
	}
}
