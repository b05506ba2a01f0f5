package web

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var now = timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

func ago(ms int) timestamp.TS { return now.Add(-time.Duration(ms) * time.Millisecond) }

// healthy has a store and a capture node that were each 30 ms behind when they
// last reported, 400 ms ago.
func healthy() Reading {
	return Reading{
		Status: &adminapi.Status{
			Now: now, Oracle: "c:1", Ranges: 1,
			Stores:   []adminapi.Store{{ID: 5, Address: "s:5", Up: true, Leaders: 1}},
			Captures: []adminapi.Capture{{Address: "f:1", Up: true, Checkpoint: ago(430), Shard: "0/1"}},
		},
		Oldest:      frontier.Status{Span: span.Span{Start: []byte("load/7")}, Resolved: ago(430), Range: 88, Store: 5},
		Watermarks:  map[uint64]Watermark{5: {ago(430), 400 * time.Millisecond}},
		CaptureAges: map[string]time.Duration{"f:1": 400 * time.Millisecond},
	}
}

func TestTimeSinceAReportIsLagOnlyOnceTheNextIsOverdue(t *testing.T) {
	r := healthy()
	if s := r.sample(); *s.StoresMs != 30 || *s.CaptureMs != 30 {
		t.Errorf("between reports: %d and %d ms", *s.StoresMs, *s.CaptureMs)
	}
	r.Now, r.Watermarks[5] = now.Add(2*time.Second), Watermark{ago(430), 2400 * time.Millisecond}
	if s := r.sample(); *s.StoresMs != 2430 {
		t.Errorf("after a silence: %d ms", *s.StoresMs)
	}
}

func TestAWokenStoresOldWatermarkIsNotLag(t *testing.T) {
	r := healthy()
	r.Stores = append(r.Stores, adminapi.Store{ID: 6, Up: true, Leaders: 1})
	r.Watermarks[6] = Watermark{TS: ago(4000)}
	if got := *r.sample().StoresMs; got > 430 {
		t.Errorf("%d ms, though every range is resolved to 430 ms ago", got)
	}
}

func TestChartKeepsASpikeShorterThanASampleForTenMinutes(t *testing.T) {
	spike := healthy()
	spike.Captures[0].Checkpoint = ago(1100)
	var h history
	h.add(healthy())
	h.add(spike)
	for _, step := range []struct{ readings, oldestMs int }{{maxSamples*readingsPerSample - 2, 700}, {1, 30}} {
		for range step.readings {
			h.add(healthy())
		}
		if got := *h.samples[0].CaptureMs; len(h.samples) != maxSamples || got != int64(step.oldestMs) {
			t.Fatalf("the oldest of %d samples is %d ms, want %d", len(h.samples), got, step.oldestMs)
		}
	}
}

