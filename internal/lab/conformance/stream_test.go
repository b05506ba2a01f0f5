package conformance

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// absent stands for bytes that a line leaves out.
const absent = "(absent)"

// An event is a line of the feed.
type event struct {
	Type, Op, Code     string
	History            string
	TS, Horizon        ts
	Key, Value, Before string `json:"-"`
	Time               time.Time
	HeldBy             *heldBy `json:"held_by"`
	sum
}

type sum struct {
	Count  int
	Digest string
}

func (e event) String() string {
	return fmt.Sprintf("%s %d %s %.40q=%.40q (was %.40q)", e.Type, e.TS, e.Op, e.Key, e.Value, e.Before)
}

func change(at ts, key, value string) event {
	if value == deleted {
		return event{Type: "change", TS: at, Op: "delete", Key: key, Value: absent, Before: absent}
	}
	return event{Type: "change", TS: at, Op: "put", Key: key, Value: value, Before: absent}
}

func row(key, value string) event { return event{Type: "row", Key: key, Value: value, Before: absent} }

func byCommit(a, b event) int { return cmp.Or(cmp.Compare(a.TS, b.TS), strings.Compare(a.Key, b.Key)) }

func sumOf(changes []event) sum {
	var digest uint64
	for _, c := range changes {
		b := append(binary.BigEndian.AppendUint64(nil, uint64(c.TS)), strings.ToUpper(c.Op)[0])
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(c.Key))), c.Key...)
		if c.Op == "put" {
			b = append(b, c.Value...)
		}
		digest += xxhash.Sum64(b)
	}
	return sum{len(changes), fmt.Sprintf("%016x", digest)}
}

func only(changes []event, keep func(event) bool) []event {
	return slices.DeleteFunc(slices.Clone(changes), func(e event) bool { return !keep(e) })
}

// A stream reads a feed, and holds each line to the rules that need no knowledge
// of what was written.
type stream struct {
	site
	resp  *http.Response
	lines *bufio.Reader

	from, checkpoint     ts
	keyOrder, inSnapshot bool
	uncovered            []event
	latest               map[string]ts
}

func (s site) feed(format string, args ...any) *stream {
	s.Helper()
	query := fmt.Sprintf(format, args...)
	resp := s.request(s.capture, "GET /v1/feed?"+query, "")
	if resp.StatusCode != http.StatusOK || resp.Header.Get("Content-Type") != "application/x-ndjson" {
		body, _ := io.ReadAll(io.LimitReader(resp.Body, 500))
		s.Fatalf("%s: %s %s", query, resp.Status, body)
	}
	f := &stream{site: s, resp: resp, lines: bufio.NewReader(resp.Body), latest: map[string]ts{}}
	s.must(f.from.UnmarshalText([]byte(resp.Header.Get("Rangefeed-From"))))
	f.checkpoint, f.keyOrder, f.inSnapshot = f.from, strings.Contains(query, "order=key"), strings.Contains(query, "snapshot=true")
	return f
}

// next returns an event of no type once the stream has closed.
func (f *stream) next() (e event) {
	f.Helper()
	line, err := f.lines.ReadBytes('\n')
	if err != nil {
		return e
	}
	var fields map[string]any
	f.must(json.Unmarshal(line, &e))
	f.must(json.Unmarshal(line, &fields))
	if f.resp != nil {
		f.checkDocumented(f.resp, "", line)
	}
	e.Key, e.Value, e.Before = f.bytesOf(fields, "key"), f.bytesOf(fields, "value"), f.bytesOf(fields, "before")
	f.check(e)
	return e
}

func (f *stream) bytesOf(fields map[string]any, name string) string {
	text, plain := fields[name].(string)
	encoded, coded := fields[name+"_base64"].(string)
	b, err := base64.StdEncoding.DecodeString(encoded)
	switch {
	case coded && (plain || err != nil || utf8.Valid(b)):
		f.Fatalf("%s should not be in base64: %.200v", name, fields)
	case coded:
		return string(b)
	case !plain:
		return absent
	}
	return text
}

func (f *stream) check(e event) {
	f.Helper()
	switch e.Type {
	case "row":
		if !f.inSnapshot {
			f.Fatalf("%v outside a snapshot", e)
		}
	case "change":
		inOrder := f.keyOrder || len(f.uncovered) == 0 || byCommit(f.uncovered[len(f.uncovered)-1], e) < 0
		if f.inSnapshot || e.TS <= f.checkpoint || e.TS <= f.latest[e.Key] || !inOrder {
			f.Fatalf("%v is out of order, with the checkpoint at %d", e, f.checkpoint)
		}
		f.uncovered, f.latest[e.Key] = append(f.uncovered, e), e.TS
	case "checkpoint":
		covered := only(f.uncovered, func(c event) bool { return c.TS <= e.TS })
		f.uncovered = only(f.uncovered, func(c event) bool { return c.TS > e.TS })
		if e.TS < f.checkpoint || (e.TS == f.checkpoint) != f.inSnapshot || e.sum != sumOf(covered) ||
			!e.Time.Equal(e.TS.time()) || !f.keyOrder && len(f.uncovered) > 0 {
			f.Fatalf("checkpoint %d %v at %s follows %d, and %v arrived", e.TS, e.sum, e.Time, f.checkpoint, sumOf(covered))
		}
		f.checkpoint, f.inSnapshot = e.TS, false
	case "end", "error":
		if after := f.next(); after.Type != "" {
			f.Fatalf("%v follows the last line", after)
		}
	}
}

// upTo returns the rows and changes ahead of the first event that stop accepts.
func (f *stream) upTo(stop func(event) bool) (got []event, last event) {
	f.Helper()
	for {
		switch e := f.next(); {
		case stop(e):
			return got, e
		case e.Type == "row", e.Type == "change":
			got = append(got, e)
		case e.Type == "", e.Type == "end", e.Type == "error":
			f.Fatalf("the feed ended with %q %s, after %d rows and changes", e.Type, e.Code, len(got))
		}
	}
}

func (f *stream) await(kind string) event {
	f.Helper()
	_, e := f.upTo(func(e event) bool { return e.Type == kind })
	return e
}

// past returns the rows and changes up to a checkpoint at or above at.
func (f *stream) past(at ts) []event {
	f.Helper()
	got, _ := f.upTo(func(e event) bool { return e.Type == "checkpoint" && e.TS >= at })
	return got
}

// ends requires exactly these rows and changes, a last checkpoint at until, and an end.
func (f *stream) ends(until ts, want ...[]event) {
	f.Helper()
	got, _ := f.upTo(func(e event) bool { return e.Type == "end" })
	if f.keyOrder {
		slices.SortStableFunc(got, byCommit)
	}
	if f.same(got, want...); f.checkpoint != until || f.inSnapshot || len(f.uncovered) > 0 {
		f.Fatalf("the last checkpoint was %d, want %d", f.checkpoint, until)
	}
}

func (s site) same(got []event, want ...[]event) {
	s.Helper()
	if all := slices.Concat(want...); !slices.Equal(got, all) {
		s.Fatalf("got %d events %.2000s\nwant %d events %.2000s", len(got), fmt.Sprint(got), len(all), fmt.Sprint(all))
	}
}
