package rpc

import (
	"sync"

	"google.golang.org/grpc"
)

// A Pool shares one connection to each address. It is safe for concurrent use.
//
// Where machines are replaced, new addresses keep coming and old ones never return. So
// whenever the pool dials a new address, it closes its connections to those that have left
// the cluster. It thus never holds more than the cluster has had nodes at one time.
type Pool struct {
	dial    func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error)
	members func() []string

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

// NewPool returns an empty pool. members lists the addresses that are now in the cluster.
func NewPool(dial func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error), members func() []string) *Pool {
	return &Pool{dial: dial, members: members, conns: map[string]*grpc.ClientConn{}}
}

// Get returns the connection to an address. The caller must not close it.
func (p *Pool) Get(address string) (*grpc.ClientConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conn := p.conns[address]; conn != nil {
		return conn, nil
	}
	conn, err := p.dial(address)
	if err != nil {
		return nil, err
	}
	p.keepOnlyLocked(p.members())
	p.conns[address] = conn
	return conn, nil
}

// Close closes every connection.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keepOnlyLocked(nil)
}

func (p *Pool) keepOnlyLocked(addresses []string) {
	kept := map[string]*grpc.ClientConn{}
	for _, address := range addresses {
		if conn := p.conns[address]; conn != nil {
			kept[address] = conn
			delete(p.conns, address)
		}
	}
	for _, conn := range p.conns {
		_ = conn.Close() // It fails only if already closed.
	}
	p.conns = kept
}
