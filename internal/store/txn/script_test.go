package txn

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A leader is one range with no Raft: effects are applied at once.
type leader struct {
	Range
	t *testing.T
}

func newLeader(t *testing.T) *leader {
	return &leader{Range{Table: &Table{}, Applier: &Applier{Engine: engine.NewMemory()}, InFlight: timestamp.Max, Writer: 1}, t}
}

func (l *leader) check(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// eval evaluates c, after any lookups that it asks for.
func (l *leader) eval(c Command) Outcome {
	out := c.Eval(&l.Range)
	for ; out.Lookup != nil; out = c.Eval(&l.Range) {
		l.check(out.Lookup.Run(l.Applier.Engine, l.Horizon))
		out.Lookup.Finish()
	}
	if l.Past != nil {
		l.Past.Close()
		l.Past = nil
	}
	return out
}

// run returns the last outcome, with its reply filled in, and the changes made.
func (l *leader) run(c Command) (out Outcome, changes []change.Change) {
	for out.Again = true; out.Again; {
		if out = l.eval(c); out.Effects != nil {
			var e Effects
			l.check(e.Decode(out.Effects.Append(nil)))
			l.Applier.Apply(l.Table, &e, l.Now, func(c change.Change) { changes = append(changes, c) })
			if e.Locks() {
				l.Table.Credit(&e, l.Writer)
			}
			l.Applier.Engine.Commit()
		}
	}
	if out.Read != nil {
		out.Reply, out.Err = out.Read(l.Applier.Engine, AnyRoom)
	}
	return out, changes
}

// saved returns the table that a restart would find after a save.
func (l *leader) saved() *Table {
	e := l.Applier.Engine
	l.Table.Save(e)
	e.Commit()
	loaded := &Table{LastWrite: l.Table.LastWrite, LastLoaded: l.Table.LastWrite}
	l.check(Load(e, func([]byte) *Table { return loaded }))
	loaded.Arrived(l.Now)
	return loaded
}

func (l *leader) restart() { l.Table, l.Applier = l.saved(), &Applier{Engine: l.Applier.Engine} }

func (l *leader) collect(horizon timestamp.TS) {
	l.Horizon = horizon
	sweep, err := mvcc.FindGarbage(l.Applier.Engine, span.Span{}, 0, horizon, 1<<20)
	l.check(err)
	markers, err := mvcc.FindOldMarkers(l.Applier.Engine, span.Span{}, horizon, 1<<20)
	l.check(err)
	for _, key := range append(sweep.Garbage, markers.Garbage...) {
		l.Applier.Engine.Delete(key)
	}
	l.Applier.Engine.Commit()
}

// TestScripts runs testdata/*.txt; -rewrite updates what they expect. A timestamp
// is written in milliseconds, and "20+1" is the one after 20. A reply that a
// deposed leader could also give is marked "certain".
func TestScripts(t *testing.T) {
	for _, name := range []string{"ceiling", "commit", "contention", "late", "liars", "push", "read", "timeline"} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			datadriven.RunTest(t, "testdata/"+name+".txt", func(_ *testing.T, d *datadriven.TestData) string { return l.line(args{d}) })
		})
	}
}

type args struct{ *datadriven.TestData }

func (a args) keys(name string) (keys [][]byte) {
	arg, _ := a.Arg(name)
	for _, key := range arg.Vals {
		keys = append(keys, []byte(key))
	}
	return keys
}

func (a args) key(name string) []byte { return append(a.keys(name), nil)[0] }

func (a args) number(name string) uint64 { return a.ts(name) >> timestamp.LogicalBits }

func (a args) ts(name string) uint64 {
	if string(a.key(name)) == "latest" {
		return uint64(timestamp.Max)
	}
	millis, logical, _ := strings.Cut(string(a.key(name)), "+")
	m, _ := strconv.ParseUint(millis, 10, 64) // What is absent is 0.
	l, _ := strconv.ParseUint(logical, 10, 64)
	return m<<timestamp.LogicalBits + l
}

func (a args) all(name string) (stamps []uint64) {
	if a.HasArg(name) {
		stamps = append(stamps, a.ts(name))
	}
	return stamps
}

