package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A node that is short of CPU keeps HTTP requests in the line for turns, which serves the oldest first. Only refusals keep that
// line short, and the HTTP server's cost half as much as a commit does. So a connection that has been refused leaves that
// server for the porch, where a refusal is one read and one write. See journal/the-writers-window.md.

const (
	// The line is short while it has fewer requests than are served in linePeriod, or than leastLine, and long at twice that.
	// An overload begins once a long line has not shrunk for that period, as a burst's does. It ends when nothing has been refused for calmTime.
	// Meanwhile connections go to the porch while the line is long, and leave it when it is short. Each move costs more than a refusal.
	linePeriod, leastLine, calmTime = 400 * time.Millisecond, 256, time.Second
	// A connection leaves after maxPorchTime in any case, or the same callers might always be refused.
	maxPorchTime = 5 * time.Second
	// refusalGap lies between two answers on the porch. It paces callers that try again at once.
	refusalGap = 250 * time.Millisecond
	// maxPorchBytes is the longest request that is refused there.
	maxPorchBytes = 4 << 10
)

// ErrOverloaded answers a request that has had no effect.
var ErrOverloaded = httpapi.Unavailable("the cluster or this node is overloaded, so nothing was written; try again later")

var overloadedReply = sync.OnceValue(func() []byte {
	var wire bytes.Buffer
	reply := ErrOverloaded.Response()
	reply.Close = false
	_ = reply.Write(&wire) // A buffer takes all.
	return wire.Bytes()
})

// RefuseInOverload names routes whose requests get ErrOverloaded while this node has long been short of CPU. Call it before Serve.
func (n *Node) RefuseInOverload(routes ...string) {
	n.overload.routes, n.overload.calm = routes, calmTime
}

// An overload decides which requests are refused. It is given the time.
type overload struct {
	routes []string
	calm   time.Duration // It is calmTime, unless a test has changed that.

	mu              sync.Mutex
	looked, refused time.Time
	lastLine        int // At that look.
	served, usual   int // Since that look, and in a usual period.
}

// refuses judges a request that has had its turn. line is how many wait behind it.
func (o *overload) refuses(line int, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if since := now.Sub(o.looked); since >= linePeriod {
		lately := int(time.Duration(o.served) * linePeriod / since)
		o.usual = max(lately, (o.usual+lately)/2)
		if stalled := since > 4*linePeriod; !stalled && line >= 2*o.short() && o.lastLine >= o.short() && line >= o.lastLine {
			o.refused = now
		}
		o.looked, o.lastLine, o.served = now, line, 0
	}
	if o.refusesLocked(line >= 2*o.short(), now) {
		return true
	}
	o.served++
	return false
}

// keepsOut judges a request on the porch.
func (o *overload) keepsOut(line int, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.refusesLocked(line >= o.short(), now)
}

func (o *overload) lasts(now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return now.Sub(o.refused) < o.calm
}

func (o *overload) short() int { return max(o.usual, leastLine) }

func (o *overload) refusesLocked(full bool, now time.Time) bool {
	if !full || now.Sub(o.refused) >= o.calm {
		return false
	}
	o.refused = now
	return true
}

// refuseIfOverloaded reports whether it has answered a client's request.
func (n *Node) refuseIfOverloaded(c *conn, route string, w http.ResponseWriter, r *http.Request) bool {
	if !slices.Contains(n.overload.routes, route) || !n.overload.refuses(n.limiter.turns.line(), time.Now()) {
		return false
	}
	if r.Close || !r.ProtoAtLeast(1, 1) || r.Method == http.MethodHead || r.ContentLength < 0 || r.ContentLength > maxPorchBytes || r.Header.Get("Expect") != "" {
		n.refused.WithLabelValues(refusedLimit).Inc()
		httpapi.WriteError(w, ErrOverloaded)
		return true
	}
	_, unsent := io.Copy(io.Discard, r.Body)
	_, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		httpapi.WriteError(w, ErrOverloaded)
		return true
	}
	ahead, _ := buffered.Peek(buffered.Reader.Buffered())
	c.unread = slices.Concat(ahead, c.unread)
	c.requestEnded()
	if unsent != nil || n.refuse(c) != nil {
		c.Close()
	} else {
		go n.keepOnPorch(c, refusalGap) // The server frees its buffers once this handler returns.
	}
	return true
}

