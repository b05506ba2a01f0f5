//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// allowUnsafeClients has the stores take TiKV's Python client, and the scans and deletes of its Java client.
var allowUnsafeClients = map[cluster.Role][]string{cluster.Store: {"--allow-unsafe-clients"}}

// transactions reads what has been committed under a prefix since from.
func (l *lab) transactions(t *testing.T, prefix string, from client.Timestamp) (all []client.Transaction) {
	r, err := l.feed.Read(t.Context(), client.Options{From: &from, Until: new(l.now(t)), Keys: client.Keys{Prefix: []byte(prefix)}})
	must(t, err)
	for txn, err := range r.Transactions(t.Context()) {
		must(t, err)
		all = append(all, txn)
	}
	return all
}

func TestStockClientsCommitsComeOutOfTheFeed(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Controls: 3, Captures: 1, Args: allowUnsafeClients})
	control := strings.Join(l.ControlAddrs(), ",")
	l.rangefeed(t, "range", "split", "java/m", "python/m", "usertable:user5", "--scatter", "--control", control).expectExit(t, 0, "")

	for language, cmd := range map[string]*exec.Cmd{
		"python": exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "write.py")),
		"java":   outside.Java("tikv", "Write"),
	} {
		t.Run(language, func(t *testing.T) {
			// Each transaction crosses two ranges.
			want := []string{fmt.Sprintf("%s/a=1,%[1]s/z=2", language), fmt.Sprintf("%s/a=3,%[1]s/b=4,%[1]s/y=5", language)}
			from := l.now(t)
			cmd.Args = slices.Concat(cmd.Args, []string{control}, want)
			start(t, cmd).expectExit(t, 0, fmt.Sprintf("%s/a=3\n%[1]s/b=4\n%[1]s/y=5\n%[1]s/z=2\n", language))
			var got []string
			for _, txn := range l.transactions(t, language+"/", from) {
				var writes []string
				for _, c := range txn.Changes {
					writes = append(writes, fmt.Sprintf("%s=%s", c.Key, c.Value))
				}
				got = append(got, strings.Join(writes, ","))
			}
			if !slices.Equal(got, want) {
				t.Errorf("the feed has %q, want %q", got, want)
			}
		})
	}

	t.Run("go-ycsb", func(t *testing.T) {
		const records = 500
		from := l.now(t)
		ycsb := func(phase, reports string) {
			p := start(t, exec.Command(outside.Fetched("ycsb", "go-ycsb"), phase, "tikv", "--threads", "4",
				"-p", "tikv.pd="+control, "-p", "tikv.type=txn", "-p", fmt.Sprint("recordcount=", records), "-p", "operationcount=1000",
				"-p", "readproportion=0.4", "-p", "updateproportion=0.5", "-p", "scanproportion=0.1", "-p", "maxscanlength=20"))
			p.expectExit(t, 0, reports)
			// An update may lose a conflict. Nothing else may fail.
			if strings.Contains(strings.ReplaceAll(p.output(), "UPDATE_ERROR", ""), "_ERROR") {
				t.Errorf("go-ycsb %s had errors", phase)
			}
		}
		ycsb("load", "INSERT")
		if n := len(l.transactions(t, "usertable", from)); n != records {
			t.Fatalf("the feed has %d of the %d inserts", n, records)
		}
		ycsb("run", "UPDATE")
		r := newReplay()
		for _, txn := range l.transactions(t, "usertable", from) {
			for _, c := range txn.Changes {
				r.add(t, c)
			}
		}
		must(t, atLeast(int(r.log.Count), records+1))
		sameRows(t, r.rows, l.scan(t, "usertable", l.now(t)))
	})
}

// The dead transaction's heartbeats keep the feed from ending it, but do not lengthen its life. So only the client can end it.
func TestStockClientsEndAnExpiredLockInTheirWay(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1, Args: allowUnsafeClients})
	send := func(ctx context.Context, cmd tikvrpc.CmdType, request any) (any, error) {
		bo := tikv.NewBackofferWithVars(ctx, 20_000, nil)
		place, err := l.db.GetRegionCache().LocateKey(bo, []byte("dead"))
		if err != nil {
			return nil, err
		}
		reply, err := l.db.SendReq(bo, tikvrpc.NewRequest(cmd, request), place.Region, time.Minute)
		if err != nil {
			return nil, err
		}
		return reply.Resp, nil
	}
	for language, cmd := range map[string]*exec.Cmd{
		"python": exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "write.py")),
		"java":   outside.Java("tikv", "Write"),
	} {
		t.Run(language, func(t *testing.T) {
			began, err := l.db.CurrentTimestamp(oracle.GlobalTxnScope)
			must(t, err)
			primary := []byte("dead/" + language)
			eventually(t, "the locks are taken", func() error {
				reply, err := send(t.Context(), tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
					Mutations:   []*kvrpcpb.Mutation{{Key: primary}, {Key: []byte(language + "/z")}},
					PrimaryLock: primary, StartVersion: began, MinCommitTs: began + 1, LockTtl: 1000,
				})
				if r, _ := reply.(*kvrpcpb.PrewriteResponse); r.GetRegionError() != nil || r.GetErrors() != nil {
					return errors.New(r.String())
				}
				return err
			})
			var beating sync.WaitGroup
			t.Cleanup(beating.Wait)
			beating.Go(func() {
				for sleep.For(t.Context(), 100*time.Millisecond) {
					_, _ = send(t.Context(), tikvrpc.CmdTxnHeartBeat, &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: primary, StartVersion: began})
				}
			})
			cmd.Args = append(cmd.Args, strings.Join(l.ControlAddrs(), ","), fmt.Sprintf("%s/a=1,%[1]s/z=2", language))
			start(t, cmd).expectExit(t, 0, fmt.Sprintf("%s/a=1\n%[1]s/z=2\n", language))
		})
	}
}
