package tikv

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

// A store is one range with no Raft, unless it is told to fail. It is served on loopback.
type store struct {
	*port
	limits  Limits
	options []grpc.CallOption
	fail    error
	silent  bool                        // It answers nothing.
	keep    func(*replica.Request) bool // Requests that it leaves unanswered.
	stuck   chan struct{}               // If set, no read runs until it is closed.
	reading func(*replica.Request)      // If set, it is called as each read begins.
	slow    chan struct{}               // If set, the loop does not come round until it is closed.
	stopped chan struct{}

	submitted, views gauge
	rows             gauge // That reads have asked for room for.

	mu sync.Mutex
	txn.Range
}

// A gauge is a count that remembers its peak.
type gauge struct {
	atomic.Int64
	peak atomic.Int64
}

func (g *gauge) up() {
	n := g.Add(1)
	for old := g.peak.Load(); n > old && !g.peak.CompareAndSwap(old, n); {
		old = g.peak.Load()
	}
}

func newStore() *store {
	return &store{
		limits: DefaultLimits(), stopped: make(chan struct{}),
		Range: txn.Range{Table: &txn.Table{}, Applier: &txn.Applier{Engine: engine.NewMemory()}, Impatient: true},
	}
}

func (s *store) Cluster() uint64          { return 1 }
func (s *store) ID() uint64               { return 1 }
func (s *store) Stopped() <-chan struct{} { return s.stopped }

func (s *store) Lineage() timeline.Lineage { return timeline.Lineage{} }

func (s *store) Timelines() timeline.Chain { return timeline.Chain{{Id: 5}, {Id: 6}} }

func (*store) RingSoon(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func (s *store) AwaitTurn() {
	if s.slow != nil {
		<-s.slow
	}
}

func (s *store) Read(read func()) {
	go func() {
		if s.stuck != nil {
			<-s.stuck
		}
		read()
	}()
}

func (s *store) Submit(requests []*replica.Request) {
	for _, req := range requests {
		if req.AnswerIfShed(req.Command.Start) {
			continue
		}
		s.submitted.up()
		if s.silent || s.keep != nil && s.keep(req) {
			continue
		}
		out, view := s.evaluate(req.Command)
		if view == nil {
			req.Done(out.Reply, out.Err)
			continue
		}
		s.views.up()
		req.RunRead(out.ReadBytes, func(room txn.Room) {
			if s.reading != nil {
				s.reading(req)
			}
			reply, err := out.Read(view, func(bytes int) bool {
				if bytes > 0 {
					s.rows.up()
				}
				return room(bytes)
			})
			view.Close()
			s.views.Add(-1)
			req.Done(reply, err)
		})
	}
}

func (s *store) evaluate(c txn.Command) (txn.Outcome, engine.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	out := txn.Outcome{Again: true, Err: s.fail}
	for out.Again && out.Err == nil {
		r := s.Range
		for out = c.Eval(&r); out.Lookup != nil; out = c.Eval(&r) {
			defer r.Past.Close()
			if err := out.Lookup.Run(s.Applier.Engine, r.Horizon); err != nil {
				return txn.Outcome{Err: err}, nil
			}
			out.Lookup.Finish()
		}
		if out.Effects != nil {
			s.Applier.Apply(s.Table, out.Effects, 0, func(change.Change) {})
			s.Applier.Engine.Commit()
		}
	}
	if out.Read != nil {
		return out, s.Applier.Engine.View()
	}
	return out, nil
}

// A port is a server, and a listener that remembers what it has accepted.
type port struct {
	net.Listener
	server *Server
	conns  sync.Map // By remote address.
}

func (p *port) Accept() (net.Conn, error) {
	c, err := p.Listener.Accept()
	if err == nil {
		p.conns.Store(c.RemoteAddr().String(), c)
	}
	return c, err
}

func serve(t testing.TB, limits Limits, current func() *store) *port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	p := &port{Listener: listener}
	p.server = &Server{cfg: Config{
		Store: func() (Store, error) { return current(), nil },
		Connection: func(ctx context.Context) net.Conn {
			from, _ := peer.FromContext(ctx)
			c, _ := p.conns.Load(from.Addr.String())
			return c.(net.Conn)
		},
		Caller:   func(context.Context) string { return "" },
		Requests: node.Requests,
		Limits:   limits, Log: slog.New(slog.DiscardHandler),
		Refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refusals"}, []string{"reason"}),
	}}
	g := grpc.NewServer(rpc.ServerOptions()...)
	p.server.register(g)
	go func() { _ = g.Serve(p) }() // It returns when it is stopped.
	t.Cleanup(g.Stop)
	return p
}

func (p *port) dial(t testing.TB) *grpc.ClientConn {
	conn, err := rpc.Dial(p.Addr().String(), nil)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (s *store) dial(t *testing.T) *grpc.ClientConn {
	if s.port == nil {
		s.port = serve(t, s.limits, func() *store { return s })
	}
	return s.port.dial(t)
}

func (s *store) client(t *testing.T) tikvpb.TikvClient { return tikvpb.NewTikvClient(s.dial(t)) }

func (s *store) batch(t *testing.T, batch *tikvpb.BatchCommandsRequest) (map[uint64]*response, error) {
	return exchange(t, s.dial(t), batch, s.options...)
}

// exchange sends one batch, closes its side, and reads to the end.
func exchange(t *testing.T, conn *grpc.ClientConn, batch any, options ...grpc.CallOption) (map[uint64]*response, error) {
	stream, err := tikvpb.NewTikvClient(conn).BatchCommands(t.Context(), options...)
	check(t, err)
	// Recv gives the reason if these fail.
	_, _ = stream.SendMsg(batch), stream.CloseSend()
	replies := map[uint64]*response{}
	for {
		r, err := stream.Recv()
		if err == io.EOF {
			return replies, nil
		} else if err != nil {
			return replies, err
		}
		for i, id := range r.RequestIds {
			replies[id] = r.Responses[i]
		}
	}
}

// held returns what all connections together have been charged.
func (s *store) held() (used [resources]int) {
	l := s.server.ledgerOf(s)
	l.mu.Lock()
	defer l.mu.Unlock()
	for r := range resources {
		used[r] = l.pools[r].Used()
	}
	return used
}

func (s *store) awaitNothingHeld(t *testing.T) {
	t.Helper()
	await(t, func() bool { return s.held() == [resources]int{} && s.views.Load() == 0 })
}

func await(t *testing.T, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it did not happen within a minute")
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
