package serve_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

var unsharded change.Partition

func (f *front) do(method, path, body string) *http.Response {
	f.t.Helper()
	req, err := http.NewRequestWithContext(testContext(f.t), method, "http://"+f.addr+path, strings.NewReader(body))
	if err != nil {
		f.t.Fatal(err)
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { resp.Body.Close() })
	return resp
}

type event struct {
	Type, Op, Key, Code string
	Value, Before       *string
	TS, Horizon         timestamp.TS
	Count               int
	HeldBy              json.RawMessage `json:"held_by"`
}

type lines struct {
	t testing.TB
	*http.Response
	r *bufio.Reader
}

func (f *front) feed(query string, args ...any) lines {
	f.t.Helper()
	resp := f.do("GET", "/v1/feed?"+fmt.Sprintf(query, args...), "")
	if resp.StatusCode != http.StatusOK {
		f.t.Fatalf("%s: %v", query, httpapi.ReadError(resp))
	}
	return lines{f.t, resp, bufio.NewReader(resp.Body)}
}

// next returns an event without a type once the stream has closed.
func (l lines) next() (e event) {
	l.t.Helper()
	if line, err := l.r.ReadBytes('\n'); err == nil && json.Unmarshal(line, &e) != nil {
		l.t.Fatalf("not JSON: %q", line)
	}
	return e
}

func (l lines) await(kind string) event {
	l.t.Helper()
	for {
		if e := l.next(); e.Type == kind {
			return e
		} else if e.Type == "" {
			l.t.Fatalf("the stream closed without a %s", kind)
		}
	}
}

// story tells the rest of the stream, without what depends on timing.
func (l lines) story() string {
	var told []string
	for e := l.next(); e.Type != ""; e = l.next() {
		word := e.Type + e.Code
		switch {
		case e.Type == "heartbeat", e.Type == "progress", e.Type == "checkpoint" && e.TS.String() != l.Header.Get("Rangefeed-From"):
			continue
		case e.Key != "":
			word += ":" + e.Key
		}
		if e.Value != nil {
			word += "=" + *e.Value
		}
		if e.Before != nil {
			word += "<" + *e.Before
		}
		told = append(told, word)
	}
	return strings.Join(told, " ")
}

