package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A pair is a primary, its standby and their location.
type pair struct {
	primary, standby *site
	dir              string
	env              []string
}

// startPair gives env to every node and every command.
func startPair(t *testing.T, primary cluster.Config, location string, env ...string) pair {
	return pair{start(t, primary, env...), start(t, cluster.Config{}, env...), location, env}
}

// documented begins the command of the manual that starts with some words.
func (p pair) documented(words string, more ...string) *command {
	page, err := os.ReadFile("../../docs/standby.md")
	must(p.primary.t, err)
	line := regexp.MustCompile(`(?m)^ *rangefeed (` + words + `.*?)( &)?$`).FindSubmatch(page)
	if line == nil {
		p.primary.t.Fatalf("the manual has no command %q", words)
	}
	values := map[string]string{
		"LOCATION": p.dir, "FEED": p.primary.CaptureAddrs()[0],
		"PRIMARY": strings.Join(p.primary.ControlAddrs(), ","), "STANDBY": strings.Join(p.standby.ControlAddrs(), ","),
	}
	return (&site{t: p.primary.t, env: p.env}).begin(append(strings.Fields(os.Expand(string(line[1]), func(name string) string { return values[name] })), more...)...)
}

func (s *site) awaitStatus(what string, holds func(*client.ClusterStatus) bool) (status *client.ClusterStatus) {
	s.t.Helper()
	await(s.t, what, func() bool {
		time.Sleep(50 * time.Millisecond)
		status, _ = s.admin.Status(s.t.Context())
		return status != nil && holds(status)
	})
	return status
}

func (s *site) awaitReached(ts client.Timestamp) {
	s.t.Helper()
	s.awaitStatus("the standby", func(status *client.ClusterStatus) bool { return status.Standby != nil && status.Standby.Reached >= ts })
}

func (s *site) wantOnPage(path string, texts ...string) {
	s.t.Helper()
	await(s.t, fmt.Sprint(texts, " at ", path), func() bool {
		resp, err := http.Get("http://" + s.ControlAddrs()[0] + path) //nolint:noctx // await bounds it.
		must(s.t, err)
		body, err := io.ReadAll(resp.Body)
		must(s.t, err, resp.Body.Close())
		for _, text := range texts {
			if !bytes.Contains(body, []byte(text)) {
				return false
			}
		}
		return true
	})
}

// A ledger has what writers were told of their transactions. Each of those puts its name under two prefixes.
type ledger struct {
	mu        sync.Mutex
	committed map[string]bool // It lacks those whose outcome is unknown.
	latest    map[kv.Protocol]client.Timestamp
}

