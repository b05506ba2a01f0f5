package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These tests are of a writer that sends requests in the name of another's transaction.

const impostor txn.Writer = 1

// mustHave demands that the feed has these keys at commit, and nothing else of the transaction.
func (t *client) mustHave(commit timestamp.TS, keys ...string) {
	t.Helper()
	t.run(2 * time.Second)
	var want []string
	for _, key := range keys {
		want = append(want, describe(key, commit))
	}
	if got := t.nodes[1].feed(t.start); !slices.Equal(slices.Sorted(slices.Values(got)), want) || t.nodes[1].locks() > 0 {
		t.Fatalf("the feed has %v, and should have %v; %d locks are left", got, want, t.nodes[1].locks())
	}
}

func TestAnothersSecondaryEndsOnlyAsItsPrimaryDoes(t *testing.T) {
	t.Parallel()
	z := [][]byte{[]byte("z")}
	for name, attack := range map[string]func(start, now uint64) txn.Command{
		"a rollback": func(start, _ uint64) txn.Command { return rollbackOf("z", timestamp.TS(start)) },
		"a commit": func(start, now uint64) txn.Command {
			return txn.Commit(&kvrpcpb.CommitRequest{Keys: z, StartVersion: start, CommitVersion: now})
		},
		"a resolution as rolled back": func(start, _ uint64) txn.Command {
			return txn.Resolve(&kvrpcpb.ResolveLockRequest{Keys: z, StartVersion: start})
		},
		"a resolution as committed": func(start, now uint64) txn.Command {
			return txn.Resolve(&kvrpcpb.ResolveLockRequest{Keys: z, TxnInfos: []*kvrpcpb.TxnInfo{{Txn: start, Status: now}}})
		},
		"a check of its status": func(start, _ uint64) txn.Command {
			return txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: z[0], LockTs: start, CurrentTs: uint64(timestamp.Max), RollbackIfNotExist: true})
		},
	} {
		for _, when := range []string{"before the commit", "after the commit", "before the rollback"} {
			t.Run(name+" "+when, func(t *testing.T) {
				c := newRig(t, 3)
				c.split("m")
				victim := c.client().lock("a", "z")
				var commit timestamp.TS
				if when == "after the commit" {
					commit = victim.commit("a", c.now())
				}
				c.nodes[1].submit(from(impostor, attack(uint64(victim.start), uint64(c.now()))))
				c.run(2 * TickInterval)
				switch when {
				case "before the rollback":
					c.call(victim.own(rollbackOf("a", victim.start)))
					victim.mustHave(0)
					return
				case "before the commit":
					commit = victim.commit("a", c.now())
				}
				victim.mustHave(commit, "a", "z")
			})
		}
	}
}

// The impostor takes the lock first, so that it would pass for the lock's own writer.
func TestALockThatAnImpostorTookFirstIsNotItsToEnd(t *testing.T) {
	t.Parallel()
	for _, leaderMoves := range []bool{false, true} {
		c := newRig(t, 3)
		c.split("m")
		victim := c.client().lock("a")
		c.call(from(impostor, victim.prewrite("z")))
		if leaderMoves {
			c.lead("z", 2)
		}
		victim.lock("z")
		c.lead("z", 1)
		c.nodes[1].submit(from(impostor, rollbackOf("z", victim.start)))
		c.run(2 * TickInterval)
		victim.mustHave(victim.commit("a", c.now()), "a", "z")
	}
}

func TestAPrewriteIsNotTakenForACopyOfAnImpostors(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(forged *client){
		"another value":   func(forged *client) { forged.deletes = true; forged.lock("z") },
		"another primary": func(forged *client) { forged.lockUnder("z", "z") },
		"a commit":        func(forged *client) { forged.lockUnder("z", "z"); forged.commit("z", forged.now()) },
	} {
		c := newRig(t, 3)
		victim := c.client().lock("a")
		forge(new(*victim))
		if reply := c.call(victim.prewrite("z")).(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 {
			t.Errorf("after %s, the prewrite was acknowledged", name)
		}
	}
}

// TiKV's Go client does so without certificates, and so does any client after a change of leader.
func TestASecondaryThatIsEndedOnAnotherConnectionWaitsForOnePush(t *testing.T) {
	t.Parallel()
	for _, commits := range []bool{false, true} {
		c := newRig(t, 3)
		c.split("m")
		tx := c.client().lock("a", "z")
		end := rollbackOf("z", tx.start)
		if commits {
			end = tx.commitOf("z", tx.commit("a", c.now()))
		} else {
			c.call(rollbackOf("a", tx.start))
		}
		a := c.nodes[1].submit(from(impostor, end))
		c.run(TickInterval * 2)
		if !a.done || a.err != nil || a.reply.(interface{ GetError() *kvrpcpb.KeyError }).GetError() != nil {
			t.Errorf("with a commit: %v, it got %+v", commits, a)
		}
	}
}

// certified returns a transaction, and an impostor with another certificate that passes for it.
func (c *rig) certified(primary string) (victim, forger *client) {
	victim = c.client()
	victim.primary, victim.owner = primary, 1
	forger = new(*victim)
	forger.owner = 2
	return victim, forger
}

// These are the ways in which a leader comes by a lock or a commit that it did not propose.
var upheavals = map[string]func(c *rig){
	"at one leader":      func(*rig) {},
	"at a new leader":    func(c *rig) { c.lead("a", 2) },
	"after a split":      func(c *rig) { c.split("B") },
	"at a moved replica": func(c *rig) { c.move("a", 3, 4); c.lead("a", 4); c.lead("a", 1); c.lead("a", 4) },
	"after a restart": func(c *rig) {
		c.nodes[2].losePower(0)
		c.nodes[2].start()
		c.run(time.Second)
		c.lead("a", 2)
	},
}

func TestOnlyTheCertificateThatLockedAPrimaryCanCommitIt(t *testing.T) {
	t.Parallel()
	for name, upheaval := range upheavals {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 4)
			c.split("m")
			victim, forger := c.certified("a")
			victim.lock("a")
			upheaval(c)
			c.call(forger.prewrite("a"))
			if forger.tryCommit("a", c.now()).GetAbort() == "" {
				t.Fatal("the impostor's commit was not refused")
			}
			resolve := &kvrpcpb.ResolveLockRequest{Keys: [][]byte{[]byte("a")}, StartVersion: uint64(victim.start), CommitVersion: uint64(c.now())}
			if c.call(forger.own(txn.Resolve(resolve))).(*kvrpcpb.ResolveLockResponse).Error == nil {
				t.Fatal("the impostor's resolution was not refused")
			}
			commit := victim.lock("z").commit("a", c.now())
			c.run(time.Second)
			c.lead("a", 1)
			victim.mustHave(commit, "a", "z")
		})
	}
}

