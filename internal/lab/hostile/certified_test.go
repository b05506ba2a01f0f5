package hostile

import (
	"context"
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

func TestAnotherCertificateCannotCommitPartOfATransaction(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{TLS: true})
	own, err := certs.Open(c.AdminCerts)
	check(t, err)
	cfg := kv.Config{Control: c.ControlAddrs()}
	cfg.CA, cfg.Cert, cfg.Key = own.Files()
	db, err := kv.Open(t.Context(), cfg)
	check(t, err)
	defer db.Close()
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs(), Certs: c.AdminCerts})
	check(t, err)
	defer admin.Close()
	tg := target{T: t, cluster: c, db: db, admin: admin}
	tg.insist("split", func(ctx context.Context) error { return admin.Split(ctx, []byte("m")) })
	path, err := c.Issue(certs.Identity{Role: certs.Writer, Name: "impostor"})
	check(t, err)
	dir, err := certs.Open(path)
	check(t, err)

	// forge locks the victim's primary if it can, and commits it.
	forge := func(victim handTxn) (refusal *kvrpcpb.KeyError) {
		tg.insist("forge a commit", func(ctx context.Context) error {
			node, region := tg.leader(victim.primary)
			conn, err := rpc.Dial(node.Listen, dir)
			check(t, err)
			defer conn.Close()
			store, lock := tikvpb.NewTikvClient(conn), victim.prewriteOf([]byte("v"), victim.primary)
			lock.Context = region
			if reply, err := store.KvPrewrite(ctx, lock); err != nil || reply.RegionError != nil {
				return errors.Join(err, errors.New(reply.String()))
			}
			reply, err := store.KvCommit(ctx, &kvrpcpb.CommitRequest{Context: region, Keys: [][]byte{lock.PrimaryLock}, StartVersion: victim.start, CommitVersion: tg.now()})
			if refusal = reply.GetError(); err != nil || reply.RegionError != nil || refusal.GetCommitTsExpired() != nil {
				return errors.Join(err, errors.New(reply.String()))
			}
			return nil
		})
		return refusal
	}
	// ended reports whether key has a value, once the stores have ended its lock.
	ended := func(key string) (found bool) {
		tg.insist("read "+key, func(context.Context) error {
			reply := call[kvrpcpb.GetResponse](tg, key, tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: []byte(key), Version: tg.now()})
			if found = !reply.NotFound; reply.Error != nil {
				return errors.New(reply.String())
			}
			return nil
		})
		return found
	}
	// The pushes must cross from one store to another.
	tg.insist("part the leaders", func(ctx context.Context) error {
		left, _ := tg.leader("a")
		if right, _ := tg.leader("n"); left != right {
			return nil
		}
		_, err := admin.Transfer(ctx, []byte("n"), 0)
		return errors.Join(err, errors.New("one store led both ranges"))
	})

	first := tg.begin("a1")
	first.mustLock("a1")
	if forge(first) == nil {
		t.Fatal("the impostor committed the victim's primary")
	}
	first.mustLock("n1")
	if first.mustCommit(); !ended("a1") || !ended("n1") {
		t.Error("a part of the victim's commit is missing")
	}

	second := tg.begin("a2")
	second.mustLock("n2")
	if forge(second); ended("n2") {
		t.Error("the victim's lock was committed with the impostor's primary")
	}
}
