package control_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Nothing else would end the wait of a restarted store: no range gives the store up without a quorum, and
// an empty directory at that address would stand for the store that has taken it.
func TestAStoreWhoseAddressWasTakenCanBeGivenUp(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	ctx, dead, moved, link := bounded(t), f.stores[0], f.stores[1], f.Link()
	dead.Kill()
	moved.Kill()
	must(link.Join(ctx, &pb.JoinRequest{StoreId: moved.ID, Address: dead.Address}))(t)
	controltest.Eventually(t, func() error { return f.admin.LoseStore(ctx, dead.ID) })
	controltest.Eventually(t, func() error {
		if view, _ := link.View(); !view.Stores[dead.ID].GetLost() {
			return fmt.Errorf("the stores are told %v", view.Stores[dead.ID])
		}
		return nil
	})
}

// A store is up from its first greeting, but only its first report says whether it waits for witnesses.
func TestAPeerThatHasYetToSayWhomItWaitsForKeepsNoTimelineGoing(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	ctx, restarted, peer, link := bounded(t), f.stores[0], f.stores[1], f.Link()
	peer.SetStats(nil)
	must(peer.Link.Join(ctx, &pb.JoinRequest{StoreId: peer.ID, Address: peer.Address}))(t)
	time.Sleep(time.Second) // It is heard again.
	must(restarted.Link.Horizon(ctx))(t)
	before := restarted.Link.Timeline()
	restarted.Kill()
	defer time.AfterFunc(time.Second, func() {
		peer.SetStats(&pb.StoreStats{Peers: []*pb.PeerStats{{StoreId: restarted.ID, WaitingReplicas: 1}}})
	}).Stop()
	must(link.Join(ctx, &pb.JoinRequest{StoreId: restarted.ID, Address: restarted.Address}))(t)
	must(link.Horizon(ctx))(t)
	if link.Timeline() == before {
		t.Error("two of three disks may have been set back, and no timeline has begun")
	}
}

// The peer is up, and waits for nobody. But if its disk is an old copy, what it lacks is on the other store alone.
func TestATimelineBeginsIfAStoreRestartsOrIsGivenUpBeforeAPeerHasCaughtUpFromIt(t *testing.T) {
	for name, independent := range map[string]bool{"caught up": true, "behind": false} {
		for event, givenUp := range map[string]bool{"restarts": false, "is given up": true} {
			t.Run(name+", "+event, func(t *testing.T) {
				f := start(t, 1, 3, control.Config{})
				ctx, away, link := bounded(t), f.stores[0], f.Link()
				f.stores[1].SetStats(&pb.StoreStats{Peers: []*pb.PeerStats{{StoreId: away.ID, Independent: true}}})
				f.stores[2].SetStats(&pb.StoreStats{Peers: []*pb.PeerStats{{StoreId: away.ID, Independent: independent}}})
				must(away.Link.Horizon(ctx))(t)
				before := away.Link.Timeline()
				away.Kill()
				if givenUp {
					controltest.Eventually(t, func() error { return f.admin.LoseStore(ctx, away.ID) })
				} else {
					must(link.Join(ctx, &pb.JoinRequest{StoreId: away.ID, Address: away.Address}))(t)
				}
				must(link.Horizon(ctx))(t)
				if same := link.Timeline() == before; same != independent {
					t.Errorf("the timeline has stayed the same: %t", same)
				}
			})
		}
	}
}

// Some of the calls find the store running when they begin, and stopped when their turn to write has come.
func TestATimelineBeginsIfAStoreIsGivenUpJustAsItStops(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	ctx, away, link := bounded(t), f.stores[0], f.Link()
	must(away.Link.Horizon(ctx))(t)
	before := away.Link.Timeline()
	asking, givenUp := context.WithCancel(ctx)
	defer givenUp()
	var operators sync.WaitGroup
	for range 32 {
		operators.Go(func() {
			for asking.Err() == nil {
				if f.admin.LoseStore(asking, away.ID) == nil {
					givenUp()
				}
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	away.Kill()
	operators.Wait()
	must(link.Horizon(ctx))(t)
	if link.Timeline() == before {
		t.Error("no peer has caught up from the store, and no timeline has begun")
	}
}
