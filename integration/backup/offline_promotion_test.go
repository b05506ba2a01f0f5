//go:build integration

package backup

import (
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestADemotionIsNotUndoneAfterAnOfflinePromotion(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	p.documented("sink backup")
	first := p.documented("backup", "--json").succeeds().TS
	follower := p.documented("standby")
	p.standby.awaitReached(first)
	follower.awaitLine("following the log")
	id := filepath.Base(glob(t, p.dir, "standby/*")[0])
	p.documented("demote --force").succeeds()
	p.documented("promote --force", "--offline").succeeds()
	p.standby.begin("kv", "put", "a", "new").succeeds()
	p.documented("demote --undo", "--wait", "2s").fails(1, "--not-promoted "+id)
	follower.succeeds()
	p.primary.begin("backup", "forget-standby", id, "--from", p.dir).succeeds()
	p.documented("demote --undo", "--wait", "1ms").fails(1, "--not-promoted "+id)
	p.primary.begin("kv", "put", "a", "old").fails(1, "has been demoted")

	for _, n := range p.standby.Nodes() { // As the refusal advises.
		n.Kill()
	}
	p.documented("demote --undo", "--not-promoted", id).succeeds()
	p.primary.begin("kv", "put", "a", "old").succeeds()
}

func TestASecondStandbyIsNotPromotedAfterAnOfflinePromotion(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	second := pair{p.primary, start(t, cluster.Config{}), p.dir, nil}
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby").awaitLine("following the log")
	id := filepath.Base(glob(t, p.dir, "standby/*")[0])
	second.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()
	p.documented("promote --force", "--offline").succeeds()
	p.standby.begin("kv", "put", "a", "first").succeeds()
	second.documented("promote --control", "--wait", "2s").fails(1, "--not-promoted "+id)
	second.documented("promote --force", "--wait", "1ms").fails(1, "--not-promoted "+id)

	for _, n := range p.standby.Nodes() { // As the refusal advises.
		n.Kill()
	}
	if promoted := second.documented("promote --control", "--not-promoted", id, "--json").succeeds(); len(promoted.Losses) > 0 {
		t.Errorf("the refusal has led to a loss: %+v", promoted)
	}
	second.standby.begin("kv", "put", "a", "second").succeeds()
}
