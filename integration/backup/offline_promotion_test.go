//go:build integration

package backup

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestADemotionIsNotUndoneAfterAnOfflinePromotion(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A demotion can be undone after an offline promotion", "both clusters commit") {
		return
	}
	p := startPair(t, cluster.Config{}, t.TempDir())
	p.documented("sink backup")
	first := p.documented("backup", "--json").succeeds().TS
	p.documented("standby")
	p.standby.awaitReached(first)
	p.documented("demote --force").succeeds()
	p.documented("promote --force", "--offline").succeeds()
	p.standby.begin("kv", "put", "a", "new").succeeds()
	if p.documented("demote --undo").Wait() == nil {
		p.primary.begin("kv", "put", "a", "old").succeeds()
		t.Error("both clusters commit")
	}
}
