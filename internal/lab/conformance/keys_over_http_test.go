package conformance

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestKeysOverHTTP(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"sequenced", "two-phase"} {
		t.Run(protocol, func(t *testing.T) {
			s := startSite(t, cluster.Config{Captures: 2, Args: map[cluster.Role][]string{cluster.Control: {"--commit", protocol}}})
			s.call(s.control, `POST /v1/ranges/split {"keys":["b"]}`).is(200)
			s.checkConditions()
			s.checkBadTransactions()
			s.checkRaces()
			s.checkIDs()
			s.checkIDsAtTheHorizon()
		})
	}
}

func committedAt(r reply) ts { return decode[struct{ TS ts }](r.is(200)).TS }

func (s site) expectRow(query, want string) {
	s.Helper()
	if got := strings.TrimSpace(string(s.call(s.capture, "GET /v1/kv?%s", query).is(200).body)); got != want {
		s.Fatalf("%s gives %.200s, want %.200s", query, got, want)
	}
}

func (s site) checkConditions() {
	s.call(s.capture, "GET /v1/kv?key=a").names(404, "no value")
	s.call(s.capture, `POST /v1/txn {"put":[{"key":"a","value":""},{"key":"c","value":"3"},{"key_base64":"/w==","value_base64":"/g=="}]}`).is(200)
	s.expectRow("key=a", `{"key":"a","value":""}`)
	s.expectRow("key_base64=%2Fw%3D%3D", `{"key_base64":"/w==","value_base64":"/g=="}`)
	for _, untrue := range []string{`"key":"a","absent":true`, `"key":"a","value":"1"`, `"key":"b","value":""`} {
		if r := s.call(s.capture, `POST /v1/txn {"if":[{%s}],"delete":[{"key":"c"}]}`, untrue).is(409); r.Error.Code != "condition_failed" {
			s.Fatalf("the code is %q", r.Error.Code)
		}
	}
	s.expectRow("key=c", `{"key":"c","value":"3"}`)
	largest := strings.Repeat("x", 4<<20)
	s.call(s.capture, `POST /v1/txn {"if":[{"key":"a","value":""},{"key":"b","absent":true}],"put":[{"key":"a","value":%q}],"delete":[{"key":"c"}]}`, largest).is(200)
	s.expectRow("key=a", `{"key":"a","value":"`+largest+`"}`)
	s.call(s.capture, "GET /v1/kv?key=b").is(404)
	s.call(s.capture, "GET /v1/kv?key=c").is(404)
}

func (s site) checkBadTransactions() {
	for body, word := range map[string]string{
		`"put":[{"key":"a"}]`:                                    "value",
		`"put":[{"key":"","value":"1"}]`:                         "keys must have",
		`"put":[{"key":"a","value":1}]`:                          "string",
		`"put":[{"key":"a","value":"1","ttl":1}]`:                "ttl",
		`"put":{"key":"a","value":"1"}`:                          "array",
		`"delete":["a"]`:                                         "objects",
		`"put":[{"key":"a","value":"1"}],"delete":[{"key":"a"}]`: "more than once",
		`"if":[{"key":"a"}],"delete":[{"key":"a"}]`:              "either",
		`"if":[{"key":"a","absent":true}]`:                       "at least one",
		`"id":"","delete":[{"key":"a"}]`:                         "id",
		`"delete":[{"key":"\ud800"}]`:                            "surrogate",
		`"delete":[{"key":"` + strings.Repeat("k", 4097) + `"}]`: "keys must have",
	} {
		s.call(s.capture, "POST /v1/txn {%s}", body).names(400, word)
	}
	s.call(s.capture, "GET /v1/kv").names(400, "key")
}

// race sends some transactions at once, to all capture nodes in turn.
func (s site) race(n int, body func(i int) string) []reply {
	replies := make([]reply, n)
	var callers sync.WaitGroup
	for i := range replies {
		callers.Go(func() { replies[i] = s.call(s.CaptureAddrs()[i%len(s.Captures)], "POST /v1/txn %s", body(i)) })
	}
	callers.Wait()
	return replies
}

// Under snapshot isolation alone, both of two transactions could commit that each write what the other has checked.
func (s site) checkRaces() {
	for round := range 10 {
		replies := s.race(2, func(i int) string {
			return fmt.Sprintf(`{"if":[{"key":"%c%d","absent":true}],"put":[{"key":"%c%[2]d","value":"mine"}]}`, "ax"[i], round, "xa"[i])
		})
		if replies[0].status+replies[1].status != 200+409 {
			s.Fatalf("the answers are %s and %s", replies[0].body, replies[1].body)
		}
	}
}

func (s site) checkIDs() {
	const (
		booking = `{"id":"booking","if":[{"key":"load","absent":true}],"put":[{"key":"load","value":"booked"}]}`
		late    = `{"id":"late","if":[{"key":"load","absent":true}],"put":[{"key":"load","value":"late"}]}`
	)
	before := s.now()
	copies := s.race(6, func(int) string { return booking })
	first := committedAt(copies[0])
	s.call(s.capture, "POST /v1/txn %s", late).is(409)
	s.call(s.capture, `POST /v1/txn {"delete":[{"key":"load"}]}`).is(200)

	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.must(s.Start())
	s.must(s.WaitReady(s.context()))
	s.call(s.capture, "POST /v1/txn %s", late).is(409)
	for _, r := range append(copies, s.race(2, func(int) string { return booking })...) {
		if got := committedAt(r); got != first {
			s.Fatalf("a repeat was told %d, and the first %d", got, first)
		}
	}
	if audit := decode[struct{ Count int }](s.call(s.control, "GET /v1/audit?from=%d&until=%d", before, s.now())); audit.Count != 2 {
		s.Fatalf("there were %d changes, want the put and the delete", audit.Count)
	}
}

// The horizon may pass an id's commit while a repeat is looking up its outcome.
func (s site) checkIDsAtTheHorizon() {
	var done atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer done.Store(true)
	for i := range 16 {
		callers.Go(func() {
			for !done.Load() {
				r := s.call(s.capture, `POST /v1/txn {"id":"untrue-%d","if":[{"key":"none","value":"1"}],"delete":[{"key":"a"}]}`, i)
				if r.status != 409 && r.status != 503 {
					s.Errorf("a transaction whose condition never held got %d %s", r.status, r.body)
					return
				}
			}
		})
	}
	for range 5 {
		now := s.now()
		s.call(s.control, "GET /v1/audit?from=%d&until=%d", now-1, now).is(200) // It waits until now is resolved.
		s.call(s.control, `POST /v1/gc {"horizon":"%d","force":true}`, now).is(200)
	}
}
