package conformance

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func inBase64(b string) string { return url.QueryEscape(base64.StdEncoding.EncodeToString([]byte(b))) }

// TestFeed asks the same of one capture node and of one of three shards.
func TestFeed(t *testing.T) {
	for name, cfg := range map[string]cluster.Config{"whole": {Captures: 2}, "sharded": {Captures: 3, Shards: 3}} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, cfg)
			s.call(s.control, `POST /v1/ranges/split {"keys":["b/5","k/3","k/6","s/m"],"scatter":true}`).is(200)
			s.run("live", testLive)
			s.run("bounds in time", testBoundsInTime)
			s.run("key filters", testKeyFilters)
			s.run("several prefixes", testSeveralPrefixes)
			s.run("bytes", testBytes)
			s.run("before", testBefore)
			s.run("snapshot", testSnapshot)
			s.run("consumers", testConsumers)
			s.run("new consumers", testNewConsumers)
			s.run("bad parameters", testBadParameters)
			s.run("horizon", testHorizon) // Last, as it removes the history.
		})
	}
}

func testLive(s site) {
	old := s.commit("a/old", "1")
	byCommit, byKey := s.feed(""), s.feed("order=key")
	if now := decode[struct{ TS ts }](s.call(s.capture, "GET /v1/now")).TS; byCommit.from <= old[0].TS || byCommit.from >= now {
		s.Fatalf("from defaults to %d, not between %d and %d", byCommit.from, old[0].TS, now)
	}
	for range 3 {
		s.same(byCommit.past(byCommit.checkpoint + 1)) // Nothing is being written.
	}
	aborted, err := s.db.Begin()
	s.must(err)
	s.must(aborted.Set([]byte("z/1"), []byte("never")))
	want := slices.Concat(s.commit("z/1", "1", "a/1", "1", "a/never there", deleted), s.commit("z/1", "2"), s.commit("z/1", deleted))
	if aborted.Commit(s.context()) == nil {
		s.Fatal("a conflicting transaction committed")
	}
	now := s.now()
	s.same(byCommit.past(now), want)
	if got := byKey.past(now); sumOf(got) != sumOf(want) {
		s.Fatalf("in key order: %v", got)
	}
	for _, s.capture = range s.CaptureAddrs() {
		s.feed("from=%d&until=%d&order=commit&before=false&snapshot=false", byCommit.from, now).ends(now, want)
	}
}

func testBoundsInTime(s site) {
	a := s.commit("t/a", "1", "t/b", "1")
	time.Sleep(3 * time.Millisecond)
	b := s.commit("t/a", "2")
	at, bt := a[0].TS, b[0].TS
	for _, order := range []string{"commit", "key"} {
		s.feed("order=%s&from=0&until=%d&prefix=t/", order, bt).ends(bt, a, b)
		s.feed("order=%s&from=%d&until=%d", order, at-1, at).ends(at, a)
		s.feed("order=%s&from=%d&until=%d", order, at, bt).ends(bt, b)
		s.feed("order=%s&from=%d&until=%d", order, at, bt-1).ends(bt - 1)
		s.feed("order=%s&from=%d&until=%[2]d", order, at).ends(at)
	}
	s.feed("from=0&until=0").ends(0)
	s.feed("from=0&until=1").ends(1)

	// A time means the last timestamp before it, in whatever zone it is written.
	rfc := func(t time.Time) string {
		return url.QueryEscape(t.In(time.FixedZone("", 19800)).Format(time.RFC3339Nano))
	}
	f := s.feed("from=%s&until=%s&prefix=t/", rfc(at.time()), rfc(bt.time()))
	if f.ends(bt>>18<<18-1, a); f.from != at>>18<<18-1 {
		s.Fatalf("the time %s became %d", at.time(), f.from)
	}

	future := s.now() + 1500<<18 + 7
	f = s.feed("from=%d&until=%d", bt, future)
	c := s.commit("t/c", "3")
	f.ends(future, only(c, func(e event) bool { return e.TS <= future }))
	if now := s.now(); now < future {
		s.Fatalf("checkpoint %d came at %d", future, now)
	}
}

