package backup

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// logUpToNow runs a log until it has every commit so far.
func (s *site) logUpToNow(name, location string, more ...string) *command {
	return s.begin(append([]string{"sink", "backup", "--name", name, "--to", location, "--until", s.now().String()}, more...)...)
}

// Snapshots of disks keep the cluster's id, so both histories can reach one location.
func TestALogIsNeverJoinedToAHistoryThatTheClusterHasLost(t *testing.T) {
	t.Parallel()
	s, snapshots := start(t, cluster.Config{}), t.TempDir()
	lostBackup, lostPartition, lostLog := t.TempDir(), t.TempDir(), t.TempDir()
	restartAfter := func(step func(*cluster.Node, string) error) {
		for _, n := range s.Nodes() {
			n.Kill()
		}
		for _, n := range s.Nodes() {
			must(t, step(n, snapshots))
		}
		must(t, s.Start(), s.WaitReady(t.Context()))
	}
	all := func(commands ...*command) {
		for _, c := range commands {
			c.succeeds()
		}
	}
	s.begin("kv", "put", "kept", "1").succeeds()
	all(s.begin("backup", "--to", lostPartition), s.begin("backup", "--to", lostLog))
	all(s.logUpToNow("behind", lostBackup), s.logUpToNow("halves", lostPartition, "--partition", "0/2"))
	restartAfter((*cluster.Node).BackUp)

	s.begin("kv", "put", "lost", "1").succeeds()
	all(s.begin("backup", "--to", lostBackup), s.logUpToNow("halves", lostPartition, "--partition", "1/2"), s.logUpToNow("first", lostLog))
	restartAfter((*cluster.Node).Restore)

	s.begin("kv", "put", "later", "1").succeeds()
	s.logUpToNow("first", lostLog).fails(4, "another --name")
	s.logUpToNow("second", lostLog).succeeds()
	r := start(t, cluster.Config{})
	r.begin("restore", "--from", lostLog).fails(1, `log "second" begins only at`)
	s.logUpToNow("behind", lostBackup).fails(4, "another --name")
	s.logUpToNow("halves", lostPartition, "--partition", "0/2").fails(4, "another --name")

	s.begin("backup", "--to", lostLog).succeeds()
	s.begin("kv", "put", "last", "1").succeeds()
	s.logUpToNow("second", lostLog).succeeds()
	all(s.begin("backup", "check", "--from", lostLog), r.begin("restore", "--from", lostLog))
	r.wantRows(r.now(), map[string]string{"kept": "1", "later": "1", "last": "1"})
}

func TestADemotedClusterStaysClosedOnSnapshotsFromBeforeItsDemotion(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A demoted cluster that is set back by disk snapshots commits again", "both clusters commit") {
		return
	}
	p, snapshots := startPair(t, cluster.Config{}, t.TempDir()), t.TempDir()
	restartAfter := func(step func(*cluster.Node, string) error) {
		p.primary.Stop()
		for _, n := range p.primary.Nodes() {
			must(t, step(n, snapshots))
		}
		must(t, p.primary.Start(), p.primary.WaitReady(t.Context()))
	}
	restartAfter((*cluster.Node).BackUp)
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()
	p.documented("promote --control").succeeds()
	restartAfter((*cluster.Node).Restore)
	if p.primary.begin("kv", "put", "load/1", "booked").Wait() == nil {
		t.Error("both clusters commit")
	}
}
