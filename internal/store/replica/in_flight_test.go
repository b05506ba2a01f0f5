package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An upheaval is a rig in which one honest transaction tries to commit while anything may befall its ranges.
type upheaval struct {
	*client
	random *rand.Rand
	// said is the highest bound that any store has given a push or a reader.
	said timestamp.TS
}

var upheavalKeys = []string{"n", "a", "z"} // The first is the primary.

func (u *upheaval) anyKey() string { return upheavalKeys[u.random.IntN(len(upheavalKeys))] }

func (u *upheaval) disturb() {
	n, key := u.nodes[1+u.random.IntN(3)], u.anyKey()
	leader := u.leader(key)
	switch kind := u.random.IntN(24); {
	case kind < 3:
		u.holdDisks(true)
	case kind == 3:
		n.diskHeld = !n.diskHeld
	case kind == 4:
		u.holdDisks(false)
		u.heal()
	case kind == 5:
		n.clockStopped = !n.clockStopped
	case leader == nil:
	case kind == 6:
		u.heal()
		u.isolate(leader.id)
	case kind == 7:
		u.begin(key, transferTo(n.id))
	case kind < 10 && string(leader.replica(key).desc.Start) < key:
		u.begin(key, u.splitAt(key))
	case kind < 13:
		if end := string(leader.replica(key).desc.End); end != "" && u.leader(end) != nil {
			u.begin(key, u.mergeWith(end))
		}
	}
}

// ask has every store push the transaction, and read past its locks, whether or not it leads them.
func (u *upheaval) ask() {
	for _, n := range u.running() {
		n.host.Push([]txn.Push{{ID: txn.ID{Start: u.start, Primary: u.primary}}}, func(s []txn.Status) { u.said = max(u.said, s[0].MinCommit) })
		ts := max(u.now().Add(-time.Duration(u.random.IntN(200))*time.Millisecond), u.start)
		read := &kvrpcpb.GetRequest{Context: &kvrpcpb.Context{ResolvedLocks: []uint64{uint64(u.start)}}, Key: []byte(u.anyKey()), Version: uint64(ts)}
		n.host.Submit(&Request{Command: txn.Get(read), Done: func(reply any, _ error) {
			if got, _ := reply.(*kvrpcpb.GetResponse); got.GetNotFound() {
				u.said = max(u.said, ts+1)
			}
		}})
	}
}

// Several tries of the commit are under way at once, each with a timestamp of its own.
func TestNoPushOvertakesACommitInFlightWhateverBecomesOfIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newRig(t, 3)
			u := &upheaval{client: c.client(), random: rand.New(rand.NewPCG(seed, 0))}
			u.lock(upheavalKeys...)
			var tries []*answer
			for tick := range 80 {
				u.disturb()
				if tick > 10 && u.random.IntN(6) == 0 {
					ts := c.now().Add(-time.Duration(u.random.IntN(100)) * time.Millisecond)
					tries = append(tries, c.nodes[1+u.random.IntN(3)].submit(u.commitOf("n", ts)))
				}
				u.ask()
				c.tick()
				for range 1 + u.random.IntN(4) {
					c.turn()
				}
			}
			c.heal()
			for _, n := range c.running() {
				n.diskHeld, n.clockStopped = false, false
			}
			c.run(3 * time.Second)
			if c.leader("n").versions("n") == nil {
				u.commit("n", c.now())
			}
			commit := c.leader("n").versions("n")[0]
			if commit < u.said {
				t.Fatalf("it committed at %d, and was said to lie at or above %d", commit, u.said)
			}
			for _, try := range tries {
				if got, _ := try.reply.(*kvrpcpb.CommitResponse); got != nil && got.CommitVersion != uint64(commit) && got.Error.GetCommitTsExpired() == nil {
					t.Errorf("it committed at %d, and one try got %v", commit, got)
				}
			}
			for _, key := range upheavalKeys {
				u.commit(key, commit)
			}
		})
	}
}
