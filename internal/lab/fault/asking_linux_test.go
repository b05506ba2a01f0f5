package fault

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// The secondary's store holds no replica of the primary's range, so only its own
// questions can tell it that the leader it knows is of no more use.
func TestALiveTransactionIsPassedAndSparedWhenItsPrimarysLeader(t *testing.T) {
	for name, harm := range map[string]func(r *Rig, leader *cluster.Node, followers []string){
		"falls silent": func(_ *Rig, leader *cluster.Node, _ []string) { leader.Pause() },
		"is cut off from its followers": func(r *Rig, leader *cluster.Node, followers []string) {
			r.network.Apply(Rule{From: followers, To: []string{leader.Name}, Cut: true})
			r.network.Apply(Rule{From: []string{leader.Name}, To: followers, Cut: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			r, err := NewRig(cluster.Config{Binary: clustertest.Binary(t), Stores: 4})
			check(err)
			defer r.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			check(r.Start())
			check(r.WaitReady(ctx))
			if err := r.canTellDiallers(); err != nil {
				clustertest.Unsupported(t, err)
			}
			admin, err := client.NewAdmin(client.AdminConfig{Control: r.ControlAddrs()})
			check(err)
			defer admin.Close()
			db, err := kv.Open(ctx, kv.Config{Control: r.ControlAddrs()})
			check(err)
			defer db.Close()

			primary, secondary := []byte("a"), []byte("z")
			check(admin.Split(ctx, []byte("m")))
			home, err := admin.Transfer(ctx, primary, 0) // The balancer now leaves it alone.
			check(err)
			status, err := admin.WaitReady(ctx, len(r.Stores), 0)
			check(err)
			var leader *cluster.Node
			var followers []string
			for _, s := range status.Stores {
				switch n := r.NodeAt(s.Address); {
				case s.ID == home.Leader:
					leader = n
				case slices.Contains(home.Voters, s.ID):
					followers = append(followers, n.Name)
				default:
					_, _ = admin.Move(ctx, secondary, 0, s.ID) // The balancer may have done so.
					_, err = admin.Transfer(ctx, secondary, s.ID)
					check(err)
				}
			}

			txn, err := db.Begin()
			check(err)
			check(txn.Set(primary, primary))
			check(txn.Set(secondary, secondary))
			committer, err := transaction.TxnProbe{KVTxn: txn}.NewCommitter(0)
			check(err)
			committer.SetPrimaryKey(primary)
			committer.SetLockTTL(uint64(time.Hour.Milliseconds()))
			check(committer.PrewriteAllMutations(ctx))
			// An audit waits until its keys are resolved.
			auditNow := func(want uint64) uint64 {
				t.Helper()
				now, err := db.GetTimestamp(ctx)
				check(err)
				sum, err := admin.Audit(ctx, client.Timestamp(txn.StartTS()), client.Timestamp(now), client.Keys{})
				if check(err); sum.Count != want {
					t.Fatalf("the audit has %d changes, want %d", sum.Count, want)
				}
				return now
			}
			stale := auditNow(0)
			harm(r, leader, followers)
			time.Sleep(time.Second) // Past anything that the old leader could still promise.
			auditNow(0)
			committer.SetCommitTS(stale) // It is turned back, and the client takes another.
			check(committer.CommitMutations(ctx))
			auditNow(2)
		})
	}
}
