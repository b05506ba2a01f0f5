package shed

import (
	"maps"
	"time"
)

// Timestamps cost a client nothing, so one could take all that the limiter lets out. Each client that has asked
// lately is therefore owed half of an equal share. The other half goes to whoever asks first, so a client that
// gets about as much as the others is never owed anything.

const (
	// A client may have its share shareLead in advance. What it has had beyond that is forgotten
	// after shareMemory, and so is a client that has had nothing for that long.
	shareLead, shareMemory = 100 * time.Millisecond, time.Second
	// maxOverdraft bounds what is let out ahead of the rate, since each new client is owed something at once.
	maxOverdraft = 80
)

// A Client names one who asks for timestamps.
type Client string

// AdmitOwed reports whether a few timestamps may all begin transactions because their client is owed them.
// If not, the caller goes on to [Limiter.Admit] and [Limiter.Charge].
func (l *Limiter) AdmitOwed(c Client, count int, now time.Duration) bool {
	if l.advance(now); !l.limiting || l.overdraft >= maxOverdraft || l.paidUntil[c] > now+shareLead {
		return false
	}
	l.asked, l.granted, l.overdraft = l.asked+count, l.granted+count, l.overdraft+float64(count)
	l.Charge(c, count, now)
	return true
}

// Charge counts against a client's share what Admit has given it.
func (l *Limiter) Charge(c Client, count int, now time.Duration) {
	if !l.limiting {
		return
	}
	if l.paidUntil == nil {
		l.paidUntil = map[Client]time.Duration{}
	}
	l.paidUntil[c] = max(l.paidUntil[c], now)
	share := l.rate / float64(2*len(l.paidUntil))
	l.paidUntil[c] = min(l.paidUntil[c]+time.Duration(float64(count)/share*float64(time.Second)), now+shareMemory)
}

func (l *Limiter) forgetClients(now time.Duration) {
	maps.DeleteFunc(l.paidUntil, func(_ Client, until time.Duration) bool { return !l.limiting || until+shareMemory < now })
}
