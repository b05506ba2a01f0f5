package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// patience is for how long an application tries a transaction again.
	patience = 10 * time.Second
	// eagerPause is all that an eager client waits after a refusal.
	eagerPause = 2 * ms
)

// A retrier is a transaction as client-go and an application that retries would run it. It sends its prewrites
// all at once, and rolls back every key if one fails. Tens of thousands run at a time, so it is no actor.
type retrier struct {
	*loadRun
	load
	keys          [][]byte // The first is the primary.
	due, deadline time.Duration
	tries         int
}

// backOff doubles first so many times, up to limit, and draws from the upper half of that.
func (w *world) backOff(first, limit time.Duration, times int) time.Duration {
	d := min(first<<min(times, 16), limit)
	return d/2 + w.upTo(d/2)
}

func (t *retrier) timestamp(then func(uint64)) {
	t.after(t.latency(), func() {
		ts := t.control.clientTimestamp()
		t.after(t.latency(), func() { then(uint64(ts)) })
	})
}

// send tries until the command has a reply. That is nil if a prewrite's deadline has come first.
func (t *retrier) send(command txn.Command, failures int, then func(reply any)) {
	state := t.control.locate(command.Keys[0])
	command.Writer = txn.Writer(1<<63 + uint64(t.due)) // It keeps to its connection.
	done := func(reply any, err error) {
		if err == nil {
			t.after(t.latency(), func() { then(reply) })
			return
		}
		pause := t.backOff(2*ms, 500*ms, failures)
		if errors.Is(err, replica.ErrOverloaded) {
			t.thisSecond().refused++
			if pause = eagerPause; !t.eager {
				pause = t.backOff(2*time.Second, 10*time.Second, failures)
			}
		}
		if command.Kind == txn.Locks && t.now+pause > t.deadline {
			t.after(max(t.deadline-t.now, 0), func() { then(nil) })
			return
		}
		t.after(t.latency()+pause, func() { t.send(command, failures+1, then) })
	}
	t.after(t.latency(), func() {
		p := t.running(state.Leader)
		p.do(func() { p.submit(&replica.Request{Range: state.Range.Id, Command: command, Done: done}) })
	})
}

func (t *retrier) begin() {
	record := history.Txn{Interval: history.Interval{Call: t.now}, Kind: "plain", Outcome: history.Aborted}
	t.timestamp(func(start uint64) {
		record.StartTS = history.TS(start)
		if timestamp.TS(start).Shed() {
			t.thisSecond().shed++
		}
		value, waiting, failed, overloaded := fmt.Append(nil, start), len(t.keys), false, false
		locked := false
		for _, key := range t.keys {
			record.Writes = append(record.Writes, history.Write{Key: history.Key(key), Value: history.ValueOf(value)})
			req := &kvrpcpb.PrewriteRequest{
				Mutations: []*kvrpcpb.Mutation{{Key: key, Value: value}}, PrimaryLock: t.keys[0], StartVersion: start, MinCommitTs: start + 1, LockTtl: 3000,
			}
			t.send(txn.Prewrite(req), 0, func(answer any) {
				reply, _ := answer.(*kvrpcpb.PrewriteResponse)
				failed = failed || reply == nil || len(reply.Errors) > 0
				overloaded = overloaded || refused(reply, nil)
				locked = locked || reply != nil && len(reply.Errors) == 0
				waiting--
				if waiting == 0 && overloaded && locked {
					t.thisSecond().torn++
				}
				switch {
				case waiting > 0:
				case failed:
					t.retry(start, overloaded)
				default:
					t.commit(record)
				}
			})
		}
	})
}

// retry does not wait for its rollbacks, since client-go sends them in the background.
func (t *retrier) retry(start uint64, overloaded bool) {
	for _, key := range t.keys {
		t.send(txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{key}}), 0, func(reply any) {
			if refused(reply, nil) {
				t.thisSecond().refused++
			}
		})
	}
	pause := t.backOff(2*ms, 500*ms, t.tries)
	if overloaded && t.eager {
		pause = eagerPause
	}
	if t.tries++; t.now+pause > t.deadline {
		t.clients--
		return
	}
	t.after(pause, t.begin)
}

// commit records only the tries that get this far. The checker rejects a change from any other.
func (t *retrier) commit(record history.Txn) {
	t.timestamp(func(ts uint64) {
		commit := func(key []byte) txn.Command {
			return txn.Commit(&kvrpcpb.CommitRequest{StartVersion: uint64(record.StartTS), CommitVersion: ts, Keys: [][]byte{key}})
		}
		t.send(commit(t.keys[0]), 0, func(answer any) {
			refusal := answer.(*kvrpcpb.CommitResponse).Error
			if refusal.GetCommitTsExpired() != nil {
				t.commit(record)
				return
			}
			if refusal != nil {
				t.retry(uint64(record.StartTS), false)
				return
			}
			record.CommitTS, record.Outcome, record.Return = history.TS(ts), history.Committed, t.now
			t.history.Txns, t.locked = append(t.history.Txns, record), append(t.locked, t.keys)
			if !t.hot {
				t.thisSecond().latencies = append(t.thisSecond().latencies, t.now-t.due)
			}
			for _, key := range t.keys[1:] {
				t.send(commit(key), 0, func(any) {})
			}
			t.clients--
		})
	})
}
