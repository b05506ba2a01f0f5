//go:build integration

package hostile

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

func startLoneControl(t *testing.T) (*cluster.Cluster, *cluster.Node) {
	c, err := cluster.New(cluster.Config{Binary: clustertest.Binary(t), Controls: 1})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	check(t, c.Controls[0].Start())
	check(t, c.Controls[0].WaitHealthy(t.Context()))
	return c, c.Controls[0]
}

// crowdCalls makes so many calls at once on each of 32 connections, again and again for some seconds.
func crowdCalls(ctx context.Context, t *testing.T, n *cluster.Node, each int, call func(context.Context, *grpc.ClientConn)) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var wg sync.WaitGroup
	defer wg.Wait()
	for range 32 {
		conn, err := rpc.Dial(n.Listen, nil)
		if err != nil {
			t.Error(err)
			return
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		for range each {
			wg.Go(func() {
				for ctx.Err() == nil {
					call(ctx, conn)
				}
			})
		}
	}
}

// Each level of a request takes a few bytes on the wire, and a kilobyte of the decoder's stack.
func TestANestedRequestOfAMethodThatIsNotServedTakesNoMemory(t *testing.T) {
	_, victim := startLoneControl(t)
	nested := &etcdserverpb.TxnRequest{}
	for range 4000 {
		nested = &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: nested}}}}
	}
	request, err := proto.Marshal(nested)
	check(t, err)
	mustStayUnder(t, victim, 512*mib, func(ctx context.Context) {
		crowdCalls(ctx, t, victim, 8, func(ctx context.Context, conn *grpc.ClientConn) {
			// The request is never said to be the last.
			stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/etcdserverpb.KV/Txn")
			if err == nil && stream.SendMsg((*raw)(&request)) == nil {
				_ = stream.RecvMsg(new(raw)) // It can only fail.
			}
		})
	})
}

// A reply is charged only once it has been built.
func TestManyScansOfRangesAtOnceCannotMakeControlHoldGigabytes(t *testing.T) {
	const ranges = 2048
	c, victim := startLoneControl(t)
	controltest.NewStores(t, c.ControlAddrs()).Add(3, 3)
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	check(t, err)
	defer admin.Close()
	_, err = admin.WaitReady(t.Context(), 3, 0)
	check(t, err)
	var keys [][]byte
	for i := range ranges {
		keys = append(keys, fmt.Appendf(nil, "%0500d", i))
	}
	check(t, admin.Split(t.Context(), keys...))
	request, err := (&pdpb.ScanRegionsRequest{Limit: ranges}).Marshal()
	check(t, err)
	mustStayUnder(t, victim, maxResident, func(ctx context.Context) {
		crowdCalls(ctx, t, victim, 128, func(ctx context.Context, conn *grpc.ClientConn) {
			_ = conn.Invoke(ctx, "/pdpb.PD/ScanRegions", (*raw)(&request), new(raw)) // It may be dropped.
		})
	})
}

// Each stream asks for more timestamps than the oracle has, and meanwhile sends all that its window allows.
// The door keeps closing connections, so most of what control holds is garbage.
func TestAFloodOfTimestampStreamsTakesNoMoreOfControlThanAStoreMayHold(t *testing.T) {
	c, victim := startLoneControl(t)
	controltest.NewStores(t, c.ControlAddrs()).Add(3, 3)
	request, err := (&pdpb.TsoRequest{Count: oracle.MaxCount, DcLocation: strings.Repeat("x", 200)}).Marshal()
	check(t, err)
	mustStayUnder(t, victim, 1126*mib, func(ctx context.Context) {
		for range 3 {
			crowdCalls(ctx, t, victim, 512, func(ctx context.Context, conn *grpc.ClientConn) {
				stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/pdpb.PD/Tso")
				for err == nil {
					err = stream.SendMsg((*raw)(&request))
				}
			})
		}
	})
}
