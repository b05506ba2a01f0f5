package clients

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// The keyspace is small, so that keys have many versions and a long run's data stays level.
const (
	hotKeys     = 16
	plainKeys   = 2000
	cutEvery    = 50 // A range may begin at every so many plain keys.
	lonelyKeys  = 400
	hugeKeys    = 2
	maxKeyBytes = 4 << 10
	maxValue    = 4 << 20
)

// oddKeys lie at the ends of the keyspace, or trouble an encoding.
var oddKeys = []string{
	"\x00", "\x00\x00", "\x00\x01", "\xff", "\xff\x00", "\xff\xff", "odd/\xc3\x28", "odd/\"\\\n\u2028<é>\x7f",
	"odd/8bys", "odd/8bys\x00", "odd/8bys\x00\x00\x00\x00\x00\x00\x00\x00", "odd/8bys\xff", "odd/\ufffd",
}

type keyspace struct {
	prefix, process string
	bulk            bool // Whether bulk keys are in use.
}

func (k keyspace) key(format string, args ...any) string {
	return k.prefix + fmt.Sprintf(format, args...)
}

func (k keyspace) under(format string, args ...any) history.Span {
	return history.Prefix(history.Key(k.key(format, args...)))
}

func (k keyspace) all() history.Span     { return k.under("") }
func (k keyspace) bank() history.Span    { return k.under("bank/%s/", k.process) }
func (k keyspace) account(i int) string  { return k.key("bank/%s/%02d", k.process, i) }
func (k keyspace) hot(i int) string      { return k.key("hot/%02d", i) }
func (k keyspace) plain(i int) string    { return k.key("plain/%04d", i) }
func (k keyspace) huge(i int) string     { return k.key("huge/%d", i) }
func (k keyspace) register(i int) string { return k.key("register/%s/%06d", k.process, i) }

// lonely keys are never read, and seldom written, so a lock left on one is the
// stores' own to clear.
func (k keyspace) lonely(dice *rand.Rand) string { return k.key("lonely/%03d", dice.IntN(lonelyKeys)) }

// odd keys alone are given empty values, which client-go reads as absent.
func (k keyspace) odd(dice *rand.Rand) string {
	if oneIn(dice, len(oddKeys)) {
		return k.prefix + strings.Repeat(pick(dice, "\xff", "z"), maxKeyBytes-len(k.prefix))
	}
	return k.prefix + pick(dice, oddKeys...)
}

// any returns a key to write: hot, odd, on either side of a boundary, or plain.
func (k keyspace) any(dice *rand.Rand) string {
	switch dice.IntN(10) {
	case 0, 1:
		return k.hot(dice.IntN(hotKeys))
	case 2:
		return k.odd(dice)
	case 3:
		return k.plain(dice.IntN(plainKeys/cutEvery)*cutEvery) + pick(dice, "", "\x00")
	}
	return k.plain(dice.IntN(plainKeys))
}

// boundary returns a place to cut ranges or filters at. Most are keys in use.
func (k keyspace) boundary(dice *rand.Rand) string {
	if k.bulk && oneIn(dice, 2) {
		return k.bulkBoundary(dice)
	}
	switch dice.IntN(8) {
	case 0:
		return k.hot(dice.IntN(hotKeys/2) * 2)
	case 1:
		return k.odd(dice)
	case 2, 3:
		return k.account(dice.IntN(accounts/2) * 2)
	case 4:
		return pick(dice, k.key("lonely/"), k.key("lonely/200"), k.key("register/"), k.huge(1))
	}
	return k.plain(dice.IntN(plainKeys/cutEvery)*cutEvery) + pick(dice, "", "", "\x00")
}

// several returns a filter of up to four prefixes, which may overlap.
func (k keyspace) several(prefixes ...string) history.Filter {
	f := history.Filter{Span: k.all()}
	for i, p := range prefixes {
		f.Prefixes[i] = history.Key(k.prefix + p)
	}
	return f
}

// filter returns any of the ways to ask for some keys, or for all.
func (k keyspace) filter(dice *rand.Rand) history.Filter {
	f := history.Filter{Span: k.all()}
	switch a, b := k.boundary(dice), k.boundary(dice); dice.IntN(4) {
	case 0:
		f.Span = pick(dice, k.bank(), k.under("hot/"), k.under("plain/1"), k.under("\xff"), k.under("odd/8bys"))
	case 2:
		if oneIn(dice, 2) {
			f = k.several(pick(dice, "hot/", "hot/0", "\xff"), pick(dice, "plain/1", "plain/", "odd/"), pick(dice, "bank/", "plain/10", "hot/"))
		}
	case 1:
		if f.Start = history.Key(min(a, b)); a != b {
			f.End = history.Key(max(a, b))
		}
	}
	if oneIn(dice, 4) {
		f.Partitions = 1 + dice.Uint64N(4)
		f.Partition = dice.Uint64N(f.Partitions)
	}
	return f
}

// A mutation is a put, or a delete if its value is nil.
type mutation struct {
	key   string
	value []byte
}

func (m mutation) write() history.Write {
	if m.value == nil {
		return history.Write{Key: history.Key(m.key)}
	}
	return history.Write{Key: history.Key(m.key), Value: history.ValueOf(m.value)}
}

// value returns at least size bytes that no other write has.
func (w *Workload) value(dice *rand.Rand, size int) []byte {
	v := fmt.Appendf(nil, "%s.%d.", w.cfg.Process, w.serial.Add(1))
	for binary := oneIn(dice, 4); len(v) < size; {
		if b := byte(dice.Uint32()); binary {
			v = append(v, b)
		} else {
			v = append(v, ' '+b%('~'-' '))
		}
	}
	return v
}

// mutations returns up to n puts and deletes of distinct keys.
func (w *Workload) mutations(dice *rand.Rand, n int, key func(*rand.Rand) string) []mutation {
	return w.sizedMutations(dice, n, key, 0, 0, 0, 250, 250, 2000)
}

// sizedMutations draws each value's least size from sizes.
func (w *Workload) sizedMutations(dice *rand.Rand, n int, key func(*rand.Rand) string, sizes ...int) (ms []mutation) {
	for range n {
		m := mutation{key: key(dice)}
		if !oneIn(dice, 6) {
			m.value = w.value(dice, pick(dice, sizes...))
		}
		if !slices.ContainsFunc(ms, func(other mutation) bool { return other.key == m.key }) {
			ms = append(ms, m)
		}
	}
	return ms
}
