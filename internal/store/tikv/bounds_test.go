package tikv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const valueBytes = 256 << 10

var (
	getLarge = &kvrpcpb.GetRequest{Key: []byte("large0"), Version: 9}
	getSmall = &kvrpcpb.GetRequest{Key: k, Version: 9}
)

// smallStore has room for 8 large values on a connection and 28 in all, and never
// cuts anyone off for stalling. It holds "k", and 12 large values.
func smallStore(t *testing.T) *store {
	s := newStore()
	s.limits.Of[replies] = Limit{8 * valueBytes, 32 * valueBytes}
	s.limits.Of[views], s.limits.Readers = Limit{32, 64}, Limit{2, 4}
	s.limits.Stall, s.limits.PressedStall = time.Hour, time.Hour
	write := func(key, value []byte) {
		put := putOf(key, value)
		put.PrimaryLock = key
		for _, c := range []call{prewrite(put), commit(&kvrpcpb.CommitRequest{Keys: [][]byte{key}, StartVersion: 5, CommitVersion: 8})} {
			out, _ := s.evaluate(c.command)
			check(t, out.Err)
		}
	}
	write(k, k)
	for i := range 12 {
		write(fmt.Append(nil, "large", i), make([]byte, valueBytes))
	}
	return s
}

func times(n int, req any) *tikvpb.BatchCommandsRequest {
	return batchOf(slices.Repeat([]*request{wrap(req)}, n)...)
}

// send opens a stream and sends a batch on it.
func send(t *testing.T, c tikvpb.TikvClient, batch *tikvpb.BatchCommandsRequest) tikvpb.Tikv_BatchCommandsClient {
	stream, err := c.BatchCommands(t.Context())
	check(t, err)
	check(t, stream.Send(batch))
	return stream
}

func (s *store) refused(why reason) int {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.server.ledgerOf(s).counters[why])
	families, _ := registry.Gather() // One counter cannot be inconsistent.
	return int(families[0].Metric[0].Counter.GetValue())
}

func (s *store) waiting() (reads int) {
	l := s.server.ledgerOf(s)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.accounts {
		reads += len(a.waiting)
	}
	return reads
}

func TestAClientThatReadsGetsFarMoreThanItsRoom(t *testing.T) {
	s := smallStore(t)
	var requests []*request
	for i := range 600 {
		requests = append(requests, wrap([]any{getLarge, getSmall, getLarge, &kvrpcpb.GetRequest{Key: []byte("none"), Version: 9}}[i%4]))
	}
	// Each of these is larger than a connection's room.
	requests = append(requests, times(4, &kvrpcpb.ScanRequest{StartKey: []byte("l"), Limit: 99, Version: 9}).Requests...)
	replies, err := s.batch(t, batchOf(requests...))
	check(t, err)
	for i := range uint64(600) {
		if r := replies[i].GetGet(); r == nil || r.RegionError != nil || len(r.Value) != []int{valueBytes, 1, valueBytes, 0}[i%4] {
			t.Fatalf("request %d got %.200v", i, replies[i])
		}
	}
	for i := range uint64(4) {
		if r := replies[600+i]; r.Size() < 12*valueBytes {
			t.Fatalf("a scan got %.200v", r)
		}
	}

	var calls errgroup.Group
	c := s.client(t)
	for range 200 {
		calls.Go(func() error {
			r, err := c.KvGet(t.Context(), getLarge)
			if len(r.GetValue()) != valueBytes {
				return fmt.Errorf("got %.200v, %w", r, err)
			}
			return nil
		})
	}
	check(t, calls.Wait())
	s.awaitNothingHeld(t)
}

