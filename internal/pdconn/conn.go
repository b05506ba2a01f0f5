// Package pdconn is a transaction client's connection to the control nodes,
// in TiKV's PD protocol.
//
// The stock PD client talks to one node, and takes seconds to give up on a
// silent one. A Conn asks the others too as soon as an answer is late, so a
// failover costs its callers the election and little more.
package pdconn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/redial"
)

const (
	callTimeout     = 2 * time.Second
	maxMessageBytes = 64 << 20
	windowBytes     = 16 << 20
)

// A Conn reaches whichever control node answers. It is safe for concurrent use.
type Conn struct {
	nodes     []*grpc.ClientConn
	favourite atomic.Int32 // The node that answered last, be it a call or a request for timestamps.
	header    *pdpb.RequestHeader
	failure   atomic.Pointer[error] // Of the favourite's last request for timestamps, unless one has been granted since.
	demotion  demotion
	usual     answerTime
	list      storeList

	mu      sync.Mutex
	waiting []request
	wake    chan struct{}

	stop    context.CancelFunc
	closed  <-chan struct{}
	workers sync.WaitGroup
}

// Open waits until one of the control nodes has answered or ctx ends, and learns
// of the others from it. A nil tlsConfig means plain text.
func Open(ctx context.Context, addrs []string, tlsConfig *tls.Config, opts ...grpc.DialOption) (*Conn, error) {
	if len(addrs) == 0 {
		return nil, errors.New("no control address was given")
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	c := &Conn{wake: make(chan struct{}, 1), stop: stop, closed: life.Done()}
	if err := c.meet(ctx, addrs, tlsConfig, opts); err != nil {
		c.Close()
		return nil, err
	}
	c.workers.Go(func() { c.serveTimestamps(life) })
	return c, nil
}

func (c *Conn) meet(ctx context.Context, addrs []string, tlsConfig *tls.Config, opts []grpc.DialOption) error {
	known := map[string]bool{}
	add := func(addrs []string) error {
		for _, addr := range addrs {
			if _, rest, isURL := strings.Cut(addr, "://"); isURL {
				addr = rest
			}
			if !known[addr] {
				node, err := Dial(addr, tlsConfig, opts...)
				if err != nil {
					return err
				}
				known[addr], c.nodes = true, append(c.nodes, node)
			}
		}
		return nil
	}
	err := add(addrs)
	if err != nil {
		return err
	}
	var found pdpb.GetMembersResponse
	var reason error
	for {
		if err = c.Invoke(ctx, "/pdpb.PD/GetMembers", &pdpb.GetMembersRequest{}, &found); err == nil {
			break
		}
		if status.Code(err) == codes.PermissionDenied {
			return fmt.Errorf("use a writer's or an admin's certificate: %w", err)
		}
		if reason == nil || status.Code(err) != codes.DeadlineExceeded && ctx.Err() == nil { // The end of the wait says less than a refusal.
			reason = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no control node answers at %s; is the cluster running? %w", strings.Join(addrs, ","), reason)
		case <-time.After(hedgeDelay):
		}
	}
	c.header = &pdpb.RequestHeader{ClusterId: found.GetHeader().GetClusterId()}
	for _, member := range append(found.GetMembers(), found.GetLeader()) {
		err = errors.Join(err, add(member.GetClientUrls()))
	}
	return err
}

// Dial returns a connection for TiKV's protocol that reconnects promptly.
func Dial(addr string, tlsConfig *tls.Config, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	creds := insecure.NewCredentials()
	if tlsConfig != nil {
		creds = credentials.NewTLS(tlsConfig)
	}
	return grpc.NewClient("passthrough:///"+addr, append([]grpc.DialOption{
		grpc.WithTransportCredentials(creds),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(redial.TCP),
		// A late request ends only its stream, and the next would open on the same silent connection.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		// Fixed windows spare the pings with which gRPC would size them.
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 300 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}, opts...)...)
}

// Close ends the connection. Requests for timestamps that still wait are never answered.
func (c *Conn) Close() {
	c.stop()
	for _, node := range c.nodes {
		_ = node.Close()
	}
	c.workers.Wait()
}

// Header returns the header that requests must carry.
func (c *Conn) Header() *pdpb.RequestHeader { return c.header }

// A Reply is any answer of the PD protocol.
type Reply interface {
	GetHeader() *pdpb.ResponseHeader
}

// Invoke makes a call that changes nothing, and fills reply with the first good answer.
func (c *Conn) Invoke(ctx context.Context, method string, req any, reply Reply) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	type answer struct {
		node  int
		reply Reply
		took  time.Duration
		err   error
	}
	answers := make(chan answer, len(c.nodes))
	first, asked := int(c.favourite.Load()), 0
	askUpTo := func(n int) {
		for ; asked < n; asked++ {
			a := answer{node: (first + asked) % len(c.nodes), reply: reflect.New(reflect.TypeOf(reply).Elem()).Interface().(Reply)}
			node := c.nodes[a.node]
			go func() {
				began := time.Now()
				a.err = node.Invoke(ctx, method, req, a.reply)
				a.took = time.Since(began)
				answers <- a
			}()
		}
	}
	askUpTo(1)
	late := time.NewTimer(c.usual.hedgeAfter())
	defer late.Stop()
	var err error
	for failed := 0; failed < len(c.nodes); askUpTo(len(c.nodes)) {
		select {
		case <-late.C:
		case a := <-answers:
			if err = refusal(a.reply, a.err); err == nil {
				c.favourite.Store(int32(a.node))
				c.usual.observe(a.took)
				reflect.ValueOf(reply).Elem().Set(reflect.ValueOf(a.reply).Elem())
				return nil
			}
			if failed++; status.Code(err) == codes.Unimplemented {
				return err // The others would say the same.
			}
		}
	}
	return err
}

func refusal(reply Reply, err error) error {
	if err != nil {
		return err
	}
	if e := reply.GetHeader().GetError(); e != nil {
		return fmt.Errorf("control refused: %s (%s)", e.GetMessage(), e.GetType())
	}
	return nil
}
