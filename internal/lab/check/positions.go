package check

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// oneHistory checks both sides of promise 13. The connections of a run are all to
// one history, whatever its faults, so none may be told otherwise. After a restore,
// a position may be accepted only if the stores hold what its consumer received,
// and must be if it is older than the copies.
func oneHistory(w *world, r *Result) {
	for _, c := range w.conns {
		if (c.History != "" || c.Ending == history.Diverged) && !r.expect(c.Ending != history.Diverged) {
			r.explain("%s was told that it is of another history: %s", c, c.Error)
		}
	}
	for _, h := range w.histories {
		for _, p := range h.Positions {
			fault := faultOf(p)
			if !r.expect(fault == "") {
				r.explain("after %s, position %d of %s %s %s", p.SetBack, p.TS, p.Consumer, fault, p.Error)
			}
		}
	}
}

func faultOf(p history.Position) string {
	switch accepted := p.Answer == history.Ended; {
	case accepted && p.Stored != nil && p.Received != *p.Stored:
		return fmt.Sprintf("was accepted with %+v, where the stores hold %+v", p.Received, *p.Stored)
	case p.Down:
		return ""
	case accepted && p.Stored == nil:
		return "was accepted, but the stores were not audited"
	case !accepted && p.Answer != history.Diverged:
		return "was neither accepted nor refused as diverged"
	case !accepted && p.Lasting:
		return "was refused, though the restore did not touch it"
	}
	return ""
}
