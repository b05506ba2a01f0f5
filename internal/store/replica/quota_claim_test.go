package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// shadow has a hostile writer take a lasting lock with the start of tx, but with a primary of its own.
func (c *rig) shadow(tx *client, w txn.Writer, origin txn.Origin) {
	key := fmt.Append(nil, "shadow", tx.start)
	command := from(w, txn.Prewrite(&kvrpcpb.PrewriteRequest{
		PrimaryLock: key, StartVersion: uint64(tx.start), MinCommitTs: uint64(tx.start + 1), LockTtl: uint64(longTTL.Milliseconds()),
		Mutations: []*kvrpcpb.Mutation{{Key: key}},
	}))
	command.Origin = origin
	if reply := c.call(command).(*kvrpcpb.PrewriteResponse); len(reply.Errors) > 0 {
		c.Fatal(reply)
	}
}

func TestALockWithAnothersStartKeepsNoLoanFromTheLastReserve(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.limitLocks(1024)
	c.fill(longTTL)
	c.fill(ordinaryTTL)
	for i := range 64 { // That is more than the host's share.
		tx := c.lockFrom(honestOrigin, longTTL, "z", 3)
		if tx == nil {
			t.Fatalf("it was refused after %d transactions, which have all ended", i)
		}
		c.shadow(tx, 0, 1)
		for k := range 3 {
			c.call(rollbackOf(fmt.Sprint("z", tx.start, "/", k), tx.start))
		}
		c.run(100 * time.Millisecond)
	}
}

func TestALockWithAnothersStartKeepsNoneOfThatWritersShare(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(*rig){
		"of the reserve": func(c *rig) {
			c.limitLocks(1024)
			for range 3 {
				c.hog(greedy, 1, 1024, 0)
			}
		},
		"of a crowd": func(c *rig) { c.open(greedy, 4096) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			fill(c)
			for i := range 80 {
				opened := c.open(modest, 1)
				if len(opened) == 0 {
					t.Fatalf("it was refused after %d transactions, which have all ended", i)
				}
				tx := opened[0]
				c.shadow(tx, firstHoarder+txn.Writer(i), 1)
				tx.commit(tx.primary, c.now())
				c.run(TickInterval)
			}
		})
	}
}

func TestInACrowdEachPrimaryOfOneStartInARangeCountsAgainstItsWriter(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.open(greedy, 4096)
	opened := 0
	for range 10 {
		tx := c.client()
		for i := range 10 {
			tx.primary = ""
			if reply := c.call(from(greedy, tx.prewrite(fmt.Sprint("z", tx.start, "/", i)))).(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 {
				opened++
			}
		}
	}
	if opened != 64 {
		t.Errorf("it opened %d", opened)
	}
}
