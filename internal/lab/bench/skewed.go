package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	deadClientTTL      = 3 * time.Second
	deadClientInterval = 5 * time.Second
	factDeadClients    = "dead clients:"
)

// Each disturbance ends with its window, so the next window times the recovery.
var skewed = inTurn(sixthOfMain,
	act{"dead-locks", twelfthOfMain, (*stage).dieOnHotKeys},
	act{"killed-store", twelfthOfMain, killStore(1, func(string) error { return nil })},
	act{"wiped-store", twelfthOfMain, killStore(2, os.RemoveAll)},
	act{"lost-rack", twelfthOfMain, (*stage).loseRack},
)

// needThreeRacks makes sure that no range has two replicas in the rack that the faults strike.
func needThreeRacks(st *stage) error {
	if st.cfg.Local.Racks < 3 {
		return errors.New("this scenario loses a rack, so it needs at least three --racks")
	}
	return nil
}

// dieOnHotKeys leaves a dead client's lock on each of the hottest keys every few
// seconds. The last of them expire as the window ends.
func (st *stage) dieOnHotKeys(ctx context.Context) error {
	end, _ := ctx.Deadline()
	return st.meddle(ctx, func(m *meddler) {
		sleep.For(ctx, (time.Until(end)-deadClientTTL)%deadClientInterval)
		every(ctx, deadClientInterval, func(int) {
			for rank := range uint64(workload.HotLoads) {
				st.note(factDeadClients+" begun", 1)
				m.submit(&lean.Txn{
					Writes: append(m.beside(randomKey(workload.Bids)), lean.Write{Key: workload.LoadOfRank(rank), Delete: true}),
					Intent: lean.AbandonLocks, TTL: deadClientTTL, Deadline: end,
					Locked: func(timestamp.TS) { st.note(factDeadClients+" left a lock on a hot key", 1) },
				})
			}
		})
	})
}

// killStore kills a store of the first rack, does something to its directory, and
// starts it at the end of the window. All the faults strike one rack, so that no
// range loses its quorum even if the last fault is not yet repaired.
func killStore(nth int, toDirectory func(string) error) deed {
	return func(st *stage, ctx context.Context) error {
		rack := firstRack(st.cluster, nil)
		n := rack[nth%len(rack)]
		n.Kill()
		if err := toDirectory(n.Dir); err != nil {
			return err
		}
		<-ctx.Done()
		return n.Start()
	}
}

func (st *stage) loseRack(ctx context.Context) error {
	st.pause(firstRack(st.cluster, nil)...)
	<-ctx.Done()
	return st.wake(ctx)
}

func summarizeSkewed(st *stage, s *summary) {
	percent := func(part, of int) string { return fmt.Sprintf("%.2f%%", 100*float64(part)/float64(max(of, 1))) }
	s.table(
		column{"cool-commit", func(w result.Figures) string { return percent(w.CoolCommitted, w.Cool) }},
		column{"gave-up", func(w result.Figures) string { return whole(float64(w.Conflicted)) }},
		column{"shed", func(w result.Figures) string { return whole(float64(w.Shed)) }},
	)
	var cool, committed int
	for _, w := range s.Windows[1:] {
		cool, committed = cool+w.Cool, committed+w.CoolCommitted
	}
	s.line("The hottest key was offered %d writes a second. Of the transactions that avoid the ten hottest (cool), %s committed.", st.cfg.Hottest, percent(committed, cool))
	s.facts(factDeadClients)
}