func testKeyFilters(s site) {
	from := s.now()
	var all []event
	for i := range 10 {
		all = append(all, s.commit(fmt.Sprint("k/", i), "v", fmt.Sprint("k/", (i+5)%10, "x"), deleted, "k0", "v", "\xff\xff"+fmt.Sprint(i), "v")...)
	}
	until := s.now()
	part := func(i, n uint64) func(event) bool {
		return func(e event) bool { return xxhash.Sum64String(e.Key)%n == i }
	}
	for filter, keep := range map[string]func(event) bool{
		"prefix=":                               func(event) bool { return true },
		"prefix=k/":                             func(e event) bool { return strings.HasPrefix(e.Key, "k/") },
		"prefix=nothing":                        func(event) bool { return false },
		"prefix_base64=" + inBase64("\xff\xff"): func(e event) bool { return e.Key > "\xff" },
		"start=k/3&end=k/6":                     func(e event) bool { return e.Key >= "k/3" && e.Key < "k/6" },
		"start=k/7x":                            func(e event) bool { return e.Key >= "k/7x" },
		"end_base64=" + inBase64("k/2"):         func(e event) bool { return e.Key < "k/2" },
		"start_base64=" + inBase64("k0") + "&end=l": func(e event) bool { return e.Key == "k0" },
		"partition=0/1":           part(0, 1),
		"partition=1/2":           part(1, 2),
		"partition=2/3":           part(2, 3),
		"partition=3/6":           part(3, 6),
		"partition=0/2&prefix=k/": func(e event) bool { return part(0, 2)(e) && strings.HasPrefix(e.Key, "k/") },
	} {
		want := only(all, keep)
		s.feed("from=%d&until=%d&%s", from, until, filter).ends(until, want)
		s.feed("from=%d&until=%d&%s&order=key", from, until, filter).ends(until, want)
		for _, node := range []string{s.control, s.capture} {
			if got := decode[sum](s.call(node, "GET /v1/audit?from=%d&until=%d&%s", from, until, filter)); got != sumOf(want) {
				s.Errorf("the audit of %s on %s is %v, want %v", filter, node, got, sumOf(want))
			}
		}
	}
}

func testSeveralPrefixes(s site) {
	// They lie on both sides of range boundaries, overlap, repeat, and one is not text.
	prefixes := []string{"s/load/", "b/invoice/", "s/load/1", "k/bid/", "b/invoice/", "s/\xff"}
	var query string
	var flags []string
	for _, p := range prefixes[:5] {
		query, flags = query+"&prefix="+p, append(flags, "--prefix", p)
	}
	query, flags = query+"&prefix_base64="+inBase64(prefixes[5]), append(flags, "--prefix-base64", "cy//")
	wanted := func(e event) bool {
		return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(e.Key, p) })
	}
	keys := []string{"b/invoice", "b/invoice/1", "b/invoice0", "k/bid/1", "l/between", "s/load/1", "s/load/2", "s/load0", "s/\xff\xff"}
	setAll := func(value string) []event {
		var pairs []string
		for _, key := range keys {
			pairs = append(pairs, key, value)
		}
		return only(s.commit(pairs...), wanted)
	}
	var rows []event
	for _, e := range setAll("old") {
		rows = append(rows, row(e.Key, e.Value))
	}
	live := s.feed("%s", query)
	want := slices.Concat(s.commit("s/load/2", "first"), s.commit("b/invoice/1", "second"), setAll(deleted))
	from, until := live.from, s.now()
	s.same(live.past(until), want)
	query += fmt.Sprintf("&from=%d&until=%d", from, until)
	s.feed("order=key%s", query).ends(until, want)
	s.feed("snapshot=true%s", query).ends(until, rows, want)
	s.feed("snapshot=true&snapshot_after=l%s", query).ends(until, rows[2:], want)
	odd := func(e event) bool { return xxhash.Sum64String(e.Key)%2 == 1 }
	s.feed("snapshot=true&partition=1/2%s", query).ends(until, only(rows, odd), only(want, odd))
	if got := decode[sum](s.call(s.control, "GET /v1/audit?%s", query)); got != sumOf(want) {
		s.Errorf("the audit is %v, want %v", got, sumOf(want))
	}

	flags = append(flags, "--from", fmt.Sprint(from), "--until", fmt.Sprint(until))
	tail := s.streamOf(bytes.NewReader(s.rangefeed(0, append([]string{"tail", "--json", "--snapshot"}, flags...)...)), from)
	tail.inSnapshot = true
	tail.ends(until, rows, want)
	if got := verbJSON[sum](s, append([]string{"audit"}, flags...)...); got != sumOf(want) {
		s.Errorf("the audit verb printed %v, want %v", got, sumOf(want))
	}

	// Without its log, the node replays from the stores.
	s.Captures[0].Stop()
	s.must(os.RemoveAll(s.Captures[0].Dir))
	s.must(s.Captures[0].Start())
	s.must(s.Captures[0].WaitHealthy(s.context()))
	s.feed("%s", query).ends(until, want)
}

