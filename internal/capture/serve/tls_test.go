package serve_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// startSecure starts a front with TLS, and returns a way to call it. A consumer may read load/.
func (w *world) startSecure(edit ...func(*serve.Config)) func(role certs.Role, name string) pb.FeedClient {
	ca := certstest.New(w.t)
	w.security.Certs = ca.Path(certs.Node, "capture")
	f := w.start(unsharded, edit...)
	return func(role certs.Role, name string) pb.FeedClient {
		var prefixes []string
		if role == certs.Consumer {
			prefixes = []string{"load/"}
		}
		conn := must(rpc.Dial(f.addr, ca.Dir(role, name, prefixes...)))
		w.t.Cleanup(func() { conn.Close() })
		return pb.NewFeedClient(conn)
	}
}

var loads = &pb.FeedKeys{Start: []byte("load/"), End: []byte("load0")}

func TestHeartbeatsNameATransactionOnlyToThoseWhoMayReadEveryKey(t *testing.T) {
	w := newWorld(t)
	w.heldByTxn, w.stuckAt = 77, w.tick()
	as := w.startSecure()
	for role, want := range map[certs.Role]uint64{certs.Admin: 77, certs.Consumer: 0} {
		stream := must(as(role, "x").Read(testContext(t), &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads}))
		var held *pb.FeedHeldBy
		for held.GetRange() == 0 {
			held = must(stream.Recv()).GetHeartbeat().GetHeldBy()
		}
		if held.GetTxn() != want {
			t.Errorf("the %s was told %v", role, held)
		}
	}
}

type talkativeStores struct{ *world }

var errQuotesAKey = errors.New(`range ["bid/secret", "m") has no leader`)

func (talkativeStores) Sum(context.Context, backfill.Keys, timestamp.TS, timestamp.TS) (change.Sum, error) {
	return change.Sum{}, errQuotesAKey
}

func (talkativeStores) Rows(context.Context, backfill.Keys, timestamp.TS, func(client.Block) error) error {
	return errQuotesAKey
}

func TestErrorsQuoteKeysOnlyToThoseWhoMayReadEveryKey(t *testing.T) {
	w := newWorld(t)
	as := w.startSecure(func(c *serve.Config) { c.History = talkativeStores{w} })
	for role, told := range map[certs.Role]bool{certs.Admin: true, certs.Consumer: false} {
		feed := as(role, "x")
		_, audit := feed.Audit(testContext(t), &pb.FeedAuditRequest{Until: uint64(w.tick()), Keys: loads})
		stream, snapshot := feed.Read(testContext(t), &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads, Snapshot: true})
		for snapshot == nil {
			_, snapshot = stream.Recv()
		}
		for _, err := range []error{audit, snapshot} {
			if err == nil || strings.Contains(err.Error(), "secret") != told {
				t.Errorf("the %s was told: %v", role, err)
			}
		}
	}
}

func TestOneCertificateCannotTakeEveryFeed(t *testing.T) {
	as := newWorld(t).startSecure(func(c *serve.Config) { c.MaxFeeds = 4 })
	open := func(name string) error {
		_, err := must(as(certs.Consumer, name).Read(testContext(t), &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads})).Recv()
		return err
	}
	if err := errors.Join(open("greedy"), open("greedy")); err != nil {
		t.Fatal(err)
	}
	if err := open("greedy"); err == nil || !strings.Contains(err.Error(), "half") {
		t.Errorf("a third feed got %v", err)
	}
	if err := open("other"); err != nil {
		t.Error(err)
	}
}
