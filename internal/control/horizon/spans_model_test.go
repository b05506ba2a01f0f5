package horizon

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The model has a few tables, and consumers that know for themselves which of those they have been promised, and from when.
const modelTables = "abcde"

func heldTables(tables string) *pb.HeldKeys {
	var prefixes [][]byte
	for _, table := range []byte(tables) {
		prefixes = append(prefixes, []byte{table})
	}
	return pb.HoldKeys(span.Prefixes(prefixes...))
}

type promise struct {
	tables string // Or "" while control may not know them.
	needs  string // What the consumer will really read.
	from   timestamp.TS
	forced bool
}

type spansModel struct {
	dice     *rand.Rand
	policy   Policy
	r        *pb.HorizonRecord
	now      timestamp.TS
	promises map[string]*promise
	spared   int // How often some key's horizon was above a live hold.
}

func (m *spansModel) at(table byte) timestamp.TS { return Of(m.r).At([]byte{table}) }

func (m *spansModel) whole(tables string) (from timestamp.TS) {
	for _, table := range []byte(tables) {
		from = max(from, m.at(table))
	}
	return from
}

func (m *spansModel) someTables() string {
	from := m.dice.IntN(len(modelTables))
	return modelTables[from:min(len(modelTables), from+1+m.dice.IntN(2))]
}

func (m *spansModel) somePast() timestamp.TS {
	return m.now.Add(-time.Duration(m.dice.IntN(12)) * time.Hour)
}

// step returns what went wrong in one random event, if anything.
func (m *spansModel) step() string {
	name := []string{"r1", "r2", "g", "s"}[m.dice.IntN(4)]
	p, ts, isSink := m.promises[name], m.somePast(), name == "s"
	switch event := m.dice.IntN(20); {
	case event < 5 && p == nil: // A new name.
		var ok bool
		tables := m.someTables()
		p = &promise{tables: tables, needs: tables, from: ts}
		switch {
		case name == "g":
			_, err := Report(m.r, &pb.ReportToGroupRequest{Report: &pb.GroupReport{Group: name, Worker: 1}, Owner: 9, Begin: new(uint64(ts)), Keys: heldTables(tables)}, m.now)
			ok = err == nil
		case isSink && m.dice.IntN(2) == 0: // It acknowledges, and loads one table before it reads the changes of all.
			p.tables, p.needs = "", modelTables
			if _, ok, _ = Ack(m.r, name, ts); ok {
				_, _, _ = Start(m.r, name, ts, &pb.Claim{Owner: pb.SinkOwner, Keys: heldTables(tables), SomeKeys: true})
			}
		default:
			_, ok, _ = Start(m.r, name, ts, &pb.Claim{Owner: map[bool]uint64{true: pb.SinkOwner, false: 7}[isSink], Keys: heldTables(tables)})
			_, _, _ = Ack(m.r, name, ts*map[bool]timestamp.TS{true: 1}[ok])
		}
		if has := ts >= m.whole(p.needs); ok != has && (ok || p.tables != "") {
			return fmt.Sprintf("%s of %q was admitted: %t, and has its history: %t", name, p.needs, ok, has)
		}
		if ok {
			m.promises[name] = p
		}
	case event < 5 && isSink && !p.forced: // Its tables file has changed.
		tables := m.someTables()
		if p.from < m.whole(tables) {
			m.policy.LeaveBehind(m.r, name, p.from, m.now) // The refusal must not cost it the tables that it had.
		} else if _, ok, _ := Start(m.r, name, p.from, &pb.Claim{Owner: pb.SinkOwner, Keys: heldTables(tables)}); ok {
			p.tables += tables
			p.needs = p.tables
			ShareKeys(m.r, name, []string{"s.periods"})
			if follower := m.promises["s.periods"]; follower != nil && follower.from >= m.whole(tables) && follower.tables != "" {
				follower.needs += tables
			}
		}
	case event < 8 && p != nil && name != "g":
		if at, ok, _ := Ack(m.r, name, ts); ok {
			*p = promise{tables: p.tables, needs: p.needs, from: at, forced: p.forced && at < m.whole(p.needs)}
		} else if !p.forced && m.policy.Expires(p.from) >= m.now {
			return name + " could not acknowledge"
		}
	case event < 10 && p != nil && isSink && m.promises["s.periods"] == nil:
		if at, ok, _ := AckFor(m.r, name, "s.periods", p.from); ok {
			m.promises["s.periods"] = &promise{tables: p.tables, needs: p.needs, from: at}
		} else if p.from >= m.whole(p.needs) && p.tables != "" {
			return "a sink's other name was refused the sink's own history"
		}
	case event == 10:
		Delete(m.r, name)
		if delete(m.promises, name); isSink {
			Delete(m.r, "s.periods")
			delete(m.promises, "s.periods")
		}
	case event == 11 && m.policy.Permit(m.r, ts, m.now) == nil:
		_ = Raise(m.r, ts, m.now)
	case event == 12 && m.dice.IntN(4) == 0:
		if _ = Raise(m.r, ts, m.now); Of(m.r).Bottom() < ts {
			return "force has spared some keys"
		}
		for _, p := range m.promises {
			p.forced = p.forced || p.from < ts
		}
	case event > 12:
		m.now = m.now.Add(time.Duration(m.dice.IntN(3)) * time.Hour)
		m.policy.Advance(m.r, Moment{Resolved: m.now, Now: m.now})
		return m.checkCollected()
	}
	return ""
}

