// Package redial makes connections that are replaced when they die, by ones that may lead elsewhere.
//
// A firewall can forget a connection without a word, and a host that is paused still accepts new ones.
// A client that only repeats its request would meet the same silence each time.
package redial

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	connectTimeout = 10 * time.Second
	// turnTimeout is how long the address whose turn it is has to accept, before the name's others are tried.
	turnTimeout = time.Second

	handshakeTimeout = 10 * time.Second
	idleTimeout      = 90 * time.Second
	// An HTTP/2 connection is pinged after pingAfter of silence. The wait for an answer allows for a narrow link that an upload fills.
	pingAfter, pingTimeout = 15 * time.Second, 30 * time.Second
)

// keepAlive has the kernel probe a connection on which nothing is being sent.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 4}

// lookUp is replaced by tests.
var lookUp = net.DefaultResolver.LookupNetIP

// Transport returns net/http's default transport, but [Probed].
func Transport() *http.Transport { return Probed(http.DefaultTransport.(*http.Transport).Clone()) }

// Probed has t use [Dial], and give up connections that have died. It returns t.
// Requests still need a deadline, since only that ends an HTTP/1.1 connection that dies amid an upload.
func Probed(t *http.Transport) *http.Transport {
	t.DialContext = Dial
	t.TLSHandshakeTimeout = cmp.Or(t.TLSHandshakeTimeout, handshakeTimeout)
	t.IdleConnTimeout = cmp.Or(t.IdleConnTimeout, idleTimeout)
	// A request that times out ends only its stream, and the next would use the same connection.
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout}
	return t
}

// Dial connects to address. If its host is a name with several addresses, each call begins with the one that has waited longest for its turn.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAlive}
	host, port, _ := net.SplitHostPort(address) // The dialer reports a bad address, and a name that cannot be resolved.
	if found, _ := lookUp(ctx, "ip", host); len(found) > 1 {
		brief, cancel := context.WithTimeout(ctx, turnTimeout)
		defer cancel()
		if conn, err := dialer.DialContext(brief, network, net.JoinHostPort(turns.next(address, found).String(), port)); err == nil {
			return conn, nil
		}
	}
	return dialer.DialContext(ctx, network, address)
}

// TCP is [Dial] as gRPC takes it.
func TCP(ctx context.Context, address string) (net.Conn, error) { return Dial(ctx, "tcp", address) }

// TLS is [Dial] with a handshake. Unless config has a ServerName, the certificate must be for address's host.
func TLS(ctx context.Context, network, address string, config *tls.Config) (net.Conn, error) {
	socket, err := Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address) // It has just been dialled.
	config = config.Clone()
	config.ServerName = cmp.Or(config.ServerName, host)
	secure := tls.Client(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return secure, nil
}

// turns is shared, since a client may replace its whole pool of connections after a failure.
var turns = rota{dialled: map[string][]netip.Addr{}}

type rota struct {
	mu      sync.Mutex
	dialled map[string][]netip.Addr // For each name, those of its present addresses that have had a turn, the latest last.
}

// next picks among the addresses of the resolver's first family, since the machine may have no route for the other.
func (r *rota) next(name string, found []netip.Addr) netip.Addr {
	r.mu.Lock()
	defer r.mu.Unlock()
	dialled := slices.DeleteFunc(r.dialled[name], func(a netip.Addr) bool { return !slices.Contains(found, a) })
	is4 := found[0].Unmap().Is4()
	usable := slices.DeleteFunc(slices.Clone(found), func(a netip.Addr) bool { return a.Unmap().Is4() != is4 })
	pick := slices.MinFunc(usable, func(a, b netip.Addr) int { return slices.Index(dialled, a) - slices.Index(dialled, b) })
	r.dialled[name] = append(slices.DeleteFunc(dialled, func(a netip.Addr) bool { return a == pick }), pick)
	return pick.Unmap()
}
