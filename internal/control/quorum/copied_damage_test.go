package quorum

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdversion "go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// writeMany makes more writes than etcd's log keeps, so that a node which is away will need a copy of the database.
func (n *testNode) writeMany() {
	mark := NewRecord[*wrapperspb.StringValue](n.Quorum, "mark")
	for i := range 3 * logEntries {
		check(n.t, mark.Update(bounded(n.t), func(v *wrapperspb.StringValue) error {
			v.Value = fmt.Sprint(i)
			return nil
		}))
	}
}

// loseHold takes the record out of a stopped node's database, and leaves every checksum right.
func (n *testNode) loseHold() {
	n.edit(schema.Key, func(b *bbolt.Bucket) error {
		c := b.Cursor()
		for revision, value := c.First(); revision != nil; revision, value = c.Next() {
			if bytes.Contains(value, []byte(hold)) {
				return c.Delete()
			}
		}
		return errors.New("the database has no hold")
	})
}

// logWithout stops the only other node that runs, and has n log an entry that the other lacks. The other falls silent
// early in its stop, and n leads for only one election timeout from then. So n proposes all through that stop.
func (n *testNode) logWithout(other *testNode) {
	n.takeLead()
	s := n.member.Load().Server
	propose := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, time.Second) // Once n has stepped down, this waits for a leader.
		defer cancel()
		_ = s.Process(ctx, &raftpb.Message{
			Type: raftpb.MsgProp.Enum(), From: new(uint64(s.MemberID())), To: new(uint64(s.MemberID())), Entries: []*raftpb.Entry{{}},
		})
	}
	stopping, stopped := context.WithCancel(n.t.Context())
	go func() { other.stop(); stopped() }()
	for sleep.For(stopping, heartbeatMillis*time.Millisecond) {
		propose(stopping)
	}
	propose(n.t.Context())
}

// stopWithTheSecondAhead returns three stopped nodes. The third lacks what write has written, and the second has the longest log.
// After a stall the second may step down before it has logged anything more, and three new nodes are then used.
func stopWithTheSecondAhead(t *testing.T, write func(*testNode)) []*testNode {
	end := func(n *testNode) logEnd {
		log, err := readLog(n.etcdDir())
		check(t, err)
		return log.end
	}
	for range 20 {
		nodes := startThree(t)
		first, second, third := nodes[0], nodes[1], nodes[2]
		third.stop()
		write(first)
		second.checkHold()
		second.logWithout(first)
		second.stop()
		if end(second).compare(end(first)) > 0 {
			return nodes
		}
		t.Log("the second node has not got ahead")
	}
	t.FailNow()
	return nil
}

func TestANodeThatLagsDoesNotCopyDamageAndOutvoteTheSoundOne(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*testNode){
		"an old record is lost":  func(n *testNode) { n.writeHold(); n.writeMany() },
		"the last write is lost": func(n *testNode) { n.writeMany(); n.writeHold() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// An entry that only the sound node has makes it the first leader. The lead then passes to the damaged one, as the third starts.
			nodes := stopWithTheSecondAhead(t, write)
			spoilt, sound := nodes[0], nodes[1]
			spoilt.loseHold()
			startAll(nodes...)
			for _, n := range nodes {
				n.checkHold()
			}
			if kept := sound.retired("*"); len(kept) > 0 {
				t.Errorf("the sound node gave up its data: %v", kept)
			}
		})
	}
}

func TestALoneNodeNoticesDamageThatPassesEveryChecksum(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testNode){
		"a lost write": (*testNode).loseHold,
		"a compaction from the future": func(n *testNode) {
			revision := append(binary.BigEndian.AppendUint64(nil, 1<<20), "_\x00\x00\x00\x00\x00\x00\x00\x00"...)
			n.edit(schema.Meta, func(b *bbolt.Bucket) error { return b.Put(schema.FinishedCompactKeyName, revision) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNode(t, "", nil)
			startAll(n)
			n.writeHold()
			n.stop()
			damage(n)
			q, err := Open(n.cfg)
			check(t, err)
			if err := q.Run(bounded(t)); !errors.Is(err, errDamaged) {
				t.Errorf("the node ended with %v", err)
			}
		})
	}
}

// The third node answers no hello, so no comparison can settle it. The damaged one might become the leader, and be copied.
func TestANodeThatSkipsWritesAsItCatchesUpNoticesWithoutAMajority(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	n := nodes[2]
	n.stop()
	nodes[0].writeHold()
	applied := nodes[0].member.Load().Server.AppliedIndex()
	n.edit(schema.Meta, func(b *bbolt.Bucket) error {
		return b.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, applied))
	})
	n.rejoinWithoutHearing(nodes[1])
	n.checkHold()
}

// rejoinWithoutHearing starts a node that must find itself damaged while another answers no hello. That one is
// made the leader, since a start takes a change of leader, and the lead is not passed to a silent node.
func (n *testNode) rejoinWithoutHearing(silent *testNode) {
	silent.silent.Store(true)
	silent.takeLead()
	n.start()
	for ctx, next := bounded(n.t), time.Now().Add(postTimeout); len(n.retired(identityName)) == 0; {
		if !sleep.For(ctx, retryPause) {
			n.t.Fatalf("the node says that %s", n.Waiting())
		}
		if time.Now().After(next) {
			silent.takeLead()
			next = time.Now().Add(postTimeout)
		}
	}
}

func (n *testNode) takeLead() {
	for ctx := bounded(n.t); !n.Leads(); {
		check(n.t, ctx.Err())
		_ = passLead(ctx, n.member.Load().Server, n.self, passOnTimeout) // An election may come between.
	}
}

