package conformance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
	"github.com/rangefeed/rangefeed/internal/lab/stall"
)

// patience is how long a test waits for what must happen, on a slow machine.
const patience = 90 * time.Second

// A ts is a timestamp, which in JSON must be a decimal string.
type ts uint64

func (t ts) MarshalText() ([]byte, error) { return fmt.Append(nil, uint64(t)), nil }

func (t *ts) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*t = ts(n)
	return err
}

func (t ts) time() time.Time { return time.UnixMilli(int64(t >> 18)).UTC() }

// A site is a running cluster, as one test sees it.
type site struct {
	*testing.T
	*cluster.Cluster
	db               *txnkv.Client
	control, capture string
}

func startSite(t *testing.T, cfg cluster.Config) site {
	t.Parallel()
	c := clustertest.Start(t, cfg)
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return site{t, c, db, c.ControlAddrs()[0], c.CaptureAddrs()[0]}
}

func (s site) run(name string, test func(site)) {
	s.Run(name, func(t *testing.T) {
		s.T = t
		test(s)
	})
}

func (s site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s site) context() context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	s.Cleanup(cancel)
	return ctx
}

func (s site) eventually(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

// deleted, as a value, deletes its key.
const deleted = "(deleted)"

// commit writes pairs of keys and values in one transaction, and returns its changes.
func (s site) commit(pairs ...string) (changes []event) {
	s.Helper()
	committed, err := kvtest.Commit(s.context(), s.db, func(txn *txnkv.KVTxn) error {
		for pair := range slices.Chunk(pairs, 2) {
			if pair[1] == deleted {
				s.must(txn.Delete([]byte(pair[0])))
			} else {
				s.must(txn.Set([]byte(pair[0]), []byte(pair[1])))
			}
		}
		return nil
	})
	s.must(err)
	for pair := range slices.Chunk(pairs, 2) {
		changes = append(changes, change(ts(committed), pair[0], pair[1]))
	}
	slices.SortFunc(changes, byCommit)
	return changes
}

func (s site) now() ts {
	s.Helper()
	now, err := s.db.GetTimestamp(s.context())
	s.must(err)
	return ts(now)
}

func (s site) request(address, call, body string) *http.Response {
	s.Helper()
	method, path, _ := strings.Cut(call, " ")
	req, err := http.NewRequestWithContext(s.context(), method, "http://"+address+path, strings.NewReader(body))
	s.must(err)
	resp, err := http.DefaultClient.Do(req)
	s.must(err)
	s.Cleanup(func() { resp.Body.Close() })
	return resp
}

type reply struct {
	site   site
	call   string
	status int
	body   []byte
	Error  struct {
		Code, Message string
		Horizon       ts
	}
}

// call makes a request such as `POST /v1/gc {"horizon":"1"}`.
func (s site) call(address, format string, args ...any) reply {
	s.Helper()
	r := reply{site: s, call: fmt.Sprintf(format, args...)}
	parts := append(strings.SplitN(r.call, " ", 3), "")
	resp := s.request(address, parts[0]+" "+parts[1], parts[2])
	if resp.Header.Get("Content-Type") != "application/json" {
		s.Fatalf("%.200s: %s, of type %q", r.call, resp.Status, resp.Header.Get("Content-Type"))
	}
	var err error
	r.status = resp.StatusCode
	r.body, err = io.ReadAll(resp.Body)
	s.must(errors.Join(err, json.Unmarshal(r.body, &r)))
	s.checkDocumented(resp, parts[2], r.body)
	return r
}

// is requires a status, and returns the reply.
func (r reply) is(status int) reply {
	r.site.Helper()
	if r.status != status {
		r.site.Fatalf("%.200s: got %d %s, want %d", r.call, r.status, r.body, status)
	}
	return r
}

// names requires a refusal whose message has a word.
func (r reply) names(status int, word string) {
	r.site.Helper()
	if r.status != status || r.Error.Code == "" || !strings.Contains(r.Error.Message, word) {
		r.site.Errorf("%.200s: got %d %s, want %d about %q", r.call, r.status, r.body, status, word)
	}
}

func decode[T any](r reply) (v T) {
	r.site.Helper()
	r.site.must(json.Unmarshal(r.is(http.StatusOK).body, &v))
	return v
}

type heldBy struct {
	Range, Store int
	Cause        string
}

type status struct {
	Ready              bool
	Now, Horizon       ts
	Oracle             string
	Ranges, Leaderless int
	UnderReplicated    int `json:"under_replicated"`
	Stores             []struct {
		ID, Replicas, Leaders int
		Address, Rack, State  string
		Up                    bool
	}
	Captures []struct {
		Address    string
		Up         bool
		Checkpoint ts
		HeldBy     *heldBy `json:"held_by"`
	}
}

// status waits out an election among the control nodes, which any stall of the machine can cause, but no longer absence of an oracle.
func (s site) status() status {
	s.Helper()
	const failover = 5 * time.Second
	var r reply
	watch := stall.Start(s.T)
	s.eventually("control has a quorum and an oracle", func() bool {
		r = s.call(s.control, "GET /v1/status")
		electing := strings.Contains(r.Error.Message, "quorum of control nodes") || strings.Contains(r.Error.Message, "there is no oracle")
		return r.status != http.StatusServiceUnavailable || !electing || watch.Elapsed() > failover
	})
	return decode[status](r)
}

// command prepares a verb, which finds the cluster through the environment.
func (s site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.context(), clustertest.Binary(s.T), args...)
	cmd.Env = append(os.Environ(), "RANGEFEED_CONTROL="+strings.Join(s.ControlAddrs(), ","), "RANGEFEED_CAPTURE="+s.capture)
	return cmd
}

// rangefeed runs a verb, requires an exit code, and returns stdout.
func (s site) rangefeed(code int, args ...string) []byte {
	s.Helper()
	var stdout, stderr bytes.Buffer
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code || code != 0 && stderr.Len() == 0 {
		s.Errorf("rangefeed %q: %v, want exit code %d\n%.500s%s", args, err, code, &stdout, &stderr)
	}
	return stdout.Bytes()
}
