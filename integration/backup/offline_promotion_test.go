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