func show[T ~uint64](ts T) string {
	return strings.TrimSuffix(fmt.Sprintf("%d+%d", ts>>timestamp.LogicalBits, ts%(1<<timestamp.LogicalBits)), "+0")
}

func (a args) prewrite() Command {
	req := &kvrpcpb.PrewriteRequest{StartVersion: a.ts("txn"), PrimaryLock: a.key("primary"), LockTtl: 3000}
	if a.HasArg("java-client") {
		req.MinCommitTs = req.StartVersion
	} else if !a.HasArg("old-client") {
		req.MinCommitTs = req.StartVersion + 1
	}
	for _, op := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert, kvrpcpb.Op_CheckNotExists} {
		for _, key := range a.keys(strings.ToLower(op.String())) {
			value := fmt.Appendf(nil, "%s%d", key, a.number("txn"))
			if a.HasArg("empty") {
				value = nil
			}
			req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Op: op, Key: key, Value: value})
		}
	}
	if req.PrimaryLock == nil {
		req.PrimaryLock = req.Mutations[0].Key
	}
	return Prewrite(req)
}

func (l *leader) line(a args) string {
	start, primary := a.ts("txn"), a.key("primary")
	known := &kvrpcpb.Context{ResolvedLocks: a.all("pushed"), CommittedLocks: a.all("committed")}
	var c Command
	switch a.Cmd {
	case "at": // The oracle's time and the store's clock both.
		l.Fence, l.Now = timestamp.TS(a.ts("time")), time.Duration(a.number("time"))*time.Millisecond
		l.Resolved = max(l.Resolved, timestamp.TS(a.ts("resolved")))
		if !a.HasArg("unconfirmed") {
			l.Confirmed = l.Fence
		}
		return ""
	case "collect":
		l.collect(timestamp.TS(a.ts("horizon")))
		return ""
	case "restart":
		l.restart()
		l.Table.Inherit(l.Fence)
		return ""
	case "ceiling":
		l.Ceiling = timestamp.TS(a.ts("at"))
		return ""
	case "demote":
		l.First = Never
		return ""
	case "timeline":
		l.First = timestamp.TS(a.ts("first"))
		return ""
	case "prewrite":
		c = a.prewrite()
	case "commit":
		c = Commit(&kvrpcpb.CommitRequest{StartVersion: start, CommitVersion: a.ts("at"), Keys: a.keys("keys")})
	case "rollback":
		c = Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: a.keys("keys")})
	case "resolve":
		c = Resolve(&kvrpcpb.ResolveLockRequest{StartVersion: start, CommitVersion: a.ts("at"), Keys: a.keys("keys")})
		if wait := c.Eval(&l.Range).Wait; wait != nil && wait.Push != nil { // As the pusher does.
			wait.Push.Learn(l.push(Push{ID: wait.Push.ID}))
		}
	case "check":
		c = CheckStatus(&kvrpcpb.CheckTxnStatusRequest{LockTs: start, PrimaryKey: primary, CallerStartTs: a.ts("reader"), CurrentTs: uint64(l.Fence), RollbackIfNotExist: a.HasArg("abandoned")})
	case "heartbeat":
		c = Heartbeat(&kvrpcpb.TxnHeartBeatRequest{StartVersion: start, PrimaryLock: primary, AdviseLockTtl: a.number("ttl")})
	case "push":
		return describeStatus(l.push(Push{ID: ID{Start: timestamp.TS(start), Primary: string(primary)}, Abandoned: a.HasArg("abandoned")}))
	case "finish": // As the pusher does.
		h := l.Table.firstWith(timestamp.TS(start))
		h.Learn(l.push(Push{ID: h.ID}))
		c = Finish(h)
	case "get":
		c = BatchGet(&kvrpcpb.BatchGetRequest{Context: known, Keys: a.keys("keys"), Version: a.ts("at")})
	case "scan":
		c = Scan(&kvrpcpb.ScanRequest{Context: known, StartKey: a.key("from"), EndKey: a.key("to"), Version: a.ts("at"), Limit: uint32(a.number("limit")), Reverse: a.HasArg("reverse")})
	case "locks":
		c = ScanLocks(&kvrpcpb.ScanLockRequest{MaxVersion: uint64(timestamp.Max)})
	default:
		a.Fatalf(l.t, "unknown command")
	}
	l.Impatient = a.HasArg("impatient")
	out, changes := l.run(c)
	if w := out.Wait; w != nil && w.Push != nil && c.Kind == Reads {
		w.Push.Learn(l.push(Push{ID: w.Push.ID}))
		out, changes = l.run(c)
	}
	if w := out.Wait; w != nil && w.Fence {
		return "waits for a fence"
	} else if w != nil {
		return fmt.Sprintf("waits up to %s for %s on %s", w.AtMost, show(w.Owner), w.Key)
	}
	if out.Err != nil {
		return "unknown: " + out.Err.Error()
	}
	lines := describe(out.Reply)
	if out.Certain {
		lines[0] += " (certain)"
	}
	for _, c := range changes {
		if lines = append(lines, fmt.Sprintf("feed: %s=%q at %s", c.Key, c.Value, show(c.TS))); c.Delete {
			lines[len(lines)-1] = fmt.Sprintf("feed: delete %s at %s", c.Key, show(c.TS))
		}
	}
	return strings.Join(lines, "\n")
}

