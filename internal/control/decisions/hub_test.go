package decisions

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const largeBatch, batchGap = 1000, 25 * time.Millisecond

func (s service) Follow(req *pb.FollowDecisionsRequest, stream pb.Decisions_FollowServer) error {
	return s.keeper.Follow(req, stream)
}

func (s service) Relay(req *pb.RelayRequest, stream pb.Decisions_RelayServer) error {
	return s.keeper.Relay(req, relayStream{stream, s.node})
}

type relayStream struct {
	pb.Decisions_RelayServer
	node *node
}

func (s relayStream) Send(e *pb.LogEntry) error {
	if !sleep.For(s.Context(), time.Duration(s.node.relayTime.Load())) {
		return s.Context().Err()
	}
	s.node.relayed.Add(1)
	return s.Decisions_RelayServer.Send(e)
}

// An audience is real followers of the first node, which is the oracle.
type audience struct {
	*rig
	oracle *oracle
	// busy is held to keep the first follower from taking batches.
	busy chan struct{}

	mu        sync.Mutex
	published []publication
	taken     [][]publication // By follower.
}

type publication struct {
	*sequence.Batch
	at time.Time
}

func withAudience(t *testing.T, followers int, test func(a *audience)) {
	inRig(t, func(r *rig) {
		a := &audience{rig: r, oracle: r.nodes[0].claim(), busy: make(chan struct{}, 1), taken: make([][]publication, followers)}
		ctx, cancel := context.WithCancel(context.Background())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		for i := range followers {
			link, _ := uplink.New(uplink.Config{Addresses: []string{"2", "0", "1"}, Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
				index, err := strconv.Atoi(address)
				conn := r.nodes[index].dial()
				context.AfterFunc(ctx, func() { conn.Close() })
				return conn, err
			}})
			wg.Go(func() { link.FollowDecisions(ctx, func(b *sequence.Batch) { a.take(i, b) }) })
		}
		r.settle()
		test(a)
	})
}

func (a *audience) take(follower int, b *sequence.Batch) {
	if follower == 0 {
		a.busy <- struct{}{}
		<-a.busy
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.ContainsFunc(a.published, func(p publication) bool { return p.Fence == b.Fence }) {
		a.Errorf("follower %d has taken the batch up to %d, which is not published", follower, b.Fence)
	}
	a.taken[follower] = append(a.taken[follower], publication{b, time.Now()})
}

// decide appends batches of the given sizes for some time, and publishes each a gap later.
func (a *audience) decide(lasting time.Duration, sizes ...int) {
	for i := range int(lasting / batchGap) {
		d := a.oracle.stamp(sizes[i%len(sizes)])
		if time.Sleep(batchGap); a.oracle.Durable() < d.number {
			a.Fatalf("batch %d is not durable", d.number)
		}
		b := a.oracle.unpublished[0].Batch
		a.mu.Lock()
		a.published = append(a.published, publication{b, time.Now()})
		a.mu.Unlock()
		a.oracle.Publish(b)
	}
}

// expectAll checks that the followers from one on have had each batch with its tags, and how soon.
func (a *audience) expectAll(from int, within time.Duration) {
	a.Helper()
	a.settle()
	a.mu.Lock()
	defer a.mu.Unlock()
	for f, taken := range a.taken[from:] {
		if len(taken) != len(a.published) {
			a.Fatalf("follower %d has taken %d of %d batches", from+f, len(taken), len(a.published))
		}
		for i, got := range taken {
			have, want := got.Proto(), a.published[i].ForCapture(true)
			if have.Fence != want.Fence || !slices.Equal(have.Stamps, want.Stamps) || !slices.Equal(have.Names, want.Names) {
				a.Fatalf("follower %d has another batch %d than was published", from+f, i+1)
			}
			if late := got.at.Sub(a.published[i].at); late > within {
				a.Fatalf("follower %d had batch %d after %s", from+f, i+1, late)
			}
		}
	}
}

// relayed returns how many batches each node has relayed since the last call.
func (a *audience) relayed() (counts [3]int64) {
	for i, n := range a.nodes {
		counts[i] = n.relayed.Swap(0)
	}
	return counts
}

func TestTheOraclesPeersShareTheSendingOfLargeBatches(t *testing.T) {
	withAudience(t, 4, func(a *audience) {
		a.decide(40*batchGap, largeBatch, 1)
		a.expectAll(0, 0)
		if got := a.relayed(); got != [3]int64{0, 40, 40} {
			a.Errorf("the nodes have relayed %d batches", got)
		}
	})
}

func TestAFollowerLeavesAFailingRelayAndMissesNothing(t *testing.T) {
	for name, fail := range map[string]func(n *node){
		"dead":      (*node).isolate,
		"silent":    func(n *node) { n.relayTime.Store(int64(time.Hour)) },
		"slow":      func(n *node) { n.relayTime.Store(int64(batchGap * 5 / 4)) },
		"hung disk": func(n *node) { n.hung.Store(new(make(chan struct{}))) },
	} {
		t.Run(name, func(t *testing.T) {
			withAudience(t, 4, func(a *audience) {
				a.decide(time.Second, largeBatch)
				fail(a.nodes[1])
				if hung := a.nodes[1].hung.Load(); hung != nil {
					defer close(*hung)
				}
				a.decide(3*time.Second, largeBatch)
				a.expectAll(0, 2*batchGap)
				if got := a.relayed(); got[0] > 0 {
					a.Errorf("the nodes have relayed %d batches", got)
				}
			})
		})
	}
}

func TestTheOracleRelaysOnlyWhileNeitherPeerDoes(t *testing.T) {
	withAudience(t, 2, func(a *audience) {
		for _, took := range []time.Duration{time.Hour, 0} {
			a.nodes[1].relayTime.Store(int64(took))
			a.nodes[2].relayTime.Store(int64(took))
			a.decide(5*time.Second, largeBatch)
		}
		a.expectAll(0, 150*time.Millisecond)
		a.relayed()
		a.decide(time.Second, largeBatch)
		if got := a.relayed(); got[0] > 0 {
			a.Errorf("the nodes have relayed %d batches", got)
		}
	})
}

func TestAStalledFollowerDelaysNoOtherAndSkipsWhatIsSettled(t *testing.T) {
	withAudience(t, 3, func(a *audience) {
		a.busy <- struct{}{}
		a.decide(10*time.Second, largeBatch)
		a.expectAll(1, 0)
		a.change(func(r *pb.OracleRecord) { r.Timelines[len(r.Timelines)-1].Settled = uint64(a.oracle.last) })
		a.settle()
		<-a.busy
		a.decide(time.Second, largeBatch)
		a.expectAll(1, 0)
		a.mu.Lock()
		defer a.mu.Unlock()
		var fences []timestamp.TS
		for _, p := range a.taken[0] {
			fences = append(fences, p.Fence)
		}
		if settled := timeline.Chain(a.latest().Timelines).Settled(); !slices.IsSorted(fences) || len(fences) < 40 || fences[len(fences)-40] <= settled {
			a.Errorf("the stalled follower has taken the batches up to %d, and %d is settled", fences, settled)
		}
	})
}