// passToHTTP takes a new connection.
func (n *Node) passToHTTP(c *conn) {
	if c.isClient() && n.overload.keepsOut(n.limiter.turns.line(), time.Now()) {
		go n.keepOnPorch(c, 0)
	} else {
		n.toHTTP.pass(c)
	}
}

// keepOnPorch refuses a connection's requests until one is to be served, and then gives the connection to the HTTP server.
func (n *Node) keepOnPorch(c *conn, pause time.Duration) {
	defer context.AfterFunc(c.serving, func() { c.Close() })()
	came, request := time.Now(), slices.Grow(c.unread, maxPorchBytes/4)
	c.unread = nil
	err := c.SetReadDeadline(came.Add(idleTimeout))
	// After the pause the next request is mostly there, which saves a read and a wait.
	for err == nil && sleep.For(c.serving, pause) && n.limiter.turns.porch.Wait(c.serving, 1) {
		var plain bool
		if request, plain, err = n.readOnPorch(c, request); err != nil {
			break
		}
		if now := time.Now(); !plain || now.Sub(came) > maxPorchTime || !n.overload.keepsOut(n.limiter.turns.line(), now) {
			c.unread = request
			n.toHTTP.pass(c) // That sets a deadline of its own.
			return
		}
		request, pause, err = request[:0], refusalGap, n.refuse(c)
	}
	c.Close()
}

func (n *Node) refuse(c *conn) error {
	n.refused.WithLabelValues(refusedLimit).Inc()
	_, err := c.Write(overloadedReply())
	return err
}

// readOnPorch adds to what has been read, and reports whether that is exactly one request which may be refused here.
// It gives up after a few reads, since those take no turns.
func (n *Node) readOnPorch(c *conn, read []byte) (_ []byte, plain bool, _ error) {
	const maxReads = 3
	for reads := 0; ; reads++ {
		size, known := plainSize(read, n.overload.routes)
		if known && (size <= len(read) || size > maxPorchBytes) || reads == maxReads || len(read) >= maxPorchBytes {
			return read, known && size == len(read), nil
		}
		read = slices.Grow(read, max(size-len(read), 1))
		got, err := c.read(read[len(read):cap(read)])
		if read = read[:len(read)+got]; err != nil {
			return nil, false, err
		}
	}
}

// plainSize returns the length of the request that text begins with, which is not known until its headers have ended.
// It is 0 unless the request is for one of the routes, and so plain that nobody could see another end in it.
func plainSize(text []byte, routes []string) (size int, known bool) {
	head, _, known := bytes.Cut(text, []byte("\r\n\r\n"))
	if !known {
		return 0, bytes.Contains(text, []byte("\n\n"))
	}
	first, headers, _ := bytes.Cut(head, []byte("\r\n"))
	target, current := bytes.CutSuffix(first, []byte(" HTTP/1.1"))
	target, _, _ = bytes.Cut(target, []byte("?"))
	if !current || !slices.Contains(routes, string(target)) || bytes.Count(head, []byte("\n")) != bytes.Count(head, []byte("\r\n")) {
		return 0, true
	}
	body := -1
	for header := range bytes.SplitSeq(headers, []byte("\r\n")) {
		name, value, _ := bytes.Cut(header, []byte(":"))
		value = bytes.Trim(value, " ")
		is := func(field []byte, word string) bool {
			return len(field) == len(word) && bytes.EqualFold(field, []byte(word))
		}
		switch {
		case bytes.ContainsAny(name, " \t\r"), is(name, "Transfer-Encoding"), is(name, "Expect"), is(name, "Connection") && !is(value, "keep-alive"):
			return 0, true
		case is(name, "Content-Length"):
			length, err := strconv.ParseUint(string(value), 10, 16)
			if err != nil || body >= 0 {
				return 0, true
			}
			body = int(length)
		}
	}
	return len(head) + len("\r\n\r\n") + max(body, 0), true
}