// putEmpty goes through the kv verb, because TiKV's Go client refuses an empty value.
func (s site) putEmpty(key string) []event {
	var committed struct{ TS ts }
	s.must(json.Unmarshal(s.rangefeed(0, "kv", "put", key, "", "--json"), &committed))
	return []event{change(committed.TS, key, "")}
}

func testBytes(s site) {
	from := s.now()
	want := slices.Concat(
		s.commit("\x00", "\x00", "b/\x01\"\\\n\t\x7f", "<a href=\"\\\">\r\n\u2028é😀", "b/\xff", "text", "b/half", "caf\xc3", "b/surrogate", "\xed\xa0\x80"),
		s.commit(strings.Repeat("\xff", 4096), strings.Repeat("\xfe", 4<<20)),
		s.commit("b/"+strings.Repeat("k", 4094), strings.Repeat("é\n\"", 1<<20)),
		s.putEmpty("b/empty"))
	until := s.now()
	s.feed("from=%d&until=%d", from, until).ends(until, want)
	s.feed("from=%d&until=%[1]d&snapshot=true&start=b/empty&end=b/i", until).ends(until, []event{row("b/empty", ""), row("b/half", "caf\xc3")})
}

func testBefore(s site) {
	s.commit("p/old", "\xff", "p/gone", "1")
	s.commit("p/gone", deleted)
	s.putEmpty("p/empty")
	live := s.feed("before=true")
	want := slices.Concat(s.commit("p/empty", "a", "p/gone", "b", "p/never", deleted, "p/new", "c", "p/old", "d"), s.commit("p/old", deleted))
	for i, before := range []string{"", absent, absent, absent, "\xff", "d"} {
		want[i].Before = before
	}
	until := s.now()
	s.same(live.past(until), want)
	s.feed("from=%d&until=%d&before=true&order=key", live.from, until).ends(until, want)
}

func testSnapshot(s site) {
	s.commit("s/a", "1", "s/b", "1", "s/gone", "1", "s/z", "1")
	at := s.commit("s/b", "2", "s/gone", deleted)[0].TS
	later := s.commit("s/a", "3", "s/new", "3")
	rows, until := []event{row("s/a", "1"), row("s/b", "2"), row("s/z", "1")}, s.now()
	s.feed("snapshot=true&prefix=s/&from=%d&until=%d", at, until).ends(until, rows, later)
	s.feed("snapshot=true&prefix=s/&from=%d&until=%[1]d", at).ends(at, rows)
	s.feed("snapshot=true&prefix=s/&from=%d&until=%d&order=key&snapshot_after=s/b", at, until).ends(until, rows[2:], later)
	s.feed("snapshot=true&from=0&until=0").ends(0)
	for i := range uint64(2) {
		keep := func(e event) bool { return xxhash.Sum64String(e.Key)%2 == i }
		s.feed("snapshot=true&prefix=s/&from=%d&until=%d&partition=%d/2", at, until, i).ends(until, only(rows, keep), only(later, keep))
	}
	s.call(s.capture, `POST /v1/consumers/loader/ack {"ts":"%d"}`, at).is(200)
	later[0].Before = "1"
	s.feed("snapshot=true&prefix=s/&consumer=loader&until=%d&before=true", until).ends(until, rows, later)
	s.call(s.capture, "DELETE /v1/consumers/loader").is(200)

	live := s.feed("snapshot=true&prefix=s/n")
	next := s.commit("s/new", "4")
	s.same(live.past(next[0].TS), []event{row("s/new", "3")}, next)
}

type consumer struct {
	Name     string
	TS       ts
	Lag      float64 `json:"lag_seconds"`
	HoldLeft float64 `json:"hold_left_seconds"`
}