func TestVerdictNamesTheCause(t *testing.T) {
	heldBy := func(cause pb.Cause) func(*Reading) {
		return func(r *Reading) {
			r.Captures[0].Checkpoint, r.Oldest.Resolved, r.Oldest.Cause, r.Oldest.Txn = ago(9400), ago(9400), cause, 77
		}
	}
	for want, edit := range map[string]func(*Reading){
		"good Nothing is holding":            func(*Reading) {},
		"cannot reach the oracle":            func(r *Reading) { r.Oracle = "" },
		"not serving: it waits for c:2.":     func(r *Reading) { r.Oracle, r.Waiting = "", "it waits for c:2" },
		"control has restarted":              func(r *Reading) { r.WritersWait = "control has restarted" },
		"Waiting for stores":                 func(r *Reading) { r.Ranges = 0 },
		"no capture node is serving":         func(r *Reading) { r.Captures[0].Up = false },
		"slow Capture node f:1 is 3.0 s":     func(r *Reading) { r.Captures[0].Checkpoint = ago(3400) },
		"transaction 77 on store 5 (s:5)":    heldBy(pb.Cause_CAUSE_LOCK),
		"either of its other replicas":       heldBy(pb.Cause_CAUSE_NO_QUORUM),
		`"load/7", has no leader`:            heldBy(pb.Cause_CAUSE_NO_LEADER),
		"bad The checkpoint is 9.0 s behind": heldBy(pb.Cause_CAUSE_MERGING),
		"every range is late":                heldBy(pb.Cause_CAUSE_STALLED),
		"No store has reported the range":    func(r *Reading) { r.Captures[0].Checkpoint, r.Oldest, r.Leaderless = ago(9400), frontier.Status{}, 1 },
		"store 5 (s:5), which has one, is down": func(r *Reading) {
			r.Captures[0].Checkpoint, r.Oldest, r.Unled, r.Stores[0].Up = ago(9400), frontier.Status{}, &pb.RangeName{RangeId: 7, Store: 5}, false
		},
		"leader yet. Range 7, which begins": func(r *Reading) { r.Ranges, r.Leaderless, r.Unled = 0, 1, &pb.RangeName{RangeId: 7} },
		"no store has reported to it": func(r *Reading) {
			r.Captures[0].Checkpoint, r.Captures[0].HeldBy = ago(9400), &adminapi.HeldBy{Cause: "no_quorum"}
		},
		"(s:5), which is down": func(r *Reading) { heldBy(0)(r); r.Stores[0].Up = false },
	} {
		r := healthy()
		if edit(&r); !strings.Contains(fmt.Sprint(r.judge()), want) {
			t.Errorf("got %v, want %q", r.judge(), want)
		}
	}
}

