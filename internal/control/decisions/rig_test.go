package decisions

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A rig is three real keepers, on disks that lose what is not synced. The test plays etcd and the oracles, in a time of its own.
type rig struct {
	*testing.T
	nodes []*node

	mu     sync.Mutex
	record *pb.OracleRecord
}

type node struct {
	*rig
	index int
	disk  *vfs.MemFS
	// hung, if set, is what its syncs wait for.
	hung atomic.Pointer[chan struct{}]
	// While it is cut off, it hears nothing from etcd or its peers. A process that runs has the rest.
	cut      atomic.Pointer[pb.OracleRecord]
	keeper   *Keeper
	listener atomic.Pointer[bufconn.Listener]
	server   *grpc.Server
	ctx      context.Context
	end      context.CancelFunc
	running  sync.WaitGroup
	// Each batch that it relays takes relayTime, and counts in relayed.
	relayTime, relayed atomic.Int64
}

func inRig(t *testing.T, test func(r *rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, record: &pb.OracleRecord{Mark: 1000, Timelines: timeline.Chain{}.Begin(1, 0).From(1)}}
		for i := range 3 {
			r.nodes = append(r.nodes, &node{rig: r, index: i, disk: vfs.NewCrashableMem()})
			r.nodes[i].start()
		}
		defer func() {
			for _, n := range r.nodes {
				n.crash()
			}
		}()
		r.settle()
		r.change(func(record *pb.OracleRecord) { record.Epoch = 1; Switch(record, pb.DecisionLog_MODE_ON, 100) })
		test(r)
	})
}

// settle lets everything happen that needs no long wait.
func (r *rig) settle() { time.Sleep(time.Second) }

func (r *rig) latest() *pb.OracleRecord {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record
}

func (r *rig) change(edit func(*pb.OracleRecord)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record = proto.CloneOf(r.record)
	edit(r.record)
}

func (r *rig) endTimeline(context.Context, uint64) error {
	r.change(func(record *pb.OracleRecord) {
		timelines, mark := timeline.Chain(record.Timelines), timestamp.TS(record.Mark)
		record.Timelines = timelines.Begin(timelines.Current()+1, mark).From(mark + 1)
	})
	return nil
}

func (n *node) Err() error               { return nil }
func (n *node) ClusterID() uint64        { return 0 }
func (n *node) Size() int                { return 3 }
func (n *node) Member() uint64           { return uint64(n.index + 1) }
func (n *node) PeerMember(i int) uint64  { return n.nodes[(n.index+1+i)%3].Member() }
func (n *node) PeerAddress(i int) string { return fmt.Sprint((n.index + 1 + i) % 3) }

func (n *node) Local() *pb.OracleRecord {
	if stale := n.cut.Load(); stale != nil {
		return stale
	}
	return n.latest()
}

func (n *node) Update(_ context.Context, edit func(*pb.OracleRecord) error) (err error) {
	if n.cut.Load() != nil {
		return errors.New("cut off")
	}
	n.change(func(record *pb.OracleRecord) { err = edit(record) })
	return err
}

type service struct {
	pb.UnimplementedDecisionsServer
	keeper *Keeper
	node   *node
}

func (s service) Replicate(stream pb.Decisions_ReplicateServer) error {
	return s.keeper.Replicate(stream)
}

func (n *node) start() {
	files := disk.Watch(n.disk, disk.Hooks{BeforeSync: func() {
		if hung := n.hung.Load(); hung != nil {
			<-*hung
		}
	}})
	n.keeper = NewKeeper(Config{FS: files, MaxBytes: 32 << 20, Dir: "/", Members: n, Record: n, Log: slog.New(slog.DiscardHandler)})
	if err := n.keeper.Load(); err != nil {
		n.Fatal(err)
	}
	n.ctx, n.end = context.WithCancel(context.Background())
	n.running.Go(func() {
		if err := n.keeper.Run(n.ctx); err != nil {
			n.Error(err)
		}
	})
	synctest.Wait()
	n.listen()
}

func (n *node) listen() {
	server, listener := grpc.NewServer(grpc.WaitForHandlers(true)), bufconn.Listen(1<<20)
	pb.RegisterDecisionsServer(server, service{keeper: n.keeper, node: n})
	n.server = server
	n.listener.Store(listener)
	n.running.Go(func() { _ = server.Serve(listener) })
}

