package memaccount

import (
	"errors"
	"sync"
	"sync/atomic"
)

// Small is the greatest reservation that may use the last eighth of a pool.
// That part is kept so that large reservations cannot crowd small ones out.
const Small = 64 << 10

// Reserve's refusals.
var (
	ErrAccountFull = errors.New("the connection has reached its limit")
	ErrPoolFull    = errors.New("all connections together have reached their limit")
)

// A Limit bounds each account, and their pool. An account that is below its limit
// may pass it by one reservation, so the largest reservation need only fit the pool.
type Limit struct{ Account, Pool int }

// Largest returns the greatest reservation that can ever fit.
func (l Limit) Largest() int { return l.Pool - l.Pool/8 }

// A Pool is the sum of its open accounts. The zero Pool is empty.
type Pool struct{ used atomic.Int64 }

// Used returns what all accounts together hold.
func (p *Pool) Used() int { return int(p.used.Load()) }

// An Account is safe for concurrent use. The zero Account is closed, and a closed one ignores charges.
type Account struct {
	pool atomic.Pointer[Pool] // Nil while closed.

	// mu makes a change of used and of the pool one step. Otherwise a caller
	// could find the pool full of a charge that no account has any more.
	mu   sync.Mutex
	used int
}

// Open makes a closed account part of p.
func (a *Account) Open(p *Pool) { a.pool.Store(p) }

// IsOpen reports whether the account takes charges.
func (a *Account) IsOpen() bool { return a.pool.Load() != nil }

// Close gives back all that the account holds.
func (a *Account) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.chargeLocked(-a.used)
	a.pool.Store(nil)
}

// Used returns what the account holds.
func (a *Account) Used() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used
}

// Charge adds n, which may be negative, whether or not it fits.
// It returns what the pool then holds, or 0 if it changed nothing.
func (a *Account) Charge(n int) (poolUsed int) {
	if n == 0 || !a.IsOpen() {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.chargeLocked(n)
}

func (a *Account) chargeLocked(n int) (poolUsed int) {
	p := a.pool.Load()
	if p == nil {
		return 0
	}
	a.used += n
	return int(p.used.Add(int64(n)))
}

// Reserve charges n to an open account, unless that does not fit. The pool's
// limit holds only if its accounts make their reservations one at a time.
//
// An account that holds as much as the pool has left gets no more. However many
// accounts are greedy, they then leave a newcomer as much as each of them has.
func (a *Account) Reserve(n int, limit Limit) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	poolUsed := a.pool.Load().Used()
	switch free := limit.Pool - poolUsed; {
	case a.used >= limit.Account:
		return ErrAccountFull
	case a.used >= free, n > free, n > Small && poolUsed+n > limit.Largest():
		return ErrPoolFull
	}
	a.chargeLocked(n)
	return nil
}