func TestParameters(t *testing.T) {
	w := newWorld(t)
	first := w.commit(put("a/1", "x"), put("a/2", ""), put("b", "y"))
	last := w.commit(del("a/1"), put("a/2", "z"), del("c"))
	w.holds["billing"] = first
	for _, shard := range []change.Partition{{}, {Index: 0, Of: 3}} {
		f := w.start(shard)
		if shard.Of > 0 {
			w.fronts[0].stop()
			w.start(change.Partition{Index: 1, Of: 3})
			w.start(change.Partition{Index: 2, Of: 3})
		}
		for query, want := range map[string]string{
			"from=0&until=FIRST":                                    "change:a/1=x change:a/2= change:b=y end",
			"from=FIRST&until=FIRST":                                "end",
			"from=FIRST&until=FIRST&snapshot=true":                  "row:a/1=x row:a/2= row:b=y checkpoint end",
			"from=FIRST&until=LAST&before=true":                     "change:a/1<x change:a/2=z< change:c end",
			"from=0&until=LAST&prefix=a/1&order=key":                "change:a/1=x change:a/1 end",
			"from=0&until=LAST&start=b&end=c":                       "change:b=y end",
			"consumer=billing&until=LAST&start=c":                   "change:c end",
			"consumer=billing&from=0&until=LAST&start=b":            "change:b=y change:c end",
			"consumer=billing&until=LAST&snapshot=true&prefix=a/2":  "row:a/2= checkpoint change:a/2=z end",
			"from=LAST&until=LAST&snapshot=true&snapshot_after=a/2": "row:b=y checkpoint end",
		} {
			if got := f.feed("%s", strings.NewReplacer("FIRST", first.String(), "LAST", last.String()).Replace(query)).story(); got != want {
				t.Errorf("shard %v, %s:\n got %s\nwant %s", shard, query, got, want)
			}
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	w := newWorld(t)
	w.horizon, w.holds["old"] = 100, 99
	f := w.start(unsharded)
	for call, want := range map[string]string{
		"GET /v1/feed?from=99":                                   "410 snapshot=true",
		"GET /v1/feed?from=99&snapshot=true":                     "410 100",
		"GET /v1/feed?consumer=old":                              "410 99",
		"GET /v1/feed?from=2999-01-01T00:00:00Z":                 "400 ahead of the oracle",
		"GET /v1/feed?from=200&until=199":                        "400 until",
		"GET /v1/feed?until=199":                                 "400 until",
		"GET /v1/feed?from=":                                     "400 from",
		"GET /v1/feed?order=":                                    "400 order",
		"GET /v1/feed?before=1":                                  "400 before",
		"GET /v1/feed?consumer=":                                 "400 consumer",
		"GET /v1/feed?consumer=%ff":                              "400 consumer",
		"GET /v1/feed?partition=2/2":                             "400 partition",
		"GET /v1/feed?prefix=a&start=a":                          "400 prefix",
		"GET /v1/feed?snapshot=true&snapshot_after=a":            "400 snapshot_after",
		"GET /v1/feed?since=1":                                   "400 since",
		"POST /v1/feed":                                          "405 GET",
		"GET /v1/consumers/nobody":                               "404 nobody",
		"DELETE /v1/consumers/nobody":                            "404 nobody",
		"GET /v1/consumers?all=true":                             "400 all",
		`POST /v1/consumers/a/ack {}`:                            "400 ts",
		`POST /v1/consumers/a/ack {"ts":"99"}`:                   "410 100",
		`POST /v1/consumers/a/ack {"ts":"200","at":1}`:           "400 at",
		`POST /v1/consumers/a/ack {"ts":"2999-01-01T00:00:00Z"}`: "400 ahead of the oracle",
	} {
		parts := append(strings.Fields(call), "")
		e := httpapi.ReadError(f.do(parts[0], parts[1], parts[2]))
		if fmt.Sprint(e.Status) != want[:3] || !strings.Contains(e.Message, want[4:]) || (e.Status == 410) != (e.Horizon != nil) {
			t.Errorf("%s: got %d %s, want %s", call, e.Status, e.Message, want)
		}
	}
	f.feed("from=100").await("checkpoint")
}

func TestThePresentInRFC3339IsNotAheadOfTheOracle(t *testing.T) {
	f := newWorld(t).start(unsharded)
	for range 20 {
		f.feed("from=%s", time.Now().UTC().Format(time.RFC3339Nano)).Body.Close()
	}
}

func TestAConsumerRefusedAsTooOldComesBackThroughASnapshot(t *testing.T) {
	w := newWorld(t)
	w.holds["search"] = w.commit(put("a", "1"))
	w.horizon = w.commit(put("a", "2"))
	if e := w.start(unsharded).feed("consumer=search&snapshot=true").await("row"); *e.Value != "2" {
		t.Fatalf("got %q", *e.Value)
	}
}

func TestTryAgainWhileControlIsUnreachable(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded, func(c *serve.Config) { c.ControlTimeout = 300 * time.Millisecond })
	w.locked(func() { w.controlDown = true })
	for _, resp := range []*http.Response{f.do("GET", "/v1/feed?from=1", ""), f.do("POST", "/v1/consumers/a/ack", `{"ts":"1"}`)} {
		if e := httpapi.ReadError(resp); e.Status != http.StatusServiceUnavailable {
			t.Errorf("got %d %v", e.Status, e)
		}
	}
}

func TestHeartbeatsSayWhatHoldsTheCheckpointWhileKeyOrderFlows(t *testing.T) {
	for _, shards := range []uint32{1, 2} {
		w := newWorld(t)
		for i := range shards {
			w.start(change.Partition{Index: i, Of: shards})
		}
		stuck := w.tick()
		w.locked(func() { w.stuckAt = stuck })
		byCommit, byKey := w.fronts[0].feed("from=%s", stuck), w.fronts[0].feed("from=%s&order=key", stuck)
		w.commit(put("a", "1"))
		byKey.await("change")
		for e := byCommit.next(); string(e.HeldBy) != `{"range":88,"store":5,"cause":"no_quorum"}`; e = byCommit.next() {
			if e.Type != "heartbeat" {
				t.Fatalf("got %+v", e)
			}
		}
		w.locked(func() { w.stuckAt = 0 })
		byCommit.await("change")
	}
}

func fillSocketBuffers(w *world) {
	for i := range 1200 {
		w.commit(put(fmt.Sprintf("k%04d", i), strings.Repeat("v", 32<<10)))
	}
}

func TestAStalledReaderThatTheHorizonOvertakesIsTold(t *testing.T) {
	w := newWorld(t)
	fillSocketBuffers(w)
	f := w.start(unsharded)
	changes, rows := f.feed("from=0"), f.feed("snapshot=true")
	horizon := w.tick()
	w.locked(func() { w.horizon = horizon })
	for _, l := range []lines{changes, rows} {
		if e := l.await("error"); e.Code != "resume_too_old" || e.Horizon != horizon || l.next().Type != "" {
			t.Errorf("got %+v", e)
		}
	}
}

func TestAStalledSnapshotHoldsNoScanSlotAndLosesNoRow(t *testing.T) {
	w := newWorld(t)
	fillSocketBuffers(w)
	f := w.start(unsharded, func(c *serve.Config) { c.MaxScans, c.ScanTurn = 1, 500*time.Millisecond })
	at := w.tick()
	stalled := f.feed("snapshot=true&from=%s&until=%[1]s", at)
	stalled.await("row")
	f.feed("snapshot=true&prefix=k0007").await("checkpoint")
	rows, progress := 1, 0
	for e := stalled.next(); e.Type != "checkpoint"; e = stalled.next() {
		switch {
		case e.Type == "progress":
			progress++
		case e.Type == "row" && e.Key == fmt.Sprintf("k%04d", rows):
			rows++
		case e.Type != "heartbeat":
			t.Fatalf("after %d rows: %s %s", rows, e.Type, e.Key)
		}
	}
	if rows != 1200 || progress == 0 || w.scans.Load() < 3 {
		t.Fatalf("%d rows, %d progress events, %d scans", rows, progress, w.scans.Load())
	}
}

func TestFeedsBeyondTheLimitAreToldToTryAgain(t *testing.T) {
	f := newWorld(t).start(unsharded, func(c *serve.Config) { c.MaxFeeds = 1 })
	first := f.feed("")
	if status := f.do("GET", "/v1/feed", "").StatusCode; status != http.StatusServiceUnavailable {
		t.Fatalf("got %d", status)
	}
	first.Body.Close()
	for ctx := testContext(t); f.do("HEAD", "/v1/feed", "").StatusCode != http.StatusOK; {
		if ctx.Err() != nil {
			t.Fatal("the closed feed still counts")
		}
		time.Sleep(time.Millisecond)
	}
}

func TestAStoppingNodeDoesNotSayEnd(t *testing.T) {
	f := newWorld(t).start(unsharded)
	l := f.feed("")
	l.await("checkpoint")
	f.stop()
	if got := l.story(); got != "" {
		t.Fatalf("got %q", got)
	}
}

func TestPreviousValuesCostNothingUnaskedAndComeInPiecesWhenLarge(t *testing.T) {
	w := newWorld(t)
	var deletes []change.Change
	for i := range 20 {
		w.commit(put(fmt.Sprint(i), strings.Repeat("v", 600<<10+i)))
		deletes = append(deletes, del(fmt.Sprint(i)))
	}
	f, until := w.start(unsharded), w.commit(deletes...)
	if _, err := io.Copy(io.Discard, f.feed("from=0&until=%s", until).Body); err != nil || w.previousCalls.Load() > 0 {
		t.Fatalf("%v, %d calls", err, w.previousCalls.Load())
	}
	l := f.feed("from=%s&before=true", until-1)
	for range deletes {
		if e := l.await("change"); e.Before == nil || fmt.Sprint(len(*e.Before)-600<<10) != e.Key {
			t.Fatalf("%s has the wrong previous value", e.Key)
		}
	}
	if e := l.await("checkpoint"); e.Count != len(deletes) {
		t.Fatalf("got %+v", e)
	}
}

func TestOneCallersLookupsAreLimitedAndTakeTurns(t *testing.T) {
	for turn, next := range map[time.Duration]string{time.Hour: "other", 20 * time.Millisecond: "greedy"} {
		w := newWorld(t)
		w.commit(put("a", "1"), put("leaderless", "1"))
		f := w.start(unsharded, func(c *serve.Config) { c.MaxScansPerCaller, c.ScanTurn = 2, turn })
		for range 5 {
			f.feed("from=0&before=true&prefix=l&consumer=greedy").await("heartbeat")
		}
		if calls := w.previousCalls.Load(); turn == time.Hour && calls > 2 {
			t.Fatalf("%d lookups are under way", calls)
		}
		f.feed("from=0&before=true&prefix=a&consumer=%s", next).await("change")
	}
}
