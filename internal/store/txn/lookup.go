package txn

import (
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Lookup is what must be read from the engine before a command can be evaluated.
//
// The keys may change meanwhile. Asking again would never end on a hot key. Instead, every version that
// is applied from the moment of the question is added to the command's [Past], and so is the answer.
// Versions are immutable, so neither the order of the two nor an overlap matters.
type Lookup struct {
	start     timestamp.TS
	questions []question
}

// A question asks for a key's record, or for its last change as of the start.
type question struct {
	key       []byte
	aboutLast bool
	facts     *facts // Where the answer goes. Run must not touch it.
	answer    findings
}

// Keys returns how many keys it has to seek.
func (l *Lookup) Keys() int { return len(l.questions) }

// Run reads a view that was taken at any time after the lookup was asked for, when the store's
// horizon was the given one. It may be called from any goroutine.
func (l *Lookup) Run(view engine.Reader, horizon timestamp.TS) error {
	keys := make([][]byte, len(l.questions))
	for i, q := range l.questions {
		keys[i] = q.key
	}
	cursor := mvcc.NewCursor(view, keys, l.start, horizon)
	for i := range l.questions {
		if q := &l.questions[i]; q.aboutLast {
			q.answer.last = cursor.Last(q.key)
		} else {
			q.answer.record = readRecord(&cursor, q.key, l.start)
		}
	}
	return cursor.Close()
}

// Finish adds what Run has found to the command's past.
func (l *Lookup) Finish() {
	for _, q := range l.questions {
		if q.facts.add(q.answer); q.aboutLast {
			q.facts.hasLast = true
		} else {
			q.facts.hasRecord = true
		}
	}
}

// findings are what some of a key's versions say to one transaction.
type findings struct {
	record record
	last   mvcc.Version // The last change at or below the start, without its value.
}

func (f *findings) add(more findings) {
	if f.record = f.record.merge(more.record); more.last.TS > f.last.TS {
		f.last = more.last
	}
}

// facts are findings that are kept up to date.
type facts struct {
	findings
	start timestamp.TS
	// These say that the record, and the last change, also cover the versions from before the watch began.
	hasRecord, hasLast bool
}

type subject struct {
	key   string
	start timestamp.TS
}

// watches holds the facts of all the commands that are waiting, by key.
type watches map[string]map[*facts]struct{}

// applied adds a new version to the facts about its key.
func (w watches) applied(v mvcc.Version) {
	for f := range w[string(v.Key)] {
		more := findings{record: recordOf(v, f.start)}
		if v.Kind.IsChange() && v.TS <= f.start {
			more.last = bare(v)
		}
		f.add(more)
	}
}

// A Past is what one command has had looked up. It stays true for as long as all new versions of its
// keys come through the [Applier]. So it must be dropped if a snapshot may have replaced them.
type Past struct {
	watches *watches
	facts   map[subject]*facts
}

func (p *Past) find(key []byte, start timestamp.TS) *facts {
	if p == nil {
		return nil
	}
	return p.facts[subject{string(key), start}]
}

func (p *Past) watch(key []byte, start timestamp.TS) *facts {
	s := subject{string(key), start}
	if f := p.facts[s]; f != nil {
		return f
	}
	if *p.watches == nil {
		*p.watches = watches{}
	}
	f, all := &facts{start: start}, *p.watches
	if all[s.key] == nil {
		all[s.key] = map[*facts]struct{}{}
	}
	p.facts[s], all[s.key][f] = f, struct{}{}
	return f
}

// Close must be called once the past is no longer needed.
func (p *Past) Close() {
	all := *p.watches
	for s, f := range p.facts {
		if delete(all[s.key], f); len(all[s.key]) == 0 {
			delete(all, s.key)
		}
	}
	p.facts = nil
}

// Watched returns how many keys have a past that is not closed.
func (a *Applier) Watched() int { return len(a.watches) }
