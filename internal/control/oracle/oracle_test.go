package oracle

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// runQuorum runs one control node's etcd until the test ends.
func runQuorum(t *testing.T, cfg quorum.Config) *quorum.Quorum {
	cfg.Dir, cfg.Log, cfg.Clock = t.TempDir(), slog.New(slog.DiscardHandler), time.Now
	cfg.Stuck = func() error { return nil }
	if cfg.WatchDisk == nil {
		cfg.WatchDisk = func() func() { return func() {} }
	}
	q, err := quorum.Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := q.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	return q
}

// startQuorum returns a lone control node's etcd, once it serves.
func startQuorum(t *testing.T) *quorum.Quorum {
	q := runQuorum(t, quorum.Config{Address: "127.0.0.1:1"})
	for deadline := time.Now().Add(time.Minute); q.Err() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(q.Err())
		}
	}
	return q
}

// oneRound is a holder that asks once, and hangs up.
type oneRound struct {
	pb.ControlPeer_ConfirmServer
	request *pb.ConfirmRequest
	reply   *pb.ConfirmResponse
}

func (r *oneRound) Recv() (*pb.ConfirmRequest, error) {
	if r.reply != nil {
		return nil, io.EOF
	}
	return r.request, nil
}

func (r *oneRound) Send(reply *pb.ConfirmResponse) error {
	r.reply = reply
	return nil
}

// The node that confirmed the successor has restarted, and the first to ask it is the old
// oracle, waking from a pause. The two are a majority, so only etcd's record can stop them.
func TestARestartedNodeDoesNotConfirmAnEpochThatHasASuccessorOnRecord(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	q := startQuorum(t)
	restarted := New(Config{Quorum: q})
	err := restarted.record.Update(ctx, func(r *pb.OracleRecord) error {
		r.Epoch = 2
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	deposed := &oneRound{request: &pb.ConfirmRequest{ClusterId: q.ClusterID(), Epoch: 1, Round: 1}}
	err = restarted.Confirm(deposed)
	if deposed.reply.GetEpoch() != 2 {
		t.Errorf("the holder of epoch 1 was told %v (%v)", deposed.reply, err)
	}
}

// Two nodes come back after five hours, and one of them leads etcd. Only the third has seen the time pass.
func TestANodeThatHasStayedUpVouchesForAsMuchTimeAsItHasSeenPass(t *testing.T) {
	const outage, used = 5 * time.Hour, 50 * time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := Config{Quorum: startQuorum(t), Address: "127.0.0.1:1"}
	leader, last := New(cfg), timestamp.At(time.Now().Add(-outage))
	err := leader.record.Update(ctx, func(r *pb.OracleRecord) error {
		r.Epoch, r.Holder, r.Mark, r.Ceiling = 1, "127.0.0.1:2", uint64(last.Add(window)), uint64(last.Add(MaxStep))
		r.UnprovenMillis = used.Milliseconds()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, seen := range []time.Duration{outage - time.Minute, outage} {
		third := New(cfg)
		third.epoch, third.reckoning = 1, reckoning{ceiling: last.Add(MaxStep), at: -seen}
		if err := errors.Join(leader.Vouch(ctx), third.Vouch(ctx)); err != nil {
			t.Fatal(err)
		}
		if _, err := leader.claim(ctx, 1); (err == nil) != (seen == outage) {
			t.Errorf("after a node has seen %s pass, the claim ends with %v", seen, err)
		}
	}
	// It cannot vouch for what the clocks gained in earlier outages.
	r := leader.record.Local()
	if now := time.Duration(r.UnprovenMillis) * time.Millisecond; (now - used).Abs() > time.Minute {
		t.Errorf("%s of the hour for outages were used, and now %s are", used, now)
	}
	var leapt time.Duration
	for _, leap := range r.Leaps {
		leapt += time.Duration(leap.Millis) * time.Millisecond
	}
	if (leapt - outage).Abs() > time.Minute {
		t.Errorf("leaps of %s are recorded", leapt)
	}
}

func TestStoresThatReportALongDelayMakeTheOracleShed(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)})
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { o.Run(ctx, func(context.Context) {}) })

	// sheds asks for about a second, and reports whether any batch ended among those that are shed.
	sheds := func(delay time.Duration) bool {
		for range 200 {
			o.ReportDelay(1, delay)
			last, err := o.Next(ctx, 1000)
			if err != nil {
				t.Fatal(err)
			}
			if last.Shed() {
				return true
			}
			time.Sleep(5 * time.Millisecond)
		}
		return false
	}
	if sheds(0) {
		t.Error("it shed though no work waited")
	}
	if !sheds(time.Minute) {
		t.Error("it shed nothing though work waited for a minute")
	}
}

