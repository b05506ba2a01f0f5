package push

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// A question is a sealed part's push of another anchor. The part holds the checkpoint until it has its
// answers, so questions wait for no tick and are not rationed. A store still has one call at a time.

// Ask puts a question to an anchor. hear gets the answer, or the zero Status if the anchor's leader was
// not reached. It may be called late or never, so the caller must ask again after a while.
func (p *Pusher) Ask(anchor txn.ID, hear func(txn.Status)) {
	p.asking = true
	p.send(&entry{holder: &txn.Holder{ID: anchor}, once: true, hear: hear})
}

// Flush returns the work that questions are waiting for. Call it at the end of each turn.
func (p *Pusher) Flush() (work Work) {
	if !p.asking {
		return work
	}
	p.locate(&work)
	p.ready = slices.DeleteFunc(p.ready, func(d *destination) bool {
		asked := d.asked
		if asked {
			p.call(d, &work)
		}
		return asked
	})
	p.asking = len(p.unrouted) > 0
	return work
}

// unanswered tells the asker, if e is a question, that it has come to nothing.
func (e *entry) unanswered() {
	if e.hear != nil {
		e.hear(txn.Status{})
	}
}
