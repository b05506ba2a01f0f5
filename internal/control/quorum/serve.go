package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

// What the peer port serves beside etcd's own paths.
const (
	helloPath   = "/rangefeed/hello"
	passOnPath  = "/rangefeed/pass-on"
	readmitPath = "/rangefeed/readmit"
	// peerHeader is one that a web page cannot send to another origin unasked.
	peerHeader = "Rangefeed-Peer"
)

// findSelf returns this node's entry in cfg.Peers.
func findSelf(cfg Config) (string, error) {
	if len(slices.Compact(slices.Clone(cfg.Peers))) != len(cfg.Peers) {
		return "", errors.New("--peers lists an address twice")
	}
	own := cfg.PeerAdvertise
	if own == "" {
		own = cfg.PeerListen
	}
	if slices.Contains(cfg.Peers, own) {
		return own, nil
	}
	var matches []string
	if bound, err := net.ResolveTCPAddr("tcp", own); err == nil {
		for _, peer := range cfg.Peers {
			a, err := net.ResolveTCPAddr("tcp", peer)
			if err == nil && a.Port == bound.Port && (a.IP.Equal(bound.IP) || (bound.IP == nil || bound.IP.IsUnspecified()) && isLocal(a.IP)) {
				matches = append(matches, peer)
			}
		}
	}
	if len(matches) != 1 {
		return "", fmt.Errorf("--peers must list this node's own peer address %s; if others dial it by another, name that with --peer-advertise", own)
	}
	return matches[0], nil
}

func isLocal(ip net.IP) bool {
	addrs, _ := net.InterfaceAddrs() // Without any, nothing matches.
	return slices.ContainsFunc(addrs, func(a net.Addr) bool {
		n, ok := a.(*net.IPNet)
		return ok && n.IP.Equal(ip)
	})
}

func (q *Quorum) listen() (err error) {
	if q.listener, err = net.Listen("tcp", q.cfg.PeerListen); err != nil {
		return fmt.Errorf("%w: stop what listens there, or choose another --peer-listen", err)
	}
	if q.cfg.Certs != nil {
		q.listener = tls.NewListener(q.listener, q.cfg.Certs.PeerConfig())
	}
	q.client = rpc.HTTPClient(q.cfg.Certs)
	return nil
}

func (q *Quorum) servePeers(ctx context.Context) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+helloPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := q.cfg.Stuck(); err != nil {
			httpapi.WriteError(w, httpapi.Unavailable("%v", err))
			return
		}
		httpapi.WriteJSON(w, q.hello())
	})
	mux.Handle("POST "+passOnPath, q.forPeer(q.passOn))
	mux.Handle("POST "+readmitPath, q.forPeer(q.readmit))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if m := q.member.Load(); m != nil {
			m.peerHandler.ServeHTTP(w, r)
			return
		}
		// An error status would be final for some of etcd's callers; a broken connection never is.
		panic(http.ErrAbortHandler)
	})
	noBrowsers := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if httpapi.FromBrowser(r) {
			httpapi.WriteError(w, httpapi.Forbidden("this port is for the other control nodes; the web page is on --listen"))
			return
		}
		mux.ServeHTTP(w, r)
	})
	server := &http.Server{Handler: noBrowsers, ReadHeaderTimeout: postTimeout, ErrorLog: slog.NewLogLogger(q.cfg.Log.Handler(), slog.LevelDebug)}
	context.AfterFunc(ctx, func() { server.Close() })
	_ = server.Serve(q.listener) // It returns only when closed.
	q.client.CloseIdleConnections()
}

func (q *Quorum) hello() hello {
	var term uint64
	if m := q.member.Load(); m != nil && m.Server.Lead() != 0 {
		term = max(m.Server.Term(), 1)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return hello{
		Format: identityFormat, Peer: q.self, Address: q.cfg.Address, State: q.state, Nonce: q.disk.Nonce,
		Founders: q.disk.Founders, Age: q.disk.Age, Seen: maps.Clone(q.seen), Log: q.log, Started: q.started,
		Term: term, UnixMicros: q.cfg.Clock().UnixMicro(),
	}
}

// forPeer serves a request from a node that is not running etcd. It first checks
// that there is a quorum, which that node therefore is no part of.
func (q *Quorum) forPeer(do func(ctx context.Context, s *etcdserver.EtcdServer, peer string) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer := r.URL.Query().Get("peer")
		if !slices.Contains(q.others, peer) || r.Header.Get(peerHeader) == "" {
			httpapi.WriteError(w, httpapi.BadRequest("%q is not one of this node's peers", peer))
			return
		}
		q.admit.Lock()
		defer q.admit.Unlock()
		s, err := q.server()
		if err == nil {
			ctx, cancel := context.WithTimeout(r.Context(), passLeadTimeout)
			defer cancel()
			err = s.LinearizableReadNotify(ctx)
		}
		var reply any
		if err == nil {
			reply, err = do(r.Context(), s, peer)
		}
		if err != nil {
			httpapi.WriteError(w, httpapi.Unavailable("%v", err))
			return
		}
		httpapi.WriteJSON(w, reply)
	})
}

// passOn changes the leader. The old one remembers how much of the log the peer
// had, and would tell it to commit entries that a restored disk lacks.
func (q *Quorum) passOn(ctx context.Context, s *etcdserver.EtcdServer, peer string) (any, error) {
	err := errors.New("no other member is up")
	for _, next := range q.cfg.Peers {
		if next != peer && memberAt(s, next) != s.Lead() && (next == q.self || q.hearing(next).fresh()) {
			if err = passLead(ctx, s, next); err == nil {
				break
			}
		}
	}
	return struct{}{}, err
}

// readmit replaces the peer's member by one that has never voted.
func (q *Quorum) readmit(ctx context.Context, s *etcdserver.EtcdServer, peer string) (any, error) {
	if old := memberAt(s, peer); old != 0 {
		if _, err := s.RemoveMember(ctx, old); err != nil {
			return nil, err
		}
	}
	// The id is a hash of these. The log index, unlike a clock, never repeats.
	m := membership.NewMember("", types.URLs{q.peerURL(peer)}, fmt.Sprint(s.AppliedIndex()), new(time.Now()))
	if _, err := s.AddMember(ctx, *m); err != nil {
		return nil, err
	}
	return age{Admitted: s.CommittedIndex()}, nil
}