func TestClientsThatNeverReadHoldLittleAndLeaveRoomForSmallCalls(t *testing.T) {
	const connections, streamsEach, gets = 12, 2, 500
	s := smallStore(t)
	for range connections {
		c := s.client(t)
		for range streamsEach {
			send(t, c, times(gets, getLarge))
		}
	}
	// Each client's gRPC takes in a window of 2 MiB for each stream.
	const all, taken = connections * streamsEach * gets, connections * streamsEach * 12
	await(t, func() bool { return s.waiting() >= all-taken-32 && s.views.Load() == 0 })
	if held := s.held()[replies]; held > s.limits.Of[replies].largest() || s.rows.Load() > all/8 || s.views.peak.Load() > 64+all/gets+4 {
		t.Fatalf("they hold %d bytes of replies, had %d values read, and held %d views", held, s.rows.Load(), s.views.peak.Load())
	}

	c := s.client(t)
	got, err := c.KvGet(t.Context(), getSmall)
	if err != nil || string(got.Value) != "k" {
		t.Fatalf("a small read got %v, %v", got, err)
	}
	if r, err := c.KvPrewrite(t.Context(), putOf([]byte("other"), k)); err != nil || r.Size() > 0 {
		t.Fatalf("a prewrite got %v, %v", r, err)
	}
}

func TestAClientThatNeverReadsIsCutOffAndAllItHeldIsFreed(t *testing.T) {
	for name, ask := range map[string]func(*testing.T, *grpc.ClientConn){
		"batched": func(t *testing.T, conn *grpc.ClientConn) { send(t, tikvpb.NewTikvClient(conn), times(600, getLarge)) },
		// The reply is larger than the client's window, and outlives the call's handler.
		"unary": func(t *testing.T, conn *grpc.ClientConn) {
			stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, "/tikvpb.Tikv/KvScan")
			check(t, err)
			check(t, stream.SendMsg(&kvrpcpb.ScanRequest{Limit: 99, Version: 9}))
		},
		"a request that never comes": func(t *testing.T, conn *grpc.ClientConn) {
			_, err := conn.NewStream(t.Context(), &grpc.StreamDesc{}, "/tikvpb.Tikv/KvGet")
			check(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := smallStore(t)
			s.limits.Stall, s.limits.PressedStall = time.Second, time.Second
			idle := send(t, s.client(t), batchOf())
			ask(t, s.dial(t))
			await(t, func() bool { return s.refused(stalled) == 1 && s.held() == [resources]int{streams: 1} })
			check(t, idle.Send(times(1, getSmall)))
			_, err := idle.Recv()
			check(t, err)
		})
	}
}

func TestStalledClientsMakeWaySoonWhenOthersNeedTheirRoom(t *testing.T) {
	s := smallStore(t)
	s.limits.PressedStall = time.Second
	for range 8 {
		send(t, s.client(t), times(100, getLarge))
	}
	await(t, func() bool { return s.refused(stalled) > 0 })
	replies, err := s.batch(t, times(1, &kvrpcpb.ScanRequest{Limit: 99, Version: 9}))
	if err != nil || replies[0].Size() < 12*valueBytes {
		t.Fatalf("got %.200v, %v", replies[0], err)
	}
}

func TestAStreamOverItsBudgetRefusesBeginningsLateAndStillCommits(t *testing.T) {
	const prewrites = 5000
	s := smallStore(t)
	s.limits.Of[beginnings].Connection = 100 * callBytes
	s.keep = func(req *replica.Request) bool { return req.Command.Kind != txn.Continues }
	began := time.Now()
	stream := send(t, s.client(t), times(prewrites, putOf([]byte("other"), k)))
	check(t, stream.Send(&tikvpb.BatchCommandsRequest{
		Requests: []*request{wrap(&kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: 8})}, RequestIds: []uint64{prewrites},
	}))
	await(t, func() bool { return s.refused(connectionFull)+int(s.submitted.Load()) == prewrites+1 })
	if s.submitted.Load() > 101 {
		t.Fatalf("%d were let in", s.submitted.Load())
	}
	for answered := map[uint64]bool{}; len(answered) < s.refused(connectionFull)+1; {
		batch, err := stream.Recv()
		check(t, err)
		for i, id := range batch.RequestIds {
			r := batch.Responses[i]
			busy := strings.Contains(r.GetPrewrite().GetRegionError().GetServerIsBusy().GetReason(), "this connection has too many")
			if answered[id] || id < prewrites && (!busy || time.Since(began) < s.limits.RefusalDelay-time.Millisecond) || id == prewrites && r.GetCommit().GetCommitVersion() != 8 {
				t.Fatalf("request %d got %v after %v", id, r, time.Since(began))
			}
			answered[id] = true
		}
	}
}

