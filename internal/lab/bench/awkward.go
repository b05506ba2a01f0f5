package bench

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	flooders         = 200
	overtakeInterval = 50 * time.Millisecond
	hourMillis       = 3600 * 1000
	// There are so many old transactions for each commit a second: 100,000 at the reference load.
	oldPerRate = 5
	stockTTL   = 20 * time.Second // What TiKV's Go client gives a transaction that it keeps alive.
)

// The endless locks come last, because nothing removes them for an hour.
var awkwardClients = inTurn(after.seconds,
	flood("heartbeats", func(ctx context.Context, k rawKey, start timestamp.TS, serial int64) error {
		// Each asks for a longer life than the last, so that none can be answered as a repeat.
		_, err := k.Heartbeat(ctx, k.key, uint64(start), uint64(stockTTL.Milliseconds()+serial))
		return err
	}),
	// Each rolls back a new transaction that never locked the key, as the loser of a conflict does.
	flood("rollbacks", func(ctx context.Context, k rawKey, _ timestamp.TS, _ int64) error {
		another, err := k.oracle.Timestamp(ctx)
		if err == nil {
			_, err = k.Rollback(ctx, k.key, uint64(another))
		}
		return err
	}),
	flood("reads", func(ctx context.Context, k rawKey, start timestamp.TS, _ int64) error { return k.read(ctx, start) }),
	act{"overtaken", mainWindow, (*stage).overtakeCommit},
	act{"old-live", mainWindow, (*stage).keepManyAlive},
	act{"slow-client", mainWindow, (*stage).slowClient},
	act{"endless-ttl", mainWindow, (*stage).leaveEndlessLocks},
)

// A rawKey sends single requests about one key.
type rawKey struct {
	rawtxn.Sender
	key    string
	oracle *pdconn.Conn
	close  func()
}

func (s *Session) openKey(key []byte) rawKey {
	u := rawtxn.NewUnary(s.oracle, s.tls())
	return rawKey{u.Send, string(key), s.oracle, u.Close}
}

// lock reports whether the key is now locked.
func (k rawKey) lock(ctx context.Context, value, primary []byte, start, ttl, minCommit uint64) bool {
	refusal, err := k.Prewrite(ctx, &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Key: []byte(k.key), Value: value}},
		PrimaryLock: primary, StartVersion: start, LockTtl: ttl, MinCommitTs: minCommit, TxnSize: 1,
	})
	return err == nil && refusal == nil
}

// read reads past the key's lock, at a new timestamp.
func (k rawKey) read(ctx context.Context, lockStart timestamp.TS) error {
	now, err := k.oracle.Timestamp(ctx)
	if err != nil {
		return err
	}
	return k.ReadPast(ctx, k.key, uint64(lockStart), uint64(now))
}

// flood holds a transaction's locks through a window, while many clients send one
// kind of request for its primary as fast as they are answered.
func flood(name string, request func(ctx context.Context, k rawKey, start timestamp.TS, serial int64) error) act {
	return act{name, mainWindow, func(st *stage, ctx context.Context) error {
		end, _ := ctx.Deadline()
		return st.meddle(ctx, func(m *meddler) {
			writes, locked := m.anywhere(), make(chan timestamp.TS, 1)
			k := st.openKey(writes[0].Key)
			defer k.close()
			holder := &lean.Txn{Writes: writes, Hold: time.Until(end), TTL: stockTTL, Once: true, Locked: func(start timestamp.TS) { locked <- start }}
			m.start(holder, func(r lean.Result) { st.note(name+": holder committed", truth(r.Outcome == lean.Committed)) })
			var sent, answered atomic.Int64
			select {
			case start := <-locked:
				var wg sync.WaitGroup
				for range flooders {
					wg.Go(func() {
						for request(ctx, k, start, sent.Add(1)) == nil {
							answered.Add(1)
						}
					})
				}
				wg.Wait()
			case <-ctx.Done():
			}
			st.note(name+": answered/s", float64(answered.Load())/float64(st.cfg.Seconds))
		})
	}}
}

// overtakeCommit lets a reader get in between a client's taking a commit timestamp
// and its commit, again and again for a third of the window. Then the client, whose
// lock is to live for a day, falls silent. It commits when the window has ended.
func (st *stage) overtakeCommit(ctx context.Context) error {
	return st.meddle(ctx, func(m *meddler) {
		t := &lean.Txn{Writes: m.beside(randomKey(workload.Loads))}
		m.mu.Lock()
		m.trackLocked(t, func(r lean.Result) {
			st.note("overtaken: times", float64(r.Pushed))
			st.note("overtaken: committed", truth(r.Outcome == lean.Committed))
		})
		m.mu.Unlock()
		r, err := st.commitOvertaken(ctx, t.Writes[0])
		if err == nil { // Otherwise the outcome is unknown, and the report says so.
			t.Done(r)
		}
	})
}