// checkCollected wants the history of each table that nobody may hold to be no longer than the retention.
func (m *spansModel) checkCollected() string {
	for _, table := range []byte(modelTables) {
		held := false
		for name, p := range m.promises {
			tables := p.tables
			if name == "s.periods" && tables != "" {
				tables = m.promises["s"].tables
			}
			held = held || (tables == "" || strings.IndexByte(tables, table) >= 0) && m.policy.Expires(p.from) >= m.now
		}
		if !held && m.at(table) < m.now.Add(-m.policy.Retention) {
			return fmt.Sprintf("nobody holds %c, and its history is kept", table)
		}
	}
	return ""
}

func (m *spansModel) checkKept() string {
	for name, p := range m.promises {
		if p.forced || m.policy.Expires(p.from) < m.now {
			p.forced = true
			continue
		}
		if m.whole(p.needs) > p.from {
			return fmt.Sprintf("%s has lost history of %q", name, p.needs)
		}
		if m.policy.LeapsMatterFrom(m.r, m.now) > Of(m.r).Bottom() {
			return "leaps are forgotten that bear on some key's history"
		}
		if Of(m.r).Top() > p.from {
			m.spared++
		}
	}
	return ""
}

func TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers(t *testing.T) {
	t.Parallel()
	spared := 0
	for seed := range uint64(2000) {
		m := &spansModel{
			dice: rand.New(rand.NewPCG(seed, 0)), policy: Policy{Retention: 4 * time.Hour, MaxHold: 30 * time.Hour},
			r: &pb.HorizonRecord{}, now: hour(100), promises: map[string]*promise{},
		}
		for i := range 150 {
			before := Of(m.r)
			wrong := m.step() + m.checkKept()
			if after := Of(m.r); !before.Max(after).Equal(after) {
				wrong = "a horizon has fallen"
			}
			if wrong != "" {
				t.Fatalf("seed %d, step %d: %s\n%v", seed, i, wrong, m.r)
			}
		}
		spared += m.spared
	}
	if spared < 10000 {
		t.Errorf("only %d checks were of spared keys", spared)
	}
}

// sparing returns a record whose horizon is hour 110 for all but the table a, which has it at 100.
func sparing(t *testing.T) *pb.HorizonRecord {
	r := &pb.HorizonRecord{}
	if _, ok, err := Start(r, "a", hour(100), &pb.Claim{Owner: 7, Keys: heldTables("a")}); !ok {
		t.Fatal(err)
	}
	Policy{MaxHold: 72 * time.Hour}.Advance(r, Moment{Resolved: hour(110), Now: hour(110)})
	return r
}