func TestEveryRequestOfABatchBeyondItsBudgetsIsServedOrToldToComeAgain(t *testing.T) {
	const each = 1000
	s := smallStore(t)
	s.limits.Of[beginnings].Connection, s.limits.Of[endings].Connection = 100*callBytes, 100*callBytes
	var requests []*request
	for range each {
		requests = append(requests, wrap(getSmall), wrap(&kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: 8}))
	}
	replies, err := s.batch(t, batchOf(requests...))
	if err != nil || len(replies) != len(requests) {
		t.Fatalf("%d of %d were answered; %v", len(replies), len(requests), err)
	}
	for id, r := range replies {
		if string(r.GetGet().GetValue()) != "k" && r.GetCommit().GetCommitVersion() != 8 && regionErrorIn(r).GetServerIsBusy() == nil {
			t.Fatalf("request %d got %v", id, r)
		}
	}
	s.awaitNothingHeld(t)
}

func TestTheStoresOwnRefusalIsFreedAtOnceAndSentLate(t *testing.T) {
	s := newStore()
	s.fail = fmt.Errorf("%w: its disk is slow", replica.ErrOverloaded)
	requests := oneOfEach(nil)
	began := time.Now()
	replies, err := s.batch(t, batchOf(requests...))
	for i := range requests {
		if err != nil || regionErrorIn(replies[uint64(i)]).GetServerIsBusy().GetReason() != s.fail.Error() {
			t.Fatalf("got %v, %v", replies[uint64(i)], err)
		}
	}
	r, err := s.client(t).KvGet(t.Context(), getSmall)
	if err != nil || r.RegionError.GetServerIsBusy() == nil || time.Since(began) < 2*(s.limits.RefusalDelay-time.Millisecond) {
		t.Fatalf("got %v, %v after %v", r, err, time.Since(began))
	}
	s.awaitNothingHeld(t)

	s = newStore()
	s.fail, s.limits.RefusalDelay, s.limits.Of[refusals].Connection = replica.ErrOverloaded, time.Hour, 1000
	stream := send(t, s.client(t), times(1000, getSmall))
	await(t, func() bool { return s.held() == [resources]int{refusals: 1000, streams: 1} })
	check(t, stream.Send(times(1, getSmall)))
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable || s.refused(flooding) != 1 {
		t.Fatalf("one refusal too many ended in %v", err)
	}
	s.awaitNothingHeld(t)
}

func TestAShedPrewriteIsToldLateToBeginAgainAndItsRollbackIsAnsweredAtOnce(t *testing.T) {
	const start = uint64(timestamp.ShedFrom)
	put, rollback := putOf(k, k), &kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{k}}
	put.StartVersion = start

	s, began := newStore(), time.Now()
	replies, err := s.batch(t, times(1, put))
	check(t, err)
	refusals := replies[0].GetPrewrite().GetErrors()
	if len(refusals) != 1 || !strings.Contains(refusals[0].Retryable, replica.ErrShed.Error()) || time.Since(began) < s.limits.RefusalDelay-time.Millisecond {
		t.Fatalf("the prewrite got %v after %v", replies[0], time.Since(began))
	}
	s.awaitNothingHeld(t)

	s = newStore()
	s.limits.RefusalDelay = time.Hour
	first, err := send(t, s.client(t), batchOf(wrap(put), wrap(rollback))).Recv()
	check(t, err)
	if r := first.Responses[0].GetBatchRollback(); len(first.Responses) != 1 || r == nil || r.Size() > 0 {
		t.Fatalf("the first replies are %v", first)
	}
	if s.submitted.Load() > 0 || s.refused(shed) != 1 {
		t.Fatalf("%d reached a range, and %d were counted as shed", s.submitted.Load(), s.refused(shed))
	}
}