// The impostor has met a secondary, and takes the primary before the victim does.
func TestALockDoesNotFollowAPrimaryThatAnotherCertificateTook(t *testing.T) {
	t.Parallel()
	for name, upheaval := range upheavals {
		for _, pushed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " with a push before the commit: ", pushed), func(t *testing.T) {
				c := newRig(t, 4)
				c.split("m")
				victim, forger := c.certified("a")
				victim.lock("b", "z")
				forger.lock("a")
				if reply := c.call(victim.prewrite("a")).(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 {
					t.Fatal("the impostor's lock was taken for the victim's")
				}
				if pushed {
					c.run(time.Second)
				}
				commit := c.now()
				both := &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte("a"), []byte("b")}, StartVersion: uint64(victim.start), CommitVersion: uint64(commit)}
				c.nodes[1].submit(forger.own(txn.Commit(both)))
				forger.commit("a", commit)
				upheaval(c)
				c.run(time.Second)
				c.lead("a", 1)
				victim.mustHave(commit, "a")
			})
		}
	}
}

func TestAnotherCertificateCannotAddAKeyToACommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	victim, forger := c.certified("a")
	victim.lock("a", "z")
	forger.lock("y")
	victim.mustHave(victim.commit("a", c.now()), "a", "z")
}

func TestACommitThatAnImpostorForestalledIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		c := newRig(t, 3)
		c.split("m")
		victim := c.client().lock("a")
		forged := c.now()
		own := victim.lock("z").now()
		if !early {
			forged = c.now()
		}
		c.call(from(impostor, victim.commitOf("a", forged)))
		a := c.nodes[1].submit(victim.own(victim.commitOf("a", own)))
		c.until("the commit is answered", func() bool { return a.done })
		if !errors.Is(a.err, txn.ErrCommittedApart) {
			t.Errorf("with an earlier timestamp: %v, the victim got %+v", early, a)
		}
	}
}

// TiKV's clients remember fates by the start alone. One that has met an impostor's lock takes that
// lock's fate for the victim's, and names it in its reads.
func (t *client) readKnowing(key string, ts timestamp.TS, committed bool) *kvrpcpb.GetResponse {
	known := &kvrpcpb.Context{ResolvedLocks: []uint64{uint64(t.start)}}
	if committed {
		known = &kvrpcpb.Context{CommittedLocks: known.ResolvedLocks}
	}
	return t.call(txn.Get(&kvrpcpb.GetRequest{Context: known, Key: []byte(key), Version: uint64(ts)})).(*kvrpcpb.GetResponse)
}

func TestAReaderThatWasMisledAboutAFateReadsNothingWrong(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	committed := c.client().lock("a", "z")
	committed.commit("a", c.now())
	if reply := committed.readKnowing("z", c.now(), false); string(reply.Value) != "z" {
		t.Errorf("a read past a committed lock got %v", reply)
	}
	live := c.client().lock("b", "y")
	for _, key := range []string{"b", "y"} {
		for _, committed := range []bool{true, false} {
			if reply := live.readKnowing(key, c.now(), committed); !reply.NotFound {
				t.Errorf("a read of %s, which is not committed, got %v", key, reply)
			}
		}
	}
}

func TestAReaderOfTheLatestValueThatWasMisledAboutAFateReadsNothingWrong(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	committed := c.client().lock("a", "z")
	committed.commit("a", c.now())
	if reply := committed.readKnowing("z", timestamp.Max, false); string(reply.Value) != "z" {
		t.Errorf("a read past a committed lock got %v", reply)
	}
}

// The answer to a push may be from before a commit that was acknowledged before the read came.
func TestAReaderOfTheLatestValuePassesALockOnlyOnANewerWordOfItsPrimary(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	tx := c.client().lock("a", "z")
	c.run(time.Second)
	for _, key := range []string{"a", "z"} {
		began := c.oracle
		if reply := tx.readKnowing(key, timestamp.Max, false); !reply.NotFound || c.oracle.Sub(began) > 200*time.Millisecond {
			t.Errorf("a read past the live lock on %s got %v after %s", key, reply, c.oracle.Sub(began))
		}
	}
	tx.commit("a", c.now())
	if reply := tx.readKnowing("z", timestamp.Max, false); string(reply.Value) != "z" {
		t.Errorf("a read past a committed lock got %v", reply)
	}
}
