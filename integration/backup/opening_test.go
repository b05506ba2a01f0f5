package backup

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

func TestAStandbyOpensWithItsParentsHorizonAndAcknowledgements(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	p.documented("sink backup")
	backup := p.documented("backup", "--json").succeeds().TS
	acknowledged := p.primary.now()
	must(t, p.primary.feed.Ack(t.Context(), "search", acknowledged))
	p.primary.begin("kv", "put", "unread", "1").succeeds()
	must(t, p.standby.feed.Ack(t.Context(), "search", p.standby.now())) // Somebody tries the new cluster out.
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()

	// A store serves clients as soon as it hears of the parent, and has no rows from before the backup.
	link, err := uplink.New(uplink.Config{Addresses: p.standby.ControlAddrs(), Dial: controltest.Dial, Cache: true, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	var node sync.WaitGroup
	defer node.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	opened := &uplink.View{}
	node.Go(func() { _ = link.Run(ctx) })
	node.Go(func() {
		link.Watch(ctx, func(v *uplink.View) {
			if v.Lineage.Parent() != nil && ctx.Err() == nil {
				opened = v
				cancel()
			}
		})
	})
	p.documented("promote --control").succeeds()
	if node.Wait(); opened.Horizons.Bottom() < backup {
		t.Errorf("a node was opened with horizons from %s to %s, below the backup at %s", opened.Horizons.Bottom(), opened.Horizons.Top(), backup)
	}
	if got, err := p.standby.feed.Consumer(t.Context(), "search"); err != nil || got.TS != acknowledged {
		t.Errorf("the consumer is at %s (%v), and had acknowledged %s", got.TS, err, acknowledged)
	}
}

func TestALossReachesTheCommitsOfAnOriginalWhoseClocksWereAhead(t *testing.T) {
	t.Parallel()
	clocks, dir := filepath.Join(t.TempDir(), "clocks"), t.TempDir()
	must(t, faultseam.Settings{}.Save(clocks))
	s, r := start(t, cluster.Config{}, faultseam.Env+"="+clocks), start(t, cluster.Config{})
	kept := s.begin("backup", "--to", dir, "--json").succeeds().TS
	must(t, faultseam.Settings{ClockOffset: 20 * time.Second}.Save(clocks))
	await(t, "the lead", func() bool { return time.Until(s.now().Time()) > 10*time.Second })
	s.payOnce("lost")
	lost := s.payOnce("lost")
	s.logUpToNow("log", dir).succeeds()
	s.Stop()
	r.begin("restore", "--from", dir, "--at", kept.String()).succeeds()
	if losses := r.lossesOfPromotion(); len(losses) != 1 || losses[0].From >= lost || losses[0].Until < lost {
		t.Errorf("the losses %v do not cover the commit at %s", losses, lost)
	}
}

func TestALossReachesTheCommitsOfAnOriginalWhoseLeadTheLocationDoesNotShow(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A declared loss can end too early if the lost cluster's clocks were ahead", "do not cover the commit") {
		return
	}
	clocks, dir := filepath.Join(t.TempDir(), "clocks"), t.TempDir()
	must(t, faultseam.Settings{}.Save(clocks))
	s, r := start(t, cluster.Config{}, faultseam.Env+"="+clocks), start(t, cluster.Config{})
	s.begin("backup", "--to", dir).succeeds()
	must(t, faultseam.Settings{ClockOffset: 25 * time.Second}.Save(clocks))
	await(t, "the lead", func() bool { return time.Until(s.now().Time()) > 10*time.Second })
	s.begin("kv", "put", "invoice", "lost").succeeds()
	lost := s.now()
	s.Stop()
	r.begin("restore", "--from", dir).succeeds()
	if losses := r.lossesOfPromotion(); len(losses) != 1 {
		t.Errorf("the losses are %v", losses)
	} else if losses[0].Until < lost {
		t.Errorf("the losses %v do not cover the commit just before %s", losses, lost)
	}
}

// Control gives the cluster its parent up to a second before it opens it.
func TestARestoreOrAPromotionThatIsInterruptedAtItsEndCanBeFinished(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	first := p.primary.book("1", "a", "booked", http.StatusOK)
	log := p.documented("sink backup")
	p.documented("backup").succeeds()
	following := p.documented("standby")
	following.awaitLine("following the log")
	following.kill()
	p.primary.book("2", "a", "paid", http.StatusOK)
	awaitLoggedIDs(t, p.dir, p.primary.now())
	log.kill()
	p.primary.Stop()
	p.standby.loadHalf()
	moved := filepath.Join(t.TempDir(), "moved")
	must(t, os.Rename(p.dir, moved))
	for s, args := range map[*site][]string{p.standby: {"promote", "--force", "--offline"}, start(t, cluster.Config{}): {"restore", "--from", moved}} {
		interrupted := s.begin(args...)
		losses := s.lossesOfPromotion()
		interrupted.kill()
		again := s.begin(args...)
		if again.Wait() != nil && !strings.Contains(again.stderr(), "restored already") {
			t.Fatalf("a second %s failed: %s", args[0], again.stderr())
		}
		if got := s.book("1", "a", "booked", http.StatusOK); got != first || !slices.Equal(s.lossesOfPromotion(), losses) {
			t.Errorf("after a second %s, the answer %s is %s, and the losses %v are %v", args[0], first, got, losses, s.lossesOfPromotion())
		}
	}
}