func TestLargeRequestsOnManyConnectionsShareOneBudgetAndSpareSmallOnes(t *testing.T) {
	s := newStore()
	s.limits.Of[bulk] = Limit{4 * valueBytes, 16 * valueBytes}
	s.keep = func(req *replica.Request) bool { return req.Command.Bytes >= 4<<10 }
	var c tikvpb.TikvClient
	for range 10 {
		c = s.client(t)
		send(t, c, times(10, putOf(k, make([]byte, valueBytes))))
	}
	await(t, func() bool { return s.refused(connectionFull)+s.refused(storeFull)+int(s.submitted.Load()) == 100 })
	if s.submitted.Load() > 14 || s.refused(storeFull) == 0 {
		t.Fatalf("%d were let in", s.submitted.Load())
	}
	if r, err := c.KvPrewrite(t.Context(), putOf(k, k)); err != nil || r.Size() > 0 {
		t.Fatalf("a small prewrite got %v, %v", r, err)
	}
}

func TestWhatCouldNeverFitIsRefusedForGood(t *testing.T) {
	s := smallStore(t)
	s.limits.Of[replies].Store = 8 * valueBytes
	// Each of these mutations takes two bytes on the wire, and a hundred once decoded.
	swelling := &kvrpcpb.PrewriteRequest{Mutations: slices.Repeat([]*kvrpcpb.Mutation{{}}, 2<<20)}
	replies, err := s.batch(t, batchOf(wrap(swelling), wrap(&kvrpcpb.ScanRequest{Limit: 99, Version: 9})))
	if err != nil || !strings.Contains(replies[0].String(), "of the store's memory") || !strings.Contains(replies[1].String(), "read fewer keys") {
		t.Fatalf("got %.200v and %.200v, %v", replies[0], replies[1], err)
	}
	s.awaitNothingHeld(t)
}

func TestOpenCallsAreBounded(t *testing.T) {
	s := newStore()
	s.limits.Of[streams].Connection = 5
	c := s.client(t)
	for range 5 {
		send(t, c, batchOf())
	}
	await(t, func() bool { return s.held()[streams] == 5 })
	if _, err := c.KvGet(t.Context(), getSmall); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("one call too many got %v", err)
	}
	_, err := s.client(t).KvGet(t.Context(), getSmall)
	check(t, err)
}

func TestClientsThatVanishAtAnyMomentLeaveNothingBehind(t *testing.T) {
	s := smallStore(t)
	s.limits.Stall, s.limits.PressedStall = time.Second, time.Second
	s.limits.Of[bulk].Connection = 2 * valueBytes
	batch := batchOf(slices.Concat(times(40, getLarge).Requests, times(4, putOf([]byte("other"), make([]byte, valueBytes))).Requests)...)
	for i := range 60 {
		conn := s.dial(t)
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := tikvpb.NewTikvClient(conn).BatchCommands(ctx)
		check(t, err)
		check(t, stream.Send(batch))
		for range chance.Of(t).IntN(4) {
			_, _ = stream.Recv() // It may have been cut off, on a slow machine.
		}
		if i%2 == 0 {
			conn.Close()
		}
		cancel()
	}
	s.awaitNothingHeld(t)
}

func TestACrowdThatIsShedWaitsLongerOnlyIfItsRequestsAllowThat(t *testing.T) {
	const least = 500 * time.Millisecond
	for _, c := range []struct {
		patience time.Duration
		crowds   float64
		want     time.Duration
	}{
		{20 * time.Second, 0, least},
		{20 * time.Second, 4, 2500 * time.Millisecond},
		{20 * time.Second, 100, 5 * time.Second},
		{time.Hour, 100, 5 * time.Second},
		{8 * time.Second, 100, 2 * time.Second},
		{0, 100, 1500 * time.Millisecond},
	} {
		stated := call{context: &kvrpcpb.Context{MaxExecutionDurationMs: uint64(c.patience.Milliseconds())}}
		if got := RefusalHold(least, stated.patience(), c.crowds, 1); got != c.want {
			t.Errorf("%+v: it is held for %s", c, got)
		}
	}
}