func testConsumers(s site) {
	a, b := s.commit("c/1", "1"), s.commit("c/2", "2")
	at, bt, other := a[0].TS, b[0].TS, s.CaptureAddrs()[1]
	s.call(other, "GET /v1/consumers/billing").names(404, "billing")
	if f := s.feed("consumer=billing&if_new=now"); f.from <= bt {
		s.Fatalf("a consumer that has acknowledged nothing starts at %d", f.from)
	}
	s.call(other, `POST /v1/consumers/billing/ack {"ts":"%d"}`, at).is(200)
	s.feed("consumer=billing&until=%d", bt).ends(bt, b)
	s.feed("consumer=billing&from=%d&until=%d", at-1, bt).ends(bt, a, b)

	s.call(s.capture, `POST /v1/consumers/billing/ack {"ts":"%d"}`, bt).is(200)
	s.call(other, `POST /v1/consumers/billing/ack {"ts":"%d"}`, at).is(200)
	c := decode[consumer](s.call(other, "GET /v1/consumers/billing"))
	if s.feed("consumer=billing").from != bt || c.TS != bt || time.Duration((c.Lag+c.HoldLeft)*1e9).Round(time.Second) != 72*time.Hour {
		s.Fatalf("got %+v, want it at %d with a hold of 72 hours", c, bt)
	}
	s.call(other, `POST /v1/consumers/a%%2Fb%%20%%C3%%A9/ack {"ts":%q}`, at.time().Format(time.RFC3339Nano)).is(200)
	all := decode[struct{ Consumers []consumer }](s.call(s.capture, "GET /v1/consumers")).Consumers
	if len(all) != 2 || all[0].Name != "a/b é" || all[0].TS != at>>18<<18-1 {
		s.Fatalf("got %+v", all)
	}
	for _, body := range []string{`{"ts":1}`, `{"ts":""}`, `{"ts":"-1"}`, `{"ts":null}`, `{"ts":"2999-01-01T00:00:00Z"}`} {
		s.call(other, "POST /v1/consumers/billing/ack %s", body).names(400, "ts")
	}
	s.call(other, `POST /v1/consumers/%s/ack {"ts":"1"}`, strings.Repeat("n", 201)).names(400, "name")
	s.call(other, "DELETE /v1/consumers/a%%2Fb%%20%%C3%%A9").is(200)
	s.call(other, "DELETE /v1/consumers/billing").is(200)
	s.call(s.capture, "DELETE /v1/consumers/billing").names(404, "billing")
}

func testNewConsumers(s site) {
	isNew := func(f *stream) bool { return f.resp.Header.Get("Rangefeed-New-Consumer") == "true" }
	earlier := s.commit("n/0", "before it began")
	s.request(s.capture, "HEAD /v1/feed?consumer=dispatch&if_new=now", "")
	s.call(s.capture, "GET /v1/feed?consumer=dispatch&if_new=now&until=1").is(400)
	s.call(s.capture, "GET /v1/consumers/dispatch").is(404)
	for _, ifNew := range []string{"snapshot", "now"} { // A batch job's first run.
		if from := s.feed("consumer=batch-%s&if_new=%[1]s&until=%d", ifNew, s.now()).from; from < earlier[0].TS {
			s.Errorf("with if_new=%s, a job begins at %d", ifNew, from)
		}
	}

	first := s.feed("consumer=dispatch&if_new=now")
	first.resp.Body.Close()
	want := s.commit("n/1", "while it was down")
	s.capture = s.CaptureAddrs()[1]
	until := s.now()
	second := s.feed("consumer=dispatch&until=%d", until)
	second.ends(until, want)
	if !isNew(first) || !isNew(second) || isNew(s.feed("")) {
		s.Errorf("the headers were %v and then %v", first.resp.Header, second.resp.Header)
	}

	// A later from moves nothing, and an earlier one is kept.
	s.feed("consumer=dispatch&from=%d", until)
	s.feed("consumer=dispatch&from=%d", earlier[0].TS-1)
	s.feed("consumer=dispatch&until=%d", until).ends(until, earlier, want)

	s.call(s.capture, `POST /v1/consumers/dispatch/ack {"ts":"%d"}`, until).is(200)
	s.feed("consumer=dispatch&from=%d", earlier[0].TS)
	if f := s.feed("consumer=dispatch"); isNew(f) || f.from != until {
		s.Errorf("after an ack at %d: %v", until, f.resp.Header)
	}
	s.call(s.capture, "DELETE /v1/consumers/dispatch").is(200)

	// The verb, and so the Go client.
	tail := func(flags ...string) string {
		out, err := s.command(append([]string{"tail", "--consumer", "biling", "--until", fmt.Sprint(s.now() + 300<<18)}, flags...)...).CombinedOutput()
		s.must(err)
		return string(out)
	}
	if out := tail("--from", fmt.Sprint(until)); !strings.Contains(out, "is new") || !strings.Contains(out, "biling") {
		s.Errorf("the first tail printed %s", out)
	}
	s.commit("n/2", "between two tails")
	if out := tail("--ack"); !strings.Contains(out, "between two tails") {
		s.Errorf("the second tail printed %s", out)
	}
	if out := tail(); strings.Contains(out, "is new") {
		s.Errorf("the third tail printed %s", out)
	}
	s.call(s.capture, "DELETE /v1/consumers/biling").is(200)
}

