package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

const honestOrigin txn.Origin = 100

// lockFrom has a new transaction lock so many keys with a prefix, on a new connection. It returns nil if that is refused.
func (c *rig) lockFrom(origin txn.Origin, ttl time.Duration, prefix string, keys int) *client {
	tx := c.client()
	tx.primary = fmt.Sprint(prefix, tx.start, "/", 0)
	req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(tx.primary), StartVersion: uint64(tx.start), MinCommitTs: uint64(tx.start + 1), LockTtl: uint64(ttl.Milliseconds())}
	for i := range keys {
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: fmt.Append(nil, prefix, tx.start, "/", i)})
	}
	command := tx.own(txn.Prewrite(req))
	if command.Origin = origin; len(c.call(command).(*kvrpcpb.PrewriteResponse).Errors) > 0 {
		return nil
	}
	return tx
}

// fillFrom is fill for a writer that has one origin, and any number of connections. It returns how many keys it locked.
func (c *rig) fillFrom(origin txn.Origin, prefix string) (locked int) {
	for _, ttl := range []time.Duration{longTTL, ordinaryTTL} {
		for _, keys := range []int{1024, 4, 1} {
			for c.lockFrom(origin, ttl, prefix, keys) != nil {
				locked += keys
			}
		}
	}
	return locked
}

// putFrom is tryPut for a writer whose origin is known.
func (c *rig) putFrom(origin txn.Origin, ttl time.Duration) bool {
	tx := c.lockFrom(origin, ttl, "z", 1)
	if tx != nil {
		tx.commit(tx.primary, c.now())
	}
	return tx != nil
}

func TestAWriterOnSevenHostsStopsNoSmallTransactionOfAnotherHost(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.limitLocks(1024)
	// In time the other host uses several times its share. TiKV's Java client asks for an hour.
	for round := range 10 {
		for origin := range txn.Origin(7) {
			c.fillFrom(1+origin, "a")
		}
		for range 25 {
			if !c.putFrom(honestOrigin, longTTL) || !c.putFrom(honestOrigin, ordinaryTTL) {
				t.Fatalf("it was refused in round %d, beside %d locks", round, c.nodes[1].locks())
			}
			c.run(TickInterval)
		}
	}
	if held := c.nodes[1].locks(); held > 5*1024 {
		t.Errorf("the store holds %d locks", held)
	}
}

// It needs only one name, and its locks need not last.
func TestAWriterThatOverfillsAStoreThroughOtherLeadersStopsNoOtherOnItsHost(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	c.limitLocks(1024)
	c.nodes[1].host.quota.Limit.Keys *= 2 // It stands for two leaders.
	for range 6 {
		c.hogFor(ordinaryTTL, greedy, 1, 1024, 0)
	}
	c.run(2 * upkeepInterval)
	if held := c.nodes[2].locks(); !c.putFrom(honestOrigin, ordinaryTTL) || !c.putFrom(honestOrigin, longTTL) || held != 6*1024 {
		t.Errorf("it was refused, or the store holds only %d locks", held)
	}
}

func TestASplitRepaysNoLoanFromTheLastReserve(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.limitLocks(1024)
	c.fill(longTTL)
	c.fill(ordinaryTTL)
	for c.lockFrom(1, ordinaryTTL, "y", 4) != nil {
	}
	c.split("m")
	c.lead("y", 1)
	c.run(2 * upkeepInterval)
	if held := c.nodes[1].locks(); c.lockFrom(1, ordinaryTTL, "y", 1) != nil || held != 4*1024+128 {
		t.Errorf("one host got more than its share, or the store holds %d locks", held)
	}
}

func TestAStoreThatLeadsTwelveTimesItsLimitHasNoLastReserve(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	for range 13 {
		c.hogFor(ordinaryTTL, greedy, 1, 1024, 0)
	}
	c.run(TickInterval)
	c.limitLocks(1024) // It is as if it had forgotten many loans.
	c.run(upkeepInterval)
	if c.putFrom(honestOrigin, longTTL) {
		t.Error("it has lent more")
	}
}