// push returns the status once any rollback that the push calls for has been made.
func (l *leader) push(p Push) Status {
	if l.Push(p).Abandoned {
		l.run(Expire(p))
	}
	pushed := l.Push(p)
	if pushed.Read == nil {
		return pushed.Status
	}
	l.check(ReadPushes([]PushRead{{&p, pushed.Read, &pushed.Status}}, l.Applier.Engine, l.Horizon, func() bool { return false }))
	return pushed.Status
}

func describeStatus(s Status) string {
	switch {
	case !s.Decided:
		return "min-commit=" + show(s.MinCommit)
	case s.Commit != 0:
		return "committed at " + show(s.Commit)
	case s.MinCommit == timestamp.Max:
		return "rolled back"
	}
	return "rolled back, with no bound"
}

func describe(reply any) (lines []string) {
	if r, ok := reply.(interface{ GetError() *kvrpcpb.KeyError }); ok && r.GetError() != nil {
		return []string{refusal(r.GetError())}
	}
	switch r := reply.(type) {
	case *kvrpcpb.CheckTxnStatusResponse:
		return []string{fmt.Sprintf("%s ttl=%d commit=%s", r.Action, r.LockTtl, show(r.CommitVersion))}
	case *kvrpcpb.PrewriteResponse:
		for _, e := range r.Errors {
			lines = append(lines, refusal(e))
		}
	case *kvrpcpb.ScanLockResponse:
		for _, l := range r.Locks {
			lines = append(lines, fmt.Sprintf("%s: txn=%s min-commit=%s ttl=%d", l.Key, show(l.LockVersion), show(l.MinCommitTs), l.LockTtl))
		}
	case interface{ GetPairs() []*kvrpcpb.KvPair }:
		for _, p := range r.GetPairs() {
			if lines = append(lines, fmt.Sprintf("%s=%q", p.Key, p.Value)); p.Error != nil {
				lines[len(lines)-1] = refusal(p.Error)
			}
		}
	}
	if lines == nil {
		return []string{"ok"}
	}
	return lines
}

func refusal(e *kvrpcpb.KeyError) string {
	switch {
	case e.Locked != nil:
		return fmt.Sprintf("%s is locked by %s", e.Locked.Key, show(e.Locked.LockVersion))
	case e.Conflict != nil:
		return fmt.Sprintf("conflict on %s at %s: %s", e.Conflict.Key, show(e.Conflict.ConflictCommitTs), e.Conflict.Reason)
	case e.CommitTsExpired != nil:
		return "CommitTsExpired until " + show(e.CommitTsExpired.MinCommitTs)
	case e.AlreadyExist != nil:
		return fmt.Sprintf("%s exists", e.AlreadyExist.Key)
	case e.TxnNotFound != nil:
		return "not found"
	case e.PrimaryMismatch != nil:
		return "not a primary"
	}
	return "refused: " + regexp.MustCompile(`\d+`).ReplaceAllStringFunc(e.Abort+e.Retryable, func(digits string) string {
		ts, _ := timestamp.Parse(digits)
		return show(ts)
	})
}
