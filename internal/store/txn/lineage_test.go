package txn

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestANewClusterDoesNotDenyItsParentsTransactions(t *testing.T) {
	key, lineage := []byte("a"), timeline.Lineage{}.Forget(&pb.Forgotten{OutcomesUntil: 100}, 0)
	for start, forgotten := range map[uint64]bool{100: true, 101: false} {
		for name, question := range map[string]Command{
			"cancel":   Prepare(sequence.Request(timestamp.TS(start), sequence.Blind, [][]byte{key}, key, nil)),
			"status":   CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: start, RollbackIfNotExist: true}),
			"cleanup":  Cleanup(&kvrpcpb.CleanupRequest{Key: key, StartVersion: start}),
			"commit":   Commit(&kvrpcpb.CommitRequest{Keys: [][]byte{key}, StartVersion: start, CommitVersion: start + 1}),
			"rollback": Rollback(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{key}, StartVersion: start}),
		} {
			l := newLeader(t)
			l.Fence, l.Confirmed = 200, 200
			out, _ := l.run(question.Under(lineage))
			reply, _ := out.Reply.(interface{ GetError() *kvrpcpb.KeyError })
			if unknown := errors.Is(out.Err, ErrForgotten) || reply != nil && strings.Contains(reply.GetError().GetAbort(), ErrForgotten.Error()); unknown != forgotten {
				t.Errorf("a %s of transaction %d got %v, %v", name, start, out.Reply, out.Err)
			}
		}
	}
}

func TestAnIDIsToldItsOwnCommitOrWhatIsInDoubt(t *testing.T) {
	const second = 1000 << timestamp.LogicalBits
	const committed, backup, restored, now = 10 * second, 20 * second, 30 * second, 40 * second
	for name, c := range map[string]struct {
		id        string
		forgotten *pb.Forgotten
		commit    uint64
		doubt     sequence.ForgottenError
	}{
		"carried":                  {"known", &pb.Forgotten{Ids: &pb.Period{Until: restored}}, committed, sequence.ForgottenError{}},
		"carried, maybe unwritten": {"known", &pb.Forgotten{WritesUntil: committed}, 0, sequence.ForgottenError{Commit: committed}},
		"new":                      {"other", &pb.Forgotten{WritesUntil: committed}, 0, sequence.ForgottenError{}},
		"lost with the history":    {"other", &pb.Forgotten{Ids: &pb.Period{Until: backup}}, 0, sequence.ForgottenError{Until: backup}},
		"lost, partly expired":     {"other", &pb.Forgotten{Ids: &pb.Period{Until: restored}, RetentionMs: 15_000}, 0, sequence.ForgottenError{From: 25 * second, Until: restored}},
		"lost and expired":         {"other", &pb.Forgotten{Ids: &pb.Period{Until: restored}, RetentionMs: 10_000}, 0, sequence.ForgottenError{}},
	} {
		c.forgotten.OutcomesUntil = restored
		lineage := timeline.Lineage{}.Descend(&pb.Ancestor{BackupTs: backup}, 2).Forget(c.forgotten, restored)
		l := newLeader(t)
		l.Fence, l.Confirmed, l.Horizon, l.First = now, now, backup, restored
		l.run(LoadTouches([]change.Change{{Key: []byte("known"), TS: committed}}, backup))
		out, _ := l.run(Prewrite(&kvrpcpb.PrewriteRequest{
			StartVersion: sequence.ProbeStart, MinCommitTs: sequence.ProbeStart + 1, PrimaryLock: []byte(c.id),
			Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_CheckNotExists, Key: []byte(c.id)}},
		}).Under(lineage))
		answer := out.Reply.(*kvrpcpb.PrewriteResponse).Errors[0]
		if doubt := cmp.Or(sequence.ParseForgotten(answer.Abort), &sequence.ForgottenError{}); *doubt != c.doubt || answer.Conflict.GetConflictCommitTs() != c.commit {
			t.Errorf("%s: the answer is %v", name, answer)
		}
	}
}

func TestOnlyAnInheritedCommitOfAnIDGivesWayToTheNext(t *testing.T) {
	const backup, restored, now = 20, 30, 40
	key := []byte("id")
	lineage := timeline.Lineage{}.Descend(&pb.Ancestor{BackupTs: backup}, 2).Forget(&pb.Forgotten{OutcomesUntil: restored}, restored)
	for _, c := range []struct {
		commits     []timestamp.TS
		start, want uint64
	}{
		{[]timestamp.TS{10, 23, 25}, sequence.ProbeStart, 25},
		{[]timestamp.TS{10, 33, 35}, sequence.ProbeStart, 33},
		{[]timestamp.TS{10, 25}, sequence.ProbeFirst, 10},
	} {
		l := newLeader(t)
		l.Fence, l.Confirmed, l.Horizon, l.First = now, now, backup, restored
		for _, ts := range c.commits {
			l.run(LoadTouches([]change.Change{{Key: key, TS: ts}}, backup))
		}
		out, _ := l.run(Prewrite(&kvrpcpb.PrewriteRequest{
			StartVersion: c.start, MinCommitTs: c.start + 1, PrimaryLock: key, Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_CheckNotExists, Key: key}},
		}).Under(lineage))
		if answer := out.Reply.(*kvrpcpb.PrewriteResponse).Errors[0]; answer.Conflict.GetConflictCommitTs() != c.want {
			t.Errorf("with commits at %v, probe %d got %v, want %d", c.commits, c.start, answer, c.want)
		}
	}
}
