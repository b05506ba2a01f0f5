package oracle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A store asks all control nodes for a session at once, and takes the first. The others
// wait for relayAfter before they offer to relay, so that the oracle wins if the store reaches it.
const relayAfter = 100 * time.Millisecond

// A request that waits looks again firstLook after the holder has changed, and then ever less often.
const firstLook = time.Millisecond

var errNotRelayed = errors.New("the oracle has not accepted a relayed session")

// Session serves a store's session. It waits until this node is the oracle, or can relay to it.
func (o *Oracle) Session(stream pb.Sequencer_SessionServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	var holder string
	var since time.Time
	for pause := firstLook; ; pause = min(2*pause, relayAfter/2) {
		_, tenure := o.relay.tenure()
		if cluster := o.cfg.Quorum.ClusterID(); first.ClusterId != cluster {
			return fmt.Errorf("this node belongs to cluster %d, not %d", cluster, first.ClusterId)
		}
		if t := o.term.Load(); t != nil {
			if _, ok := (office{t}).Take(1); ok {
				return t.desk.serve(stream)
			}
		}
		if now, alive := o.Holder(); now != holder || !alive || now == o.cfg.Address {
			holder, since = now, time.Now()
		} else if first.MayRelay && time.Since(since) >= relayAfter {
			if err := o.relaySession(stream, holder); !errors.Is(err, errNotRelayed) {
				return err
			}
			since = time.Now()
		}
		select {
		case <-time.After(pause):
		case <-tenure.Done():
			pause = firstLook
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// relaySession passes messages between a store and the holder, until either ends or the holder changes.
func (o *Oracle) relaySession(store pb.Sequencer_SessionServer, holder string) error {
	ctx, end := context.WithCancel(store.Context())
	defer end()
	known, tenure := o.relay.tenure()
	conn, err := o.cfg.Dial(holder)
	if err != nil || known != holder {
		return errNotRelayed
	}
	defer context.AfterFunc(tenure, end)()
	oracle, err := pb.NewSequencerClient(conn).Session(ctx)
	if err != nil || oracle.Send(&pb.SessionUp{ClusterId: o.cfg.Quorum.ClusterID()}) != nil {
		return errNotRelayed
	}
	if _, err := oracle.Recv(); err != nil {
		return errNotRelayed
	}
	if err := store.Send(&pb.SessionDown{Relayed: true}); err != nil {
		return err
	}
	// Returning ends the store's stream, and with it this goroutine.
	go func() {
		defer end()
		_ = pass(store.Recv, oracle.Send) // The other direction then fails too.
	}()
	return pass(oracle.Recv, store.Send)
}

// tenure returns the holder, and a context that ends when that changes.
func (r *relay) tenure() (string, context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holder, cmp.Or(r.ctx, context.Background())
}

func pass[M any](receive func() (M, error), send func(M) error) error {
	for {
		m, err := receive()
		if err != nil {
			return err
		}
		if err := send(m); err != nil {
			return err
		}
	}
}
