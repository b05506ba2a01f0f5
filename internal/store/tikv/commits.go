package tikv

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/store/transport"
)

// This file serves the commit call. Its requests are charged, refused and answered as those of a batch are.
// Only their way in and out differs: no goroutine is woken for them while the loop has time to read and write them itself.

// maxLoopReplyBytes is the most that the loop encodes and writes to one connection.
const maxLoopReplyBytes = 32 << 10

// A CommitStore is a store whose loop can read and write connections.
type CommitStore interface {
	Store
	Receiver() *transport.Receiver
	// SendSoon is RingSoon, but the loop may have sender try first.
	SendSoon(sender Sender, bell chan<- struct{})
}

// A Sender writes a connection's replies.
type Sender interface {
	// TrySend never waits, and reports whether it has left nothing to do.
	TrySend() bool
}

// A line is one connection of the commit call.
type line struct {
	inbound
	store  CommitStore
	conn   net.Conn
	socket *rpc.Socket

	taken     bool // A frame has been, since the last EndRead.
	heldBytes int  // Charged for a large frame that is arriving. The ledger's mutex guards it.

	writing   sync.Mutex // Guards the rest.
	answers   []answer
	encoded   []byte
	unflushed *parcel // Its bytes are still in the socket's layer.
}

// ServeCommits upgrades a writer's request, and serves the connection until it ends. It calls takeOver once it bounds that itself.
func (s *Server) ServeCommits(w http.ResponseWriter, r *http.Request, store CommitStore, takeOver func(context.Context)) error {
	if theirs := r.Header.Get("Upgrade"); theirs != commitcall.Protocol || r.ContentLength != 0 {
		return httpapi.BadRequest("send Upgrade: %s and no body, not %.100q", commitcall.Protocol, theirs)
	}
	opened, err := s.ledgerOf(store).open(r.Context())
	if err != nil {
		return httpapi.Unavailable("%s", reasons[tooManyStreams].text)
	}
	opened.receiveStall.Store(-1)
	l := &line{inbound: inbound{stream: opened, turn: firstTurn()}, store: store}
	defer l.close()
	conn, early, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer conn.Close()
	takeOver(r.Context())
	l.conn, opened.line, opened.library = conn, l, 0
	if l.socket, err = rpc.SocketOf(conn); err != nil || early.Reader.Buffered() > 0 {
		return nil // There is no longer a reply to put an error in.
	}
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", commitcall.Protocol); err != nil {
		return nil
	}
	ctx, end := context.WithCancel(r.Context())
	context.AfterFunc(ctx, func() { _ = l.socket.Close() }) // Ends a read or a write that waits.
	var workers sync.WaitGroup
	workers.Go(func() {
		defer end()
		store.Receiver().Entertain(conn, l.socket, l)
	})
	workers.Go(func() {
		defer end()
		l.sendAll(ctx)
	})
	select {
	case <-ctx.Done():
	case <-store.Stopped():
		end()
	}
	workers.Wait()
	return nil
}

func (l *line) close() {
	l.stream.close()
	l.holdFrame(0)
	l.writing.Lock()
	defer l.writing.Unlock()
	l.settleUnflushed()
}

// Take implements transport.Guest.
func (l *line) Take(frame []byte, onLoop bool) error {
	id, asked, body, ok := commitcall.SplitFrame[commitcall.Kind](frame)
	if !ok {
		return errMalformed
	}
	kind := partKind
	if asked != commitcall.Part {
		if kind = kindOf(protowire.Number(asked)); !kinds[kind].reads && asked != commitcall.Ping && asked != commitcall.Prewrite {
			kind = 0
		}
	}
	if l.taken = true; !onLoop && l.ledger.turns.due(&l.turn, l.ledger.began) {
		l.takeTurn()
	}
	if err := l.decode(&pending{stream: l.stream, kind: kind}, body); err != nil {
		return err
	}
	l.arrivals[len(l.arrivals)-1].identify(id)
	return nil
}

// EndRead implements transport.Guest.
func (l *line) EndRead(awaitedBytes int, err error) error {
	if len(l.arrivals) > 0 {
		err = l.submitArrivals(err)
	}
	switch {
	case awaitedBytes == 0:
		l.receiveStall.Store(-1)
	case l.taken || l.receiveStall.Load() < 0:
		l.receiveStall.Store(0)
	}
	l.taken = false
	if awaitedBytes > commitcall.LengthBytes+commitcall.MaxRequestBytes {
		return errTooLong
	}
	if awaitedBytes <= bufferBytes {
		awaitedBytes = 0
	}
	if err == nil && !l.holdFrame(awaitedBytes) {
		return errCutOff
	}
	return err
}