func TestAFloodOfPrewritesThatMustBeginAgainIsToldSoLate(t *testing.T) {
	const prewrites, why = 2 * promptBurst, "there is no room"
	s := newStore()
	s.limits.RefusalDelay = time.Second
	s.keep = func(req *replica.Request) bool {
		req.Done(txn.BeginAgain(errors.New(why)), nil)
		return true
	}
	began, prompt := time.Now(), 0
	stream := send(t, s.client(t), times(prewrites, putOf(k, k)))
	for answered := 0; answered < prewrites; {
		replies, err := stream.Recv()
		check(t, err)
		for _, r := range replies.Responses {
			if refusals := r.GetPrewrite().GetErrors(); len(refusals) != 1 || !strings.Contains(refusals[0].Retryable, why) {
				t.Fatalf("a prewrite got %v", r)
			}
		}
		if answered += len(replies.Responses); time.Since(began) < s.limits.RefusalDelay-time.Millisecond {
			prompt = answered
		}
	}
	if prompt > promptBurst+promptPerSecond {
		t.Fatalf("%d were answered at once", prompt)
	}
}

// A resent part that was told it had been dropped, when it was only refused, would be committed a second time.
func TestARefusalInAFloodKeepsItsMeaning(t *testing.T) {
	const prewrites = 5 * promptBurst
	answers := []*kvrpcpb.PrewriteResponse{txn.BeginAgain(errors.New("there is no room")), txn.Dropped(), txn.Unavailable(), txn.BeginAgain(txn.ErrRestarted)}
	s := newStore()
	s.keep = func(req *replica.Request) bool {
		req.Done(answers[int(req.Command.Keys[0][0])], nil)
		return true
	}
	flood, wanted := times(prewrites, putOf(k, k)), map[uint64]string{}
	for i, id := range flood.RequestIds {
		kind := i % len(answers)
		flood.Requests[i], wanted[id] = wrap(putOf([]byte{byte(kind)}, k)), answers[kind].Errors[0].Retryable
	}
	stream := send(t, s.client(t), flood)
	for answered := 0; answered < prewrites; {
		replies, err := stream.Recv()
		check(t, err)
		for i, r := range replies.Responses {
			if got, want := r.GetPrewrite(), wanted[replies.RequestIds[i]]; got.RegionError == nil && got.Errors[0].Retryable != want {
				t.Fatalf("a prewrite got %v in place of %q", got, want)
			}
		}
		answered += len(replies.Responses)
	}
}

// The loop copies the locks that a read meets, and the copies wait with the read for a goroutine.
func TestReadsThatWaitForAGoroutineAreChargedForTheLocksThatTheyHold(t *testing.T) {
	const locks, reads, lockBytes = 2000, 200, 80
	for name, read := range map[string]any{
		"ScanLock": &kvrpcpb.ScanLockRequest{MaxVersion: 20},
		"Scan":     &kvrpcpb.ScanRequest{StartKey: []byte("m"), Limit: locks, Version: 20},
	} {
		t.Run(name, func(t *testing.T) {
			s := smallStore(t)
			s.limits.Of[views], s.stuck = DefaultLimits().Of[views], make(chan struct{})
			put := &kvrpcpb.PrewriteRequest{StartVersion: 10, PrimaryLock: []byte("m0")}
			for i := range locks {
				put.Mutations = append(put.Mutations, &kvrpcpb.Mutation{Key: fmt.Append(nil, "m", i), Value: k})
			}
			out, _ := s.evaluate(prewrite(put).command)
			check(t, out.Err)
			stream := send(t, s.client(t), times(reads, read))
			await(t, func() bool { return s.submitted.Load() >= reads && s.waiting()+int(s.views.Load()) == reads })
			if held := int(s.views.Load()) * locks * lockBytes; held > s.limits.Of[replies].Connection {
				t.Errorf("%d reads hold %d bytes of locks, and are charged %d", s.views.Load(), held, s.held()[replies])
			}
			close(s.stuck)
			for answered := 0; answered < reads; {
				batch, err := stream.Recv()
				check(t, err)
				for _, r := range batch.Responses {
					if answered++; len(r.GetScanLock().GetLocks())+len(r.GetScan().GetPairs()) != locks {
						t.Fatalf("a read got %.200v", r)
					}
				}
			}
			check(t, stream.CloseSend())
			s.awaitNothingHeld(t)
		})
	}
}
