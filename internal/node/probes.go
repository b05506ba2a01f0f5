package node

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/rangefeed/rangefeed/internal/httpapi"
)

// /livez and /readyz are for supervisors such as the kubelet, which have no certificate.

// maxProbeBytes is the most that is read from a caller without one.
const maxProbeBytes = 4 << 10

var (
	errNotServing    = errors.New("this node is not serving yet; its log says what it waits for")
	errNoCertificate = errors.New("this node needs a client certificate from its own authority (--certs DIR) for all but /livez and /readyz")
)

// SetCatchUpCheck gives /readyz a further condition. The check returns why the node has yet to catch up, or nil.
// It must be cheap, since anybody may ask, and must be set before Serve.
func (n *Node) SetCatchUpCheck(check func() error) { n.catchUpCheck = check }

func isProbe(path string) bool { return path == "/livez" || path == "/readyz" }

// probe returns why the probe at a path fails, or nil.
func (n *Node) probe(path string) error {
	if err := n.Stuck(); err != nil || path == "/livez" {
		return err
	}
	if !n.ready.Load() {
		return errNotServing
	}
	if n.catchUpCheck == nil {
		return nil
	}
	return n.catchUpCheck()
}

func (n *Node) serveProbe(w http.ResponseWriter, r *http.Request) error {
	if err := n.probe(r.URL.Path); err != nil {
		return httpapi.Unavailable("%v", err)
	}
	fmt.Fprintln(w, "ok")
	return nil
}

// answerStranger answers one request of a caller that has shown no certificate. Its connection
// reaches neither server, and it is not told why a probe fails.
func (n *Node) answerStranger(c net.Conn) {
	r, err := http.ReadRequest(bufio.NewReader(io.LimitReader(c, maxProbeBytes)))
	switch {
	case err != nil || !isProbe(r.URL.Path) || r.Method != http.MethodGet && r.Method != http.MethodHead:
		n.refused.WithLabelValues(refusedCertificate).Inc()
		turnAway(c, httpapi.Forbidden("%v", errNoCertificate))
	case n.probe(r.URL.Path) != nil:
		turnAway(c, httpapi.Unavailable("not ready; ask with a certificate for the reason"))
	default:
		const ok = "ok\n"
		reply := http.Response{
			StatusCode: http.StatusOK, ProtoMajor: 1, ProtoMinor: 1, Request: r, Close: true, Header: httpapi.UncachedHeader(),
			ContentLength: int64(len(ok)), Body: io.NopCloser(strings.NewReader(ok)),
		}
		_ = reply.Write(c) // The connection is closed either way.
	}
}
