package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	chunkBytes = 32 << 10
	// maxChunksInFlight bounds what one direction of a connection holds. Beyond
	// it the sender blocks, as it would on a real link.
	maxChunksInFlight = 32
)

// Outside stands for every dialler that is not a node: clients and consumers.
const Outside = "clients"

// A Rule spoils the traffic from any of one set of parties to any of another.
type Rule struct {
	From, To []string
	// Cut holds every byte, and even the news that the other end has closed.
	Cut         bool
	Delay       time.Duration
	BytesPerSec int // Zero: no limit.
	// Carried, if set, counts the bytes that have passed under BytesPerSec.
	Carried *atomic.Int64
	// Reset ends the connections that the rule held when it is lifted, as if
	// they had timed out. Otherwise their bytes arrive late.
	Reset bool
	// OnlyCalls spares the connections that a party of To has dialled, as a firewall that tracks connections does.
	OnlyCalls bool
}

func (r *Rule) matches(dialler, from, to string) bool {
	return from != to && slices.Contains(r.From, from) && slices.Contains(r.To, to) && (!r.OnlyCalls || from == dialler)
}

// A Network is a proxy in front of each node, which does to the traffic what
// its rules say. It needs no privileges.
type Network struct {
	whoDialled func(net.Conn) string
	// host is a loopback address of this network's own, so that nobody takes a
	// port while it is refusing.
	host    string
	fronts  []*front
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	rules   []*Rule
	changed chan struct{} // Closed and replaced whenever a rule is lifted.
}

// NewNetwork returns a network that names a connection's dialler with whoDialled.
func NewNetwork(whoDialled func(net.Conn) string) *Network {
	n := &Network{whoDialled: whoDialled, changed: make(chan struct{})}
	if n.host = "127.0.0.1"; runtime.GOOS == "linux" { // Elsewhere there is only the one.
		n.host = fmt.Sprintf("127.%d.%d.%d", 128+rand.IntN(127), rand.IntN(256), 1+rand.IntN(254))
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.stop()
	n.workers.Wait()
}

// Apply puts a rule in force until lift is called.
func (n *Network) Apply(rule Rule) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(n.rules, &rule)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(r *Rule) bool { return r == &rule })
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// A front is one listening address of the network.
type front struct {
	name, target, address string
	close                 func()
}

// Front returns a new address through which to reach the named party at target.
func (n *Network) Front(name, target string) (string, error) {
	f := &front{name: name, target: target, address: n.host + ":0"}
	n.fronts = append(n.fronts, f)
	err := n.listen(f)
	return f.address, err
}

// Refuse makes a party's addresses refuse connections, as a dead process's port
// does, until reopen is called. Calls for one party must not overlap.
func (n *Network) Refuse(name string) (reopen func() error) {
	fronts := slices.DeleteFunc(slices.Clone(n.fronts), func(f *front) bool { return f.name != name })
	for _, f := range fronts {
		f.close()
	}
	return func() (err error) {
		for _, f := range fronts {
			err = errors.Join(err, n.listen(f))
		}
		return err
	}
}

func (n *Network) listen(f *front) error {
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return err
	}
	forget := context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	f.address, f.close = listener.Addr().String(), func() { _, _ = forget(), listener.Close() }
	n.workers.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.workers.Go(func() { n.relay(conn, f.name, f.target) })
		}
	})
	return nil
}

func (n *Network) relay(in net.Conn, name, target string) {
	defer in.Close()
	dialler := n.whoDialled(in)
	if !n.passable(n.ctx, dialler, dialler, name) || !n.passable(n.ctx, dialler, name, dialler) {
		return
	}
	out, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _, _ = in.Close(), out.Close() })
	n.workers.Go(func() {
		defer hangUp()
		n.pump(ctx, out, in, dialler, name, dialler)
	})
	n.pump(ctx, in, out, dialler, dialler, name)
}

// pump carries one direction of a connection until it ends.
func (n *Network) pump(ctx context.Context, src, dst net.Conn, dialler, from, to string) {
	type chunk struct {
		bytes []byte
		read  time.Time
	}
	chunks := make(chan chunk, maxChunksInFlight)
	n.workers.Go(func() {
		defer close(chunks)
		for buf := make([]byte, chunkBytes); ; {
			size, err := src.Read(buf)
			if err != nil {
				return
			}
			select {
			case chunks <- chunk{slices.Clone(buf[:size]), time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	})
	// carried is when a link with a limit has carried the last chunk. To go by that makes up for
	// waking late, which on a crowded machine would leave the link far narrower than its rule says.
	var carried time.Time
	for c := range chunks {
		link, _ := n.link(dialler, from, to)
		wait := link.Delay - time.Since(c.read)
		if link.BytesPerSec > 0 {
			if c.read.After(carried) {
				carried = c.read
			}
			carried = carried.Add(time.Duration(len(c.bytes)) * time.Second / time.Duration(link.BytesPerSec))
			wait = max(wait, time.Until(carried))
		}
		time.Sleep(wait)
		if !n.passable(ctx, dialler, from, to) {
			return
		}
		if _, err := dst.Write(c.bytes); err != nil {
			// The other direction tells the sender, once the rules let it.
			<-ctx.Done()
			return
		}
		if link.Carried != nil {
			link.Carried.Add(int64(len(c.bytes)))
		}
	}
	n.passable(ctx, dialler, from, to)
}

// passable waits until the link is not cut, and reports whether a connection
// that waited for that goes on.
func (n *Network) passable(ctx context.Context, dialler, from, to string) bool {
	for reset := false; ; {
		link, changed := n.link(dialler, from, to)
		if !link.Cut {
			return !reset
		}
		reset = link.Reset
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// link adds up the rules for one direction.
func (n *Network) link(dialler, from, to string) (sum Rule, changed <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.rules {
		if r.matches(dialler, from, to) {
			sum.Cut, sum.Reset = sum.Cut || r.Cut, sum.Reset || r.Reset
			sum.Delay += r.Delay
			if r.BytesPerSec > 0 {
				sum.BytesPerSec, sum.Carried = r.BytesPerSec, r.Carried
			}
		}
	}
	return sum, n.changed
}