func TestAPromotionPassesOnEachHoldWithItsKeys(t *testing.T) {
	t.Parallel()
	parent := &pb.ArchiveOrigin{Ts: uint64(hour(90)), Consumers: []*pb.Hold{
		{Name: "a", Ts: uint64(hour(101)), Expires: uint64(hour(170)), Keys: heldTables("a")},
		{Name: "ab", Ts: uint64(hour(101)), Expires: uint64(hour(170)), Keys: heldTables("ab")},
	}}
	for _, lossless := range []bool{true, false} {
		r := sparing(t)
		Inherit(r, parent, lossless)
		Policy{MaxHold: 72 * time.Hour}.Advance(r, Moment{Resolved: hour(120), Now: hour(120)})
		a := Of(r).At([]byte("a"))
		if resumes := timestamp.TS(Find(r, "a").Ts) >= a; resumes != lossless || a != hour(101) || Of(r).Top() != hour(120) {
			t.Errorf("lossless: %t, and the consumer resumes by its name: %t, in %v", lossless, resumes, r)
		}
		if timestamp.TS(Find(r, "ab").Ts) >= a { // Its feed may be of fewer keys than are held for it.
			t.Errorf("a consumer that lacks some history may resume by its name: %v", r)
		}
	}
}

func TestASinksOtherNameGoesOnWhenATableIsAddedAboveIt(t *testing.T) {
	t.Parallel()
	r := sparing(t)
	_, _, _ = Start(r, "s", hour(100), &pb.Claim{Owner: pb.SinkOwner, Keys: heldTables("a")})
	_, _, _ = AckFor(r, "s", "s.periods", hour(100))
	_, _, _ = Ack(r, "s", hour(110))
	_, _, _ = Start(r, "s", hour(110), &pb.Claim{Owner: pb.SinkOwner, Keys: heldTables("ab")})
	if at, ok, _ := AckFor(r, "s", "s.periods", hour(102)); !ok || at != hour(102) {
		t.Errorf("got %d, %t", at, ok)
	}
}

func TestASinksNewPartitionHoldsItsHistoryBeforeItHasRead(t *testing.T) {
	t.Parallel()
	r := sparing(t)
	if _, ok, _ := AckFor(r, "s.1", "s.1", hour(101)); !ok {
		t.Fatal("it is refused")
	}
	Delete(r, "a")
	Policy{MaxHold: 72 * time.Hour}.Advance(r, Moment{Resolved: hour(120), Now: hour(120)})
	_, _, _ = Start(r, "s.1", hour(101), &pb.Claim{Owner: pb.SinkOwner, Keys: heldTables("a")})
	Policy{MaxHold: 72 * time.Hour}.Advance(r, Moment{Resolved: hour(121), Now: hour(121)})
	if of := Of(r); of.At([]byte("a")) != hour(101) || of.Top() != hour(121) {
		t.Errorf("got %v", r)
	}
}

func TestHoldsBeyondTheRoomForKeysKeepAll(t *testing.T) {
	t.Parallel()
	r := &pb.HorizonRecord{}
	for i := range 100 {
		keys := pb.HoldKeys(span.Prefixes(slices.Repeat([]byte{byte(i)}, 2000)))
		if _, ok, err := Start(r, fmt.Sprintf("%03d", i), hour(100+i), &pb.Claim{Owner: 7, Keys: keys}); !ok {
			t.Fatal(err)
		}
	}
	Policy{MaxHold: 720 * time.Hour}.Advance(r, Moment{Resolved: hour(300), Now: hour(300)})
	if first := slices.IndexFunc(r.Holds, func(h *pb.Hold) bool { return h.Keys == nil }); first != maxKeysBytes/4006 || Of(r).Top() != hour(100+first) {
		t.Errorf("hold %d is the first without keys, and the horizon is at %s", first, Of(r).Top().Sub(0))
	}
}