func TestConsumersAreJudgedByHowFastTheyGain(t *testing.T) {
	at := func(second int) Reading {
		r := healthy()
		r.Now, r.Horizon, r.CaptureAges = ago(-1000*second), ago(500_000), nil
		r.Captures[0].Readers = []adminapi.Reader{
			{Consumer: "gaining", Checkpoint: ago(100_000 - 3000*second), BacklogBytes: 7},
			{Consumer: "gaining", Checkpoint: r.Now, BacklogBytes: 1},
			{Consumer: "stalled", Checkpoint: ago(200_000)},
			{Address: "10.0.0.7:9", Checkpoint: r.Now},
		}
		r.Consumers = []adminapi.Consumer{{Name: "gone", Checkpoint: ago(600_000), Expires: ago(1000)}}
		return r
	}
	var h history
	h.add(at(0))
	got, _ := json.Marshal(h.consumers(at(5)))
	want := `[{"name":"gone","address":"","feeds":0,"lag_ms":605000,"backlog_bytes":0,"catch_up_ms":null,"above_horizon_ms":-100000,"hold_ms":-6000},` +
		`{"name":"stalled","address":"","feeds":1,"lag_ms":205000,"backlog_bytes":0,"catch_up_ms":null,"above_horizon_ms":300000,"hold_ms":null},` +
		`{"name":"gaining","address":"","feeds":2,"lag_ms":90000,"backlog_bytes":8,"catch_up_ms":45000,"above_horizon_ms":415000,"hold_ms":null},` +
		`{"name":"","address":"10.0.0.7:9","feeds":1,"lag_ms":0,"backlog_bytes":0,"catch_up_ms":0,"above_horizon_ms":505000,"hold_ms":null}]`
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// largeCluster has 150,000 ranges on 400 stores, and range 77,777 is stuck.
func largeCluster() Source {
	const ranges, stores, stuckRange = 150_000, 400, 77_777
	f, r := frontier.New(span.Span{}, 0), healthy()
	bound := func(i uint64) []byte {
		if i%ranges == 0 {
			return nil
		}
		return fmt.Appendf(nil, "load/%06d", i)
	}
	for i := range uint64(ranges) {
		keys, store := span.Span{Start: bound(i), End: bound(i + 1)}, i%stores+1
		if f.Claim(frontier.Claim{Span: keys, Store: store, Range: i + 1, Version: 1, Term: 1}); i+1 == stuckRange {
			f.Forward(keys, ago(9000))
		} else {
			f.Follow(store, keys)
		}
	}
	r.Stores, r.Ranges, r.Captures = nil, ranges, nil
	for id := uint64(1); id <= stores; id++ {
		f.Watermark(id, &pb.Watermark{Ts: uint64(ago(30))})
		r.Stores = append(r.Stores, adminapi.Store{ID: id, Rack: fmt.Sprint("r", (id+7)/8), Up: true, State: "active", Leaders: 375, Replicas: 1125})
	}
	return func(_ context.Context, stretches int) Reading {
		if r.Keyspace = nil; stretches > 0 {
			r.Keyspace = f.Summary(stretches)
		}
		return r
	}
}

func TestOneStuckRangeShowsAmongManyInABoundedMap(t *testing.T) {
	mux := httpapi.NewMux()
	go New(mux, largeCluster()).Run(t.Context())
	w := httptest.NewRecorder()
	mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/overview", nil))
	var o overview
	if err := json.Unmarshal(w.Body.Bytes(), &o); err != nil || len(o.Cells) > maxCells {
		t.Fatalf("%d cells: %v", len(o.Cells), err)
	}
	if behind := slices.DeleteFunc(o.Cells, func(c cell) bool { return *c.LagMs < 1000 }); len(behind) != 1 || behind[0].Range != 77_777 {
		t.Fatalf("behind: %+v", behind)
	}
}

func BenchmarkOverviewOf150000Ranges(b *testing.B) {
	source := largeCluster()
	var h history
	for range maxSamples * readingsPerSample {
		h.add(source(b.Context(), 0))
	}
	var reply []byte
	for b.Loop() {
		reply, _ = json.Marshal(h.overview(source(b.Context(), maxCells)))
	}
	b.ReportMetric(float64(len(reply)), "reply-bytes")
}

func TestThePageGivesNoFalseGoodNews(t *testing.T) {
	for want, edit := range map[string]func(*Reading){
		"Control node c:2 is down":       func(r *Reading) { r.Controls = []adminapi.Control{{Address: "c:1", Up: true}, {Address: "c:2"}} },
		"the loss of one more can stop":  func(r *Reading) { r.UnderReplicated = 1 },
		"Zone a is down. Zone b is down": func(r *Reading) { r.Zones = []adminapi.Zone{{Name: "a", Down: true}, {Name: "b", Down: true}} },
		"until control node c:3 answers": func(r *Reading) { r.DecisionLog.WaitsFor = []string{"c:3"} },
		"Sink a is paused":               func(r *Reading) { r.Sinks = []adminapi.Sink{{Name: "a", State: pb.SinkPaused, OverdueSeconds: 90}} },
		"Sink b is not copying": func(r *Reading) {
			r.Sinks = []adminapi.Sink{{Name: "a", State: pb.SinkPaused, OverdueSeconds: 90}, {Name: "b", State: pb.SinkRetrying}}
		},
	} {
		r := healthy()
		if edit(&r); r.judge().Tone == "good" || !strings.Contains(fmt.Sprint(r.judge()), want) {
			t.Errorf("got %v, want %q", r.judge(), want)
		}
	}
}

func TestAConsumerThatHangsIsAsFarBehindAsItsAcknowledgement(t *testing.T) {
	r := healthy()
	r.Captures[0].Readers = []adminapi.Reader{{Consumer: "hung", Checkpoint: r.Captures[0].Checkpoint}}
	r.Consumers = []adminapi.Consumer{{Name: "hung", Checkpoint: ago(60_000), OverdueSeconds: 60}}
	if got := new(history).consumers(r)[0]; got.LagMs != 60_000 || got.CatchUpMs != nil {
		t.Errorf("it is shown as %+v", got)
	}
}
