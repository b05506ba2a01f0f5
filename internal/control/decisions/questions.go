package decisions

import (
	"context"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// A question is one call of Ask.
type question struct {
	names []sequence.Name
	then  func([]sequence.Verdict)
}

// Ask implements sequence.Log. The sessions bound how many questions can wait.
func (w *Writer) Ask(names []sequence.Name, then func([]sequence.Verdict)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked = append(w.asked, question{names, then})
	w.asking.ring()
}

// keepAnswering scans the log once for all the questions that have come meanwhile. An index would cost each stamp more than that.
func (w *Writer) keepAnswering(ctx context.Context) {
	earlier := func(name sequence.Name) bool { return name.Start <= w.epoch.Floor }
	for ctx.Err() == nil {
		w.mu.Lock()
		asked, asking := w.asked, w.asking.wait()
		w.asked = nil
		w.mu.Unlock()
		if len(asked) == 0 {
			await(ctx, asking)
			continue
		}
		var names []sequence.Name
		for _, q := range asked {
			names = append(names, q.names...)
		}
		recovered := slices.ContainsFunc(names, earlier) && w.hasRecovered(ctx, briefInquest)
		copied := w.keeper.snapshot() // Before the record, which then has any timeline that explains a lack.
		verdicts := copied.Verdicts(w.record(), w.epoch.Number, recovered, names)
		w.epoch.Call(func() {
			for _, q := range asked {
				q.then(verdicts[:len(q.names)])
				verdicts = verdicts[len(q.names):]
			}
		})
	}
}