func (st *stage) commitOvertaken(window context.Context, w lean.Write) (r lean.Result, _ error) {
	ctx, cancel := st.untilGivingUp(window)
	defer cancel()
	k := st.openKey(w.Key)
	defer k.close()
	silentFrom := time.Now().Add(seconds(st.cfg.Seconds) / 3)
	r.Outcome = lean.Conflicted
	start, err := st.oracle.Timestamp(ctx)
	if err != nil || !k.lock(ctx, w.Value, w.Key, uint64(start), hourMillis, uint64(start)+1) {
		return r, ctx.Err()
	}
	for ; ; r.Pushed++ {
		overtaking := r.Pushed == 0 || time.Now().Before(silentFrom)
		if !overtaking {
			<-window.Done()
		}
		commit, err := st.oracle.Timestamp(ctx)
		if err == nil && overtaking {
			err = k.read(ctx, start)
		}
		if err != nil {
			return r, err
		}
		refusal, err := k.Commit(ctx, k.key, uint64(start), uint64(commit))
		switch {
		case err != nil:
			return r, err
		case refusal == nil:
			r.Outcome, r.CommitTS = lean.Committed, commit
			return r, nil
		case refusal.GetCommitTsExpired() == nil:
			return r, nil
		}
		sleep.For(window, overtakeInterval)
	}
}

// keepManyAlive begins transactions through the first third of the window. Each holds
// its locks for two thirds, with the stock client's heartbeats, and then commits.
func (st *stage) keepManyAlive(ctx context.Context) error {
	third, total := seconds(st.cfg.Seconds)/3, oldPerRate*st.cfg.Rate
	var live, mostLive, committed int // Both callbacks run under the client's mutex.
	err := st.meddle(ctx, func(m *meddler) {
		began := time.Now()
		for i := 0; i == 0 || i < total && sleep.For(ctx, time.Until(began.Add(third*time.Duration(i)/time.Duration(total)))); i++ {
			locked := false
			m.start(&lean.Txn{
				Writes: m.beside(randomKey(workload.Loads), randomKey(workload.Tracks)), Hold: 2 * third, TTL: stockTTL,
				Locked: func(timestamp.TS) { locked, live, mostLive = true, live+1, max(mostLive, live+1) },
			}, func(r lean.Result) {
				if locked {
					live--
				}
				if r.Outcome == lean.Committed {
					committed++
				}
			})
		}
	})
	st.note("old-live: due", float64(total))
	st.note("old-live: most at once", float64(mostLive))
	st.note("old-live: committed", float64(committed))
	return err
}

// leaveEndlessLocks plays dead clients who ask for the longest time to live or for more: with and without a
// min_commit_ts, and with a primary that was written and one that never was.
func (st *stage) leaveEndlessLocks(ctx context.Context) error {
	lock := func(w lean.Write, primary []byte, start timestamp.TS, ttl, minCommit uint64) {
		k := st.openKey(w.Key)
		defer k.close()
		st.note("endless-ttl: locks asked for", 1)
		st.note("endless-ttl: granted", truth(k.lock(ctx, w.Value, primary, uint64(start), ttl, minCommit)))
	}
	var m meddler
	for _, ttl := range []uint64{hourMillis, math.MaxUint64} {
		for _, kind := range []struct{ pushable, primary bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
			start, err := st.oracle.Timestamp(ctx)
			if err != nil {
				return nil // The window is over, and the facts show how far this got.
			}
			var minCommit uint64
			if kind.pushable {
				minCommit = uint64(start) + 1
			}
			writes := m.beside(randomKey(workload.Bids), randomKey(workload.Tracks))
			if kind.primary {
				lock(writes[0], writes[0].Key, start, ttl, minCommit)
			}
			lock(writes[1], writes[0].Key, start, ttl, minCommit)
		}
	}
	return nil
}

func summarizeAwkward(_ *stage, s *summary) {
	s.table()
	var age result.Millis
	for _, w := range s.Windows[1:] {
		age = max(age, w.Age)
		s.facts(w.Name + ":")
	}
	s.facts("slow client:")
	s.line("Greatest checkpoint age %s ms.", age)
}