// holdFrame charges for the buffer of a large frame, in place of the last. The writer's own limit does not apply, since
// a frame cannot be skipped before it is whole. It reports false if the store has no room.
func (l *line) holdFrame(bytes int) (fits bool) {
	l.ledger.mu.Lock()
	defer l.ledger.unlock()
	account := &l.account.of[bulk]
	if fits = bytes <= l.heldBytes || !l.closed && l.ledger.pools[bulk].Used() <= l.ledger.Limits.Of[bulk].Store; fits {
		account.Charge(bytes - l.heldBytes)
		l.heldBytes = bytes
	} else if !l.closed {
		l.ledger.pressed = true
		l.ledger.counters[storeFull].Inc()
	}
	return fits
}

// TrySend implements Sender.
func (l *line) TrySend() bool {
	if !l.writing.TryLock() {
		return false
	}
	defer l.writing.Unlock()
	if l.unflushed != nil {
		return false
	}
	l.ledger.mu.Lock()
	bytes := 0
	for _, p := range l.ready {
		bytes += p.wireBytes
	}
	var p *parcel
	if bytes <= maxLoopReplyBytes && len(l.held) == 0 {
		p, l.answers = l.pack(l.answers[:0])
	}
	left := len(l.ready) > 0
	l.ledger.unlock()
	if p == nil {
		return !left
	}
	if sent, err := l.socket.TryWrite(l.conn, l.encode()); !sent || err != nil {
		l.unflushed = p
		return false
	}
	p.Put(nil)
	return true
}

// sendAll sends the replies that the loop leaves to it, and held refusals, until the connection or ctx ends.
func (l *line) sendAll(ctx context.Context) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		sent, next, err := l.sendSome()
		if err != nil {
			return
		} else if sent {
			continue
		}
		timer.Reset(cmp.Or(next, time.Hour))
		select {
		case <-l.bell:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

func (l *line) sendSome() (sent bool, nextRefusal time.Duration, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	err = l.socket.Flush()
	l.settleUnflushed()
	var p *parcel
	l.ledger.mu.Lock()
	p, l.answers = l.pack(l.answers[:0])
	nextRefusal = l.nextRefusal()
	l.ledger.unlock()
	if p == nil {
		return false, nextRefusal, err
	}
	defer p.Put(nil)
	for piece := range slices.Chunk(l.encode(), pieceBytes) {
		if err == nil {
			_, err = l.conn.Write(piece)
			l.sendStall.Store(0)
		}
	}
	return true, nextRefusal, err
}

func (l *line) settleUnflushed() {
	if l.unflushed != nil {
		l.unflushed.Put(nil)
		l.unflushed = nil
	}
}

// encode returns the frames of the answers that were last packed. They are valid until it is called again.
func (l *line) encode() []byte {
	b := l.encoded[:0]
	for _, a := range l.answers {
		outcome, at := commitcall.Answered, len(b)
		part, _ := a.reply.(*kvrpcpb.PrewriteResponse)
		switch a.kind {
		case partKind:
			outcome = commitcall.OutcomeOf(part)
		case 0:
			outcome = commitcall.Unknown
		}
		if b = commitcall.BeginFrame(b, a.id, outcome); outcome == commitcall.Committed {
			b = binary.BigEndian.AppendUint64(b, part.OnePcCommitTs)
		} else {
			b = appendReply(slices.Grow(b, a.bytes), a)
		}
		commitcall.EndFrame(b[at:])
	}
	if clear(l.answers); cap(l.answers) > maxMessageRefusals {
		l.answers = nil
	}
	if cap(b) <= bufferBytes {
		l.encoded = b
	}
	return b
}

func measurePart(encoded []byte) (bytes int, ok bool) {
	contextBytes, anchors, mutations, err := commitcall.MeasurePart(encoded)
	return len(encoded) + fieldBytes*(anchors+mutations) + expansion*max(contextBytes-plainContextBytes, 0), err == nil
}

func decodePart(encoded []byte) (call, error) {
	req, err := commitcall.DecodePart(encoded)
	if err != nil {
		return call{}, err
	}
	c := prewrite(req)
	c.decoded, c.invalid = req, cmp.Or(c.invalid, checkContext(c.context))
	return c, nil
}