func (s *site) writeWithBothProtocols() (_ *ledger, stop func()) {
	l := &ledger{committed: map[string]bool{}, latest: map[kv.Protocol]client.Timestamp{}}
	ctx, cancel := context.WithCancel(s.t.Context())
	var writers sync.WaitGroup
	for _, protocol := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
		db, err := kv.Connect(s.t.Context(), kv.Config{Control: s.ControlAddrs(), Commit: protocol})
		must(s.t, err)
		writers.Go(func() {
			defer db.Close()
			for n := 0; sleep.For(ctx, 5*time.Millisecond); n++ {
				name := fmt.Sprint(protocol, n)
				ts, err := db.Write(ctx, kv.Write{Key: []byte("a/" + name)}, kv.Write{Key: []byte("z/" + name)})
				l.mu.Lock()
				if l.latest[protocol] = max(l.latest[protocol], ts); !errors.As(err, new(*kv.UnknownError)) {
					l.committed[name] = err == nil
				}
				l.mu.Unlock()
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	s.t.Cleanup(stop)
	return l, stop
}

func (l *ledger) awaitCommitsAbove(t *testing.T, ts client.Timestamp) {
	t.Helper()
	await(t, "commits of both protocols", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return min(l.latest[kv.Sequenced], l.latest[kv.TwoPhase]) > ts
	})
}

func (l *ledger) check(t *testing.T, rows map[string]string) {
	t.Helper()
	for name, want := range l.committed {
		_, first := rows["a/"+name]
		if _, second := rows["z/"+name]; first != want || second != want {
			t.Errorf("transaction %s was told that it committed: %t. Its rows are there: %t and %t", name, want, first, second)
		}
	}
}

// prewrite has TiKV's client lock two keys. Commit takes any timestamp, as a client that lies may.
func (s *site) prewrite(name string) (commit func(client.Timestamp) error) {
	txn, err := s.db().Begin()
	must(s.t, err)
	must(s.t, txn.Set([]byte("a/"+name), []byte("1")), txn.Set([]byte("z/"+name), []byte("1")))
	committer, err := transaction.TxnProbe{KVTxn: txn}.NewCommitter(0)
	must(s.t, err)
	committer.SetLockTTL(uint64(stepTimeout.Milliseconds()))
	must(s.t, committer.PrewriteAllMutations(s.t.Context()))
	return func(ts client.Timestamp) error {
		committer.SetCommitTS(uint64(ts))
		return committer.CommitMutations(s.t.Context())
	}
}

func (s *site) wantNoTimestamps() {
	s.t.Helper()
	for _, address := range s.ControlAddrs() {
		conn, err := rpc.Dial(address, nil)
		must(s.t, err)
		await(s.t, "a refusal of timestamps", func() bool {
			stream, err := pdpb.NewPDClient(conn).Tso(s.t.Context())
			if err == nil {
				_ = stream.Send(&pdpb.TsoRequest{Count: 1})
				if _, err = stream.Recv(); err == nil {
					s.t.Fatalf("control node %s of a demoted cluster gives a client a timestamp", address)
				}
			}
			return strings.Contains(err.Error(), "demoted")
		})
		must(s.t, conn.Close())
	}
}

func TestASwitchoverLosesNothingAndLeavesOneWriter(t *testing.T) {
	t.Parallel()
	p, ctx := startPair(t, cluster.Config{Controls: 3}, t.TempDir()), t.Context()
	s, standby := p.primary, p.standby
	must(t, s.admin.SplitAndScatter(ctx, []byte("m")))
	writes, stop := s.writeWithBothProtocols()
	log := p.documented("sink backup", "--partition", "0/2")
	p.documented("sink backup", "--partition", "1/2")
	p.documented("backup").succeeds()
	p.documented("demote --to").fails(1, "no standby follows")
	s.begin("promote").fails(1, "not a standby")
	position := s.now()
	_, history, err := read(ctx, s.feed, client.Options{From: new(position - 1), Until: &position})
	must(t, err, s.feed.Ack(ctx, "billing", position))
	warehouse := []string{"sink", "parquet", "--name", "warehouse", "--to", t.TempDir(), "--until"}
	s.begin(append(warehouse, s.now().String())...).succeeds()

	follower := p.documented("standby")
	standby.awaitReached(position)
	follower.kill()
	follower = p.documented("standby")
	must(t, standby.admin.Split(ctx, []byte("b")))
	standby.Stores[0].Kill()
	standby.wantOnPage("/metrics", `cluster_role="standby"} 1`, "\nrangefeed_control_standby_lag_seconds ")
	standby.wantOnPage("/overview", "This cluster is a standby")
	standby.begin("gc", "--force", "--horizon", s.now().Add(time.Hour).String()).fails(1, "a standby")
	standby.begin("restore", "--from", p.dir).fails(1, "is a standby")
	p.documented("promote --control").fails(1, "no finished demotion")

	undone := p.documented("demote --to", "--json").succeeds().At
	p.documented("demote --undo").succeeds()
	p.documented("promote --control").fails(1, "no finished demotion")
	writes.awaitCommitsAbove(t, undone)

	commitLate := s.prewrite("late")
	killed := p.documented("demote --to")
	killed.awaitLine("takes no more transactions")
	killed.kill()
	log.kill()
	demoted := s.awaitStatus("the end of the history", func(status *client.ClusterStatus) bool {
		return status.Role == "demoted" && status.Now > status.DemotedAt
	})
	final := demoted.DemotedAt
	if err := commitLate(demoted.Now); err == nil {
		t.Error("a transaction has committed beyond the end of the history")
	}
	stop()
	writes.committed["late"] = false
	s.crashAndRestart()
	s.wantNoTimestamps()
	p.documented("sink backup", "--partition", "0/2")
	if again := p.documented("demote --to", "--json").succeeds().At; again != final {
		t.Errorf("the demotion at %s was resumed at %s", final, again)
	}

	killed = p.documented("promote --control")
	killed.awaitLine("promoting the standby")
	killed.kill()
	p.documented("demote --undo").fails(1, "has been promoted")
	if promoted := p.documented("promote --control", "--json").succeeds(); promoted.At != final || len(promoted.Losses) > 0 {
		t.Errorf("after a demotion at %s, the promotion is %+v", final, promoted)
	}
	follower.succeeds()
	writes.check(t, standby.rows(standby.now()))

	// The demoted cluster's feed has the same changes, and then stands still.
	o := client.Options{From: &position, History: history}
	r, err := s.feed.Read(ctx, o)
	must(t, err)
	defer r.Close()
	var want []byte
	var reached client.Timestamp
	for b, err := range r.Batches(ctx) {
		if must(t, err); b.Checkpoint != nil {
			reached = b.Checkpoint.TS
		}
		if want = append(want, b.Changes...); reached > final || b.Heartbeat != nil && b.Heartbeat.Cause == "demoted" {
			break
		}
	}
	o.Until = new(standby.now())
	got, _, err := read(ctx, standby.feed, o)
	if must(t, err); reached != final || !bytes.Equal(got, want) || len(want) == 0 {
		t.Errorf("the demoted feed has %d bytes up to %s, and the promoted one has %d. The history ends at %s", len(want), reached, len(got), final)
	}
	s.begin("audit", "--from", position.String(), "--until", (final+1).String()).fails(1, "demoted")

	standby.begin("kv", "put", "n", "new").succeeds()
	for _, how := range [][]string{{"--from", final.String(), "--history", r.History()}, {"--consumer", "billing"}} {
		resumed := standby.begin(append([]string{"tail", "--until", standby.now().String()}, how...)...)
		if resumed.succeeds(); !strings.Contains(resumed.stdout.String(), "new") {
			t.Errorf("with %v, a consumer gets:\n%s", how, &resumed.stdout)
		}
	}
	standby.begin(append(warehouse, standby.now().String())...).succeeds()
	standby.begin("sink", "backup", "--name", "log", "--to", t.TempDir(), "--until", standby.now().String()).succeeds()
}

func TestAForcedPromotionDeclaresWhatTheStandbyLacks(t *testing.T) {
	t.Parallel()
	p, ctx := startPair(t, cluster.Config{}, t.TempDir()), t.Context()
	s, standby := p.primary, p.standby
	s.begin("kv", "put", "a", "backed up", "b", "deleted").succeeds()
	must(t, s.feed.Ack(ctx, "billing", s.now()))
	first := p.documented("backup", "--json").succeeds().TS
	follower := p.documented("standby")
	s.logUpToNow("log", p.dir).succeeds()
	s.begin("kv", "delete", "b").succeeds()
	s.crashAndRestart() // Only the log tells of the new timeline.
	standby.awaitReached(first)
	follower.kill()
	positions := map[client.Timestamp]string{}
	put := func(value string) client.Timestamp {
		s.begin("kv", "put", "c", value).succeeds()
		now := s.now()
		_, history, err := read(ctx, s.feed, client.Options{From: &first, Until: &now})
		must(t, err)
		s.logUpToNow("log", p.dir).succeeds()
		positions[now] = history
		return now
	}
	kept := put("kept")
	want := s.rows(kept)

	p.documented("backup").succeeds()
	pruned := s.begin("backup", "prune", "--from", p.dir, "--keep", "1")
	if pruned.succeeds(); !strings.Contains(pruned.stdout.String(), "forget-standby") {
		t.Errorf("pruning does not say that a standby holds it back: %s", &pruned.stdout)
	}
	lost := put("lost")
	files := glob(t, p.dir, "log/*/*/*-*")
	must(t, os.Remove(files[len(files)-1]))
	standby.Controls[0].Args = append(standby.Controls[0].Args, "--gc-ttl", "1s") // The primary's consumer alone now holds its history.
	standby.crashAndRestart()
	follower = p.documented("standby")
	standby.awaitStatus("the obstacle", func(status *client.ClusterStatus) bool {
		return status.Standby != nil && strings.Contains(status.Standby.Obstacle, files[len(files)-1])
	})
	standby.begin("audit", "--from", "0", "--until", "1").fails(1, "is a standby")

	promoted := p.documented("promote --force", "--json").succeeds()
	if follower.succeeds(); promoted.At < kept || promoted.At >= lost || len(promoted.Losses) != 1 {
		t.Fatalf("the log is sound up to %s, and the promotion is %+v", kept, promoted)
	}
	standby.wantRows(standby.now(), want)
	tail := func(from client.Timestamp, more ...string) *command {
		return standby.begin(append([]string{"tail", "--from", from.String(), "--history", positions[from], "--until", standby.now().String()}, more...)...)
	}
	standby.begin("tail", "--consumer", "billing", "--until", standby.now().String()).fails(3, "too old")
	tail(kept).fails(5, "promoted by force")
	tail(kept, "--accept-loss", promoted.Losses[0].ID).succeeds()
	tail(lost, "--accept-loss", promoted.Losses[0].ID).fails(4, "another history")
	final := p.documented("demote --force", "--json").succeeds().At
	if taken := p.documented("backup", "--json").succeeds().TS; taken != final {
		t.Errorf("the history ends at %s, and its backup is at %s", final, taken)
	}
	p.documented("demote --undo").fails(1, "has been promoted")
	s.begin("kv", "put", "c", "refused").fails(1, "has been demoted")
}