func testBadParameters(s site) {
	for _, query := range []string{
		"from=", "from=x", "from=-1", "from=1.5", "from=0x10", "from=18446744073709551616", "from=2027-01-01", "from=1&from=1",
		"from=18446744073709551615", "from=2999-01-01T00:00:00Z", fmt.Sprint("from=", s.now()+60_000<<18),
		"until=", "until=x", "until=1&from=2", "until=1",
		"prefix=a&start=a", "prefix=a&end=b", "start=a&start_base64=YQ==", strings.Repeat("prefix=a&", 65), "prefix_base64=YQ", "prefix_base64=_w==", "start_base64=!",
		"end=a&start=b", "end=a&start=a",
		"partition=", "partition=1", "partition=0/0", "partition=2/2", "partition=-1/2", "partition=a/b", "partition=0/2/3", "partition=0/99999999999",
		"order=", "order=time", "order=KEY", "before=", "before=yes", "snapshot=1", "snapshot_after=a",
		"consumer=", "consumer=%00", "consumer=" + strings.Repeat("n", 201), "From=1", "limit=1",
		"if_new=now", "if_new=&consumer=c", "if_new=soon&consumer=c", "if_new=now&consumer=c&snapshot=true", "if_new=2999-01-01T00:00:00Z&consumer=c",
	} {
		name, _, _ := strings.Cut(query, "=")
		s.call(s.capture, "GET /v1/feed?%s", query).names(400, strings.TrimSuffix(name, "_base64"))
	}
	s.call(s.capture, "GET /v1/feed?from=%%zz").names(400, "query")
	s.call(s.capture, "GET /v1/feeds").names(404, "feeds")
	s.call(s.capture, "GET /v1/feed/").names(404, "feed")
}

func testHorizon(s site) {
	s.commit("h/a", "1", "h/b", "1", "h/c", "1")
	horizon := s.commit("h/a", "2", "h/b", deleted)[0].TS
	want := s.commit("h/a", "3", "h/b", "3", "h/c", deleted)
	s.call(s.capture, `POST /v1/consumers/late/ack {"ts":"%d"}`, horizon-1).is(200)
	s.call(s.control, `POST /v1/gc {"horizon":"%d","force":true}`, horizon).is(200)
	until := s.now()
	for _, s.capture = range s.CaptureAddrs() {
		for _, query := range []string{"from=0", fmt.Sprint("from=", horizon-1), fmt.Sprint("snapshot=true&from=", horizon-1), "consumer=late"} {
			if r := s.call(s.capture, "GET /v1/feed?%s", query).is(410); r.Error.Horizon != horizon || !strings.Contains(r.Error.Message, "snapshot") {
				s.Errorf("%s: %s", query, r.body)
			}
		}
		s.feed("from=%d&until=%d", horizon, until).ends(until, want)
	}
	s.call(s.capture, `POST /v1/consumers/new/ack {"ts":"%d"}`, horizon-1).is(410)
	s.call(s.control, "GET /v1/audit?from=%d&until=%d", horizon-1, until).is(410)
	if got := decode[sum](s.call(s.control, "GET /v1/audit?from=%d&until=%d", horizon, until)); got != sumOf(want) {
		s.Errorf("the audit from the horizon is %v", got)
	}
	want[0].Before, want[2].Before = "2", "1"
	s.feed("from=%d&until=%d&prefix=h/&snapshot=true&before=true", horizon, until).ends(until, []event{row("h/a", "2"), row("h/c", "1")}, want)
	s.same(s.feed("consumer=late&prefix=h/&snapshot=true").past(0), []event{row("h/a", "3"), row("h/b", "3")})
}