func (n *node) dial() *grpc.ClientConn {
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return n.listener.Load().DialContext(ctx) }
	conn, _ := grpc.NewClient("passthrough:///peer", grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: retryPause, MaxDelay: retryPause}, MinConnectTimeout: time.Second}))
	return conn
}

// isolate keeps the oracle from a node, which also stops hearing of changes to the record.
func (n *node) isolate() {
	n.cut.Store(n.Local())
	n.server.Stop()
}

func (n *node) heal() {
	n.cut.Store(nil)
	n.listen()
}

func (n *node) crash() {
	synced := n.disk.CrashClone(vfs.CrashCloneCfg{})
	n.server.Stop()
	n.end()
	n.running.Wait()
	n.disk = synced
	n.cut.Store(nil)
}

// An oracle is one epoch on one node.
type oracle struct {
	*Writer
	node *node
	last timestamp.TS
	err  chan error
}

// claim makes a node the oracle. Its predecessor is not told.
func (n *node) claim() *oracle {
	var floor timestamp.TS
	n.change(func(record *pb.OracleRecord) {
		floor = timestamp.TS(record.Mark)
		record.Epoch, record.Mark = record.Epoch+1, record.Mark+1_000_000
		Claim(record, floor, 100+record.Epoch)
	})
	conns := map[string]*grpc.ClientConn{}
	for _, peer := range n.nodes {
		conns[fmt.Sprint(peer.index)] = peer.dial()
	}
	o := &oracle{node: n, last: floor, err: make(chan error, 1), Writer: n.keeper.NewWriter(Epoch{
		Number: n.latest().Epoch, Floor: floor, Wake: func() {}, Call: func(f func()) { f() }, EndTimeline: n.endTimeline,
		Dial: func(address string) (*grpc.ClientConn, error) { return conns[address], nil },
	})}
	n.running.Go(func() {
		o.err <- o.Run(n.ctx)
		for _, conn := range conns {
			conn.Close()
		}
	})
	return o
}

// A decision is a transaction, and the number of its batch.
type decision struct {
	sequence.Name
	commit timestamp.TS
	number uint64
}

// stamp appends a batch of so many transactions, and returns the last.
func (o *oracle) stamp(count int, guards ...sequence.Guard) (d decision) {
	b := &sequence.Batch{Guards: guards, After: o.last, Fence: o.last + timestamp.TS(2*count+1)}
	for range count {
		d.Start, d.commit, o.last = o.last+1, o.last+2, o.last+2
		b.Add(d.Name, d.commit, []sequence.Serial{{Store: 1, Incarnation: 1, Number: uint64(d.Start)}})
	}
	o.last, d.number = b.Fence, o.Append(b)
	return d
}

// megabyte makes a batch large at little cost.
var megabyte = sequence.Guard{Span: span.Span{Start: make([]byte, 1<<20)}}

// commit is stamp for one transaction, which must become durable.
func (o *oracle) commit() decision {
	o.node.Helper()
	d := o.stamp(1)
	if o.node.settle(); o.Durable() < d.number {
		o.node.Fatalf("batch %d has not become durable", d.number)
	}
	return d
}

// ask returns a channel for the verdicts.
func (o *oracle) ask(about ...decision) <-chan []sequence.Verdict {
	var names []sequence.Name
	for _, d := range about {
		names = append(names, d.Name)
	}
	answer := make(chan []sequence.Verdict, 1)
	o.Ask(names, func(verdicts []sequence.Verdict) { answer <- slices.Clone(verdicts) })
	return answer
}

// expect asks again when it is told to, as a store does.
func (o *oracle) expect(d decision, want sequence.Verdict) {
	o.node.Helper()
	for deadline := time.After(time.Minute); ; time.Sleep(lookInterval) {
		select {
		case got := <-o.ask(d):
			if got[0] == want {
				return
			} else if !got[0].Later {
				o.node.Fatalf("the verdict on %+v is %+v, want %+v", d, got[0], want)
			}
		case <-deadline:
			o.node.Fatalf("there is no verdict on %+v", d)
		}
	}
}

func (d decision) sure() sequence.Verdict { return sequence.Verdict{Commit: d.commit} }
