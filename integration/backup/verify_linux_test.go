//go:build integration

package backup

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/verify"
)

func TestABackupTakenAmidFaultsIsRestoredToWhatTheWritersWereTold(t *testing.T) {
	t.Parallel()
	cfg := verify.Defaults()
	cfg.Binary, cfg.Progress, cfg.Rate, cfg.Patience = clustertest.Binary(t), t.Output(), 20, stepTimeout
	cfg.Restore, cfg.Duration, cfg.Faults, cfg.Hostile, cfg.Trial = true, 6*time.Second, []string{"kill", "pause", "reshape"}, nil, false
	cfg.Controls, cfg.Stores, cfg.Captures, cfg.Dir, cfg.Keep = 1, 3, 1, t.TempDir(), true
	v, err := verify.Run(t.Context(), cfg)
	must(t, err, v.Err())

	for name, tamper := range map[string]func(*history.History){
		"a row":    func(h *history.History) { h.Reads[2].Rows = h.Reads[2].Rows[1:] },
		"a change": func(h *history.History) { h.Audits[0].Count++ },
		"the rows of its snapshot": func(h *history.History) {
			for i, c := range h.Conns {
				h.Conns[i].Events = slices.DeleteFunc(c.Events, func(e history.Event) bool { return e.Type == history.Row })
			}
		},
	} {
		original, err := history.Load(filepath.Join(v.Kept, verify.HistoryFile))
		restored, restoredErr := history.Load(filepath.Join(v.Kept, verify.RestoredHistoryFile))
		must(t, err, restoredErr)
		if tamper(restored); verify.Judge(original, restored).Err() == nil {
			t.Errorf("a restored cluster passes although it is wrong by %s", name)
		}
	}
}
