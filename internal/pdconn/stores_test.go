package pdconn

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
)

// A roster is a control node that lists a hundred stores, knows of any other, and counts its calls.
type roster struct {
	pdpb.UnimplementedPDServer
	delay time.Duration
	calls atomic.Int64
}

func storeAt(id uint64) *metapb.Store { return &metapb.Store{Id: id, Address: fmt.Sprint("store", id)} }

func (r *roster) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	return &pdpb.GetMembersResponse{}, nil
}

func (r *roster) GetStore(_ context.Context, req *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	r.calls.Add(1)
	time.Sleep(r.delay)
	return &pdpb.GetStoreResponse{Store: storeAt(req.StoreId)}, nil
}

func (r *roster) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	r.calls.Add(1)
	all := &pdpb.GetAllStoresResponse{}
	for id := range uint64(100) {
		all.Stores = append(all.Stores, storeAt(id+1))
	}
	return all, nil
}

// open serves the roster at so many addresses.
func (r *roster) open(t *testing.T, nodes int) *Conn {
	var addrs []string
	for range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		pdpb.RegisterPDServer(server, r)
		go func() { _ = server.Serve(l) }()
		t.Cleanup(server.Stop)
		addrs = append(addrs, l.Addr().String())
	}
	c, err := Open(t.Context(), addrs, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestTriesAtDeadStoresShareOneCallASecond(t *testing.T) {
	t.Parallel()
	r := &roster{}
	c, began := r.open(t, 1), time.Now()
	ask := func(id uint64) {
		if store, err := c.Store(t.Context(), id); err != nil || store.Address != storeAt(id).Address {
			t.Errorf("store %d is %v: %v", id, store, err)
		}
	}
	var wg sync.WaitGroup
	for id := range uint64(100) {
		wg.Go(func() {
			for range 20 {
				ask(id + 1)
			}
		})
	}
	wg.Wait()
	if calls, most := r.calls.Load(), 1+int64(time.Since(began)/listLife); calls > most {
		t.Errorf("control got %d calls, and should have got at most %d", calls, most)
	}
	ask(101)
}

// Otherwise a control that is slow gets three times the calls.
func TestCallsAreNotHedgedWhileAllNodesAreSlow(t *testing.T) {
	t.Parallel()
	var usual answerTime
	for range 20 {
		usual.observe(3 * hedgeDelay)
	}
	if got := usual.hedgeAfter(); got <= 3*hedgeDelay || got > maxHedgeDelay {
		t.Errorf("with answers after %s, calls are hedged after %s", 3*hedgeDelay, got)
	}
	for range 40 {
		usual.observe(time.Millisecond)
	}
	if got := usual.hedgeAfter(); got != hedgeDelay {
		t.Errorf("with quick answers, calls are hedged after %s", got)
	}

	c := (&roster{delay: 3 * hedgeDelay}).open(t, 3)
	for range 4 {
		if _, err := c.Store(t.Context(), 101); err != nil {
			t.Fatal(err)
		}
	}
	if got := c.usual.hedgeAfter(); got <= hedgeDelay {
		t.Errorf("after slow answers, calls are still hedged after %s", got)
	}
}
