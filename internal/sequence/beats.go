package sequence

import "github.com/rangefeed/rangefeed/internal/timestamp"

// maxSelfFenced is the most stores for which a Sequencer makes fences of its own. Those come a few milliseconds
// sooner than the next beat, but each costs every store a second round of probes. In a larger cluster it
// only repeats the latest beat, to the stores that cannot use it until they know that no lower stamp will follow.
const maxSelfFenced = 32

func (q *Sequencer[S]) followsBeats() bool { return len(q.sessions) > maxSelfFenced && q.beat != 0 }

// SetBeat takes the timestamp for a fence that all stores are about to be given. Call Step afterwards, and give them Beat.
func (q *Sequencer[S]) SetBeat(beat timestamp.TS) {
	q.newBeat = q.newBeat || beat > q.beat && q.followsBeats()
	q.beat = max(q.beat, beat)
}

// Beat returns the latest beat, which the step after SetBeat has raised above its own stamps.
// Those would otherwise wait for the whole time until the next one. See journal/a-beat-above-its-batch.md.
func (q *Sequencer[S]) Beat() timestamp.TS { return q.beat }

// Unfenced returns how many stamps there have been since its last call which only a beat can pass. Call it after Step.
func (q *Sequencer[S]) Unfenced() (stamps int) {
	if q.followsBeats() {
		stamps, q.unfenced = q.unfenced, 0
	}
	return stamps
}

// beatFor returns the latest beat if a store with votes under way has yet to be sent it, and otherwise 0.
// It takes a timestamp below every stamp that is still to be made.
func (q *Sequencer[S]) beatFor(s *seat, limit timestamp.TS) timestamp.TS {
	if s.unanswered == 0 || s.beat >= q.beat {
		return 0
	}
	s.beat = min(q.beat, limit)
	return s.beat
}