func (n *testNode) awaitRejoin() {
	for ctx := bounded(n.t); len(n.retired(identityName)) == 0; {
		if !sleep.For(ctx, retryPause) {
			n.t.Fatalf("the node says that %s", n.Waiting())
		}
	}
}

func TestARunningNodeFindsDamageToARecordThatNobodyReads(t *testing.T) {
	t.Parallel()
	n := startThree(t)[0]
	n.writeHold()
	n.damageRunning(hold, "billing is at 9000")
	n.awaitRejoin()
	n.checkHold()
}

// The sender may have been damaged since it started, and so since it checked itself.
func TestADamagedCopyOfTheDatabaseIsRefused(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	sender, receiver := nodes[0], nodes[1]
	sender.writeHold()
	key := []byte("later")
	_, err := sender.member.Load().Server.Put(bounded(t), &etcdserverpb.PutRequest{Key: key, Value: seal(key, nil)})
	check(t, err)
	sender.stop()
	whole, err := sender.checkDatabase()
	check(t, err)
	sender.loseHold()
	database, err := os.ReadFile(sender.database())
	check(t, err)
	s := receiver.member.Load().Server
	message, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(memberAt(s, sender.self)), To: new(uint64(s.MemberID())), Term: new(uint64(1)),
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &whole.applied.Index}},
	})
	check(t, err)
	body := bytes.Join([][]byte{binary.BigEndian.AppendUint64(nil, uint64(len(message))), message, database}, nil)
	req, err := http.NewRequestWithContext(bounded(t), http.MethodPost, "http://"+receiver.self+rafthttp.RaftSnapshotPrefix, bytes.NewReader(body))
	check(t, err)
	req.Header.Set("X-Etcd-Cluster-ID", s.Cluster().ID().String())
	req.Header.Set("X-Server-Version", etcdversion.Version)
	req.Header.Set("X-Min-Cluster-Version", etcdversion.MinClusterVersion)
	resp, err := http.DefaultClient.Do(req)
	check(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the copy got %s", resp.Status)
	}
}

// The leader reads its list of members only at a start, but every copy that it sends has it.
func TestANodeThatLagsCatchesUpThoughTheLeadersCopiesAreDamaged(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	spoilt, sound, lagging := nodes[0], nodes[1], nodes[2]
	lagging.stop()
	spoilt.writeHold()
	spoilt.writeMany()
	sound.takeLead() // The lead passes to the other as the third starts.
	spoilt.damageRunning(`"peerURLs"`, `"peerURLz"`)
	startAll(lagging)
	lagging.checkHold()
}

// No other node can take the lead: one needs a copy, and the third may not start until that one has it.
func TestALeaderWhoseCopiesAreDamagedKeepsNoRestartedNodeWaiting(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	spoilt, sound, lagging := nodes[0], nodes[1], nodes[2]
	spoilt.takeLead()
	cutOff := lagging.member.Load().Server.MemberID()
	for _, n := range nodes[:2] {
		n.member.Load().Server.CutPeer(cutOff)
	}
	spoilt.writeHold()
	spoilt.writeMany()
	spoilt.takeLead()
	s := spoilt.member.Load().Server
	spoilt.damageRunning(`"peerURLs"`, `"peerURLz"`)
	s.MendPeer(cutOff)
	sound.stop()
	startAll(sound)
	for _, n := range nodes {
		n.checkHold()
	}
}

// Such a node's log has none of the writes, so it cannot show that the last is missing.
func TestANodeThatHasJustCopiedTheDatabaseNoticesTheLossOfItsLastWrite(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	n := nodes[2]
	n.stop()
	nodes[0].writeMany()
	nodes[0].writeHold()
	startAll(n)
	n.checkHold()
	n.stop()
	check(t, second(n.checkDatabase()))
	n.loseHold()
	n.edit(schema.Meta, func(b *bbolt.Bucket) error {
		return errors.Join(b.Delete(schema.ScheduledCompactKeyName), b.Delete(schema.FinishedCompactKeyName))
	})
	if _, err := n.checkDatabase(); !errors.Is(err, errDamaged) {
		t.Errorf("its check gave %v", err)
	}
}

func second[T any](_ T, err error) error { return err }

func FuzzEnvelope(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x02\x08\x07database"))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if envelope, _, err := readEnvelope(bytes.NewReader(body)); err == nil && !bytes.HasPrefix(body, envelope) {
			t.Errorf("%q begins with %q", body, envelope)
		}
	})
}

// The disk may have less room than the database takes, and a write that fails ends the node.
func TestALeaderChecksItsDatabaseAmidWritesWithoutMakingAFile(t *testing.T) {
	t.Parallel()
	n := newNode(t, "", nil)
	startAll(n)
	for ctx := bounded(t); n.hello().Age.Ticks == 0; sleep.For(ctx, retryPause) { // A lone node saves its identity only once.
		check(t, ctx.Err())
	}
	longAgo := time.Unix(1e9, 0)
	check(t, os.Chtimes(n.cfg.Dir, longAgo, longAgo))
	var writer sync.WaitGroup
	writer.Go(n.writeMany)
	defer writer.Wait()
	for range 200 {
		check(t, n.checkOwnCopy(n.member.Load()))
	}
	info, err := os.Stat(n.cfg.Dir)
	if check(t, err); !info.ModTime().Equal(longAgo) {
		t.Error("the check made a file in the node's directory")
	}
}
