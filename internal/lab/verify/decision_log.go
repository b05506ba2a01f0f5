package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// Switching, as Config.DecisionLog, changes the mode again and again amid the faults.
const Switching = "switching"

// While switching, a mode lasts for up to maxModeTime. A mode that could not be set is tried again after modeRetryPause.
const maxModeTime, modeRetryPause = 8 * time.Second, 250 * time.Millisecond

// DecisionLogModes lists what Config.DecisionLog may be.
func DecisionLogModes() []string {
	return []string{string(adminapi.LogOff), string(adminapi.LogShadow), string(adminapi.LogOn), Switching}
}

// firstLogMode is the mode in which a run's clusters begin.
func (c Config) firstLogMode() adminapi.LogMode {
	if c.DecisionLog == Switching {
		return adminapi.LogOn
	}
	return adminapi.LogMode(c.DecisionLog)
}

// switchDecisionLog sets the mode amid the faults, until ctx ends. After an upgrade, that works only once it has been finalized.
func switchDecisionLog(ctx context.Context, cfg Config, w *clients.Workload, rig *fault.Rig) {
	if cfg.DecisionLog != Switching && (cfg.DecisionLog == "" || cfg.PreviousBinary == "") {
		return
	}
	dice := rand.New(rand.NewPCG(cfg.Seed, 0x10c))
	for mode := cfg.firstLogMode(); ; {
		for rig.SetDecisionLog(ctx, mode) != nil {
			if !sleep.For(ctx, modeRetryPause) {
				return
			}
		}
		w.Note("decision-log", string(mode), 0)
		fmt.Fprintf(cfg.Progress, "%s %7.1fs  decision-log: %s\n", time.Now().Format("15:04:05.000"), w.Now().Seconds(), mode)
		if cfg.DecisionLog != Switching || !sleep.For(ctx, time.Duration(dice.Int64N(int64(maxModeTime)))) {
			return
		}
		others := slices.DeleteFunc([]adminapi.LogMode{adminapi.LogOff, adminapi.LogShadow, adminapi.LogOn}, func(m adminapi.LogMode) bool { return m == mode })
		mode = others[dice.IntN(len(others))]
	}
}

func (c Config) keepsLog() bool {
	return c.DecisionLog != "" && c.DecisionLog != string(adminapi.LogOff)
}

// JoinLed is the kind of the note for each second in which a capture node's join had changes before the stores' frontier.
const JoinLed = "join-led"

// watchJoin makes those notes until ctx ends. A run without any has not tested the join.
func watchJoin(ctx context.Context, cfg Config, w *clients.Workload, captures []*cluster.Node) {
	last := make([]float64, len(captures))
	for cfg.keepsLog() && sleep.For(ctx, time.Second) {
		for i, n := range captures {
			joined, found := scrape(ctx, n)["rangefeed_capture_join_changes_total"]
			if joined > last[i] {
				w.Note(JoinLed, fmt.Sprintf("%s, with %.0f changes", n.Name, joined-last[i]), 0)
			}
			if found { // It falls with a restart.
				last[i] = joined
			}
		}
	}
}