func TestTheLargestBatchesNeitherRunTheClockAheadNorKeepOthersWaiting(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)})
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { o.Run(ctx, func(context.Context) {}) })

	const greedy, rounds = 1000, 20
	var largest atomic.Int64
	for range greedy {
		wg.Go(func() {
			for ctx.Err() == nil {
				if _, err := o.Next(ctx, MaxCount); err == nil {
					largest.Add(1)
				}
			}
		})
	}
	for largest.Load() < greedy && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	var overtakers []int64
	for i := range 2 * rounds {
		before := largest.Load()
		ts, err := o.Next(ctx, []uint32{1, 10_000}[i%2])
		if err != nil {
			t.Fatal(err)
		}
		overtakers = append(overtakers, largest.Load()-before)
		// The oracle's clock was read before ours, so a busy machine only shortens this.
		if lead := time.Until(ts.Time()); lead > 10*maxBatchLead {
			t.Fatalf("timestamps are %s ahead of the clock", lead)
		}
	}
	// In one queue with them, each request would have waited for all the greedy ones.
	if slices.Sort(overtakers); overtakers[len(overtakers)*3/4] > greedy/2 {
		t.Errorf("the smaller requests waited for this many of the largest: %v", overtakers)
	}
}

func TestAStoresRequestDoesNotQueueBehindClients(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	o := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)})
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { o.Run(ctx, func(context.Context) {}) })
	if _, err := o.Next(ctx, 1); err != nil {
		t.Fatal(err)
	}
	clients := &o.term.Load().turnstile
	clients.Lock() // As good as an endless queue.
	defer clients.Unlock()
	answered := make(chan error, 1)
	wg.Go(func() {
		_, err := o.NextForNode(ctx, 1)
		answered <- err
	})
	select {
	case err := <-answered:
		if err != nil {
			t.Error(err)
		}
	case <-ctx.Done():
		t.Error("the store is still waiting")
	}
}

// No consumer can read or acknowledge meanwhile, so no hold may lapse.
func TestTheWaitForATimestampAgesNoHistory(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1"})
	if _, err := o.claim(ctx, 0); err != nil {
		t.Fatal(err)
	}
	_, held := o.Bounds()
	for _, lead := range []time.Duration{30 * time.Hour, 50 * time.Hour, 40 * time.Hour} {
		if err := o.Await(ctx, held.Add(lead)); err != nil {
			t.Fatal(err)
		}
	}
	if lasts := (horizon.Policy{MaxHold: time.Hour, Leaps: o.Leaps()}).Expires(held).Sub(held); lasts != 51*time.Hour {
		t.Errorf("a hold of an hour lasts %s, of which the oracle waits for 50 hours", lasts)
	}
}

// The awaited timestamp and a request's count once wrapped round when they were added, which ended the wait.
func TestTheWaitForOneOfTheLargestTimestampsDoesNotEnd(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	o := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)})
	if err := o.Await(ctx, timestamp.Max-1); err != nil {
		t.Fatal(err)
	}
	wg.Go(func() { o.Run(ctx, func(context.Context) {}) })
	for _, count := range []uint32{1, 2, smallCount} {
		ts, err := o.NextHere(ctx, count)
		for errors.Is(err, errDeposed) && sleep.For(ctx, watchInterval) {
			ts, err = o.NextHere(ctx, count)
		}
		if err == nil || err.Error() != behindError(timestamp.Max-1).Error() {
			t.Errorf("a request for %d timestamps got %s, %v", count, ts, err)
		}
	}
}
