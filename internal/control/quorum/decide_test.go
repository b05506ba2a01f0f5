package quorum

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestWhatANodeDoesAtStart(t *testing.T) {
	ours, theirs := []uint64{1, 2, 3}, []uint64{7, 8, 9}
	empty := func(nonce uint64) hello { return hello{Peer: "a", State: blank, Nonce: nonce} }
	me := hello{Peer: "a", State: intact, Nonce: 1, Founders: ours, Age: age{Ticks: 50}}
	peer := func(term uint64, seen age) hello {
		return hello{State: intact, Founders: ours, Term: term, Seen: map[string]age{"a": seen}}
	}
	other := hello{State: intact, Founders: theirs, Term: 1}
	const firstTerm = 5
	for name, c := range map[string]struct {
		me    hello
		peers []hello
		want  action
	}{
		"all are empty":                      {empty(1), []hello{empty(2), empty(3)}, found},
		"two are empty and one is silent":    {empty(1), []hello{empty(2)}, wait},
		"the others have just founded":       {empty(1), []hello{peer(1, age{})}, found},
		"a founder's disk from before etcd":  {empty(1), []hello{peer(1, age{Ticks: 3})}, rejoin},
		"wiped":                              {empty(4), []hello{peer(1, age{Ticks: 3})}, rejoin},
		"wiped, with no quorum":              {empty(4), []hello{peer(0, age{Ticks: 3})}, wait},
		"two are wiped":                      {empty(4), []hello{empty(5), peer(0, age{})}, wait},
		"intact, and alone":                  {me, nil, wait},
		"intact, with a witness":             {me, []hello{peer(0, age{Ticks: 50})}, resume},
		"intact, under the leader it left":   {me, []hello{peer(firstTerm, age{Ticks: 50})}, passOn},
		"intact, under a new leader":         {me, []hello{peer(firstTerm+1, age{Ticks: 50})}, resume},
		"old, says one of two":               {me, []hello{peer(6, age{Ticks: 50}), peer(6, age{Ticks: 51})}, rejoin},
		"old, with no quorum":                {me, []hello{peer(0, age{Ticks: 51})}, wait},
		"from before it was replaced":        {me, []hello{peer(6, age{Admitted: 9})}, rejoin},
		"intact, but its only peer is wiped": {me, []hello{empty(5)}, wait},
		"one peer is of another cluster":     {me, []hello{other}, wait},
		"both peers are of another cluster":  {me, []hello{other, other}, stranger},
	} {
		if got := decide(c.me, 3, c.peers, firstTerm); got.action != c.want || got.action == wait && got.why == "" {
			t.Errorf("%s: got %+v, want action %d", name, got, c.want)
		}
	}
}

func TestNodesWithLogsFromDifferentMomentsNeverAllEnterAnElection(t *testing.T) {
	node := func(name string, run, index uint64, met ...uint64) hello {
		return hello{Peer: name, State: intact, Founders: []uint64{1, 2, 3}, Log: logEnd{Index: index, Commit: index, Run: run, Met: met}}
	}
	started := func(h hello) hello { h.Started = true; return h }
	led := func(h hello) hello { h.Started, h.Term = true, 9; return h }
	newest, middle, oldest := node("a", 1, 30), node("b", 2, 20), node("c", 3, 10)
	for name, c := range map[string]struct {
		me    hello
		peers []hello
		want  action
	}{
		"the newest goes first":               {newest, []hello{middle, oldest}, resume},
		"with the next newest":                {middle, []hello{newest, oldest}, resume},
		"and the oldest waits":                {oldest, []hello{newest, middle}, wait},
		"until they have a leader":            {oldest, []hello{led(newest), led(middle)}, resume},
		"the oldest has already started":      {middle, []hello{newest, started(oldest)}, wait},
		"both older ones have started":        {newest, []hello{started(middle), started(oldest)}, wait},
		"and have a leader":                   {newest, []hello{led(middle), led(oldest)}, rejoin},
		"a majority has it, as after a crash": {oldest, []hello{started(newest), started(node("b", 2, 30))}, resume},
		"the others were restarted before it": {node("a", 1, 90, 2, 3), []hello{led(middle), led(oldest)}, resume},
	} {
		if got := decide(c.me, 3, c.peers, 0); got.action != c.want {
			t.Errorf("%s: got %+v, want action %d", name, got, c.want)
		}
	}
}

func TestAnotherFormatIsNotMistakenForDamage(t *testing.T) {
	if _, err := decodeIdentity([]byte(`{"format":2}`)); err == nil || errors.Is(err, errDamaged) {
		t.Errorf("got %v, which would wipe the disk of a later release", err)
	}
}

func FuzzIdentityAndHello(f *testing.F) {
	f.Add([]byte(`{"format":1,"state":"intact","founders":[1,2,3],"nonce":1,"age":{"ticks":4},"seen":{"a":{"ticks":9}},"term":2}`))
	f.Add([]byte(`{"format":1,"state":"empty"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if id, err := decodeIdentity(data); err == nil && id.Format != identityFormat {
			t.Errorf("accepted format %d", id.Format)
		}
		var h hello
		if json.Unmarshal(data, &h) == nil && decide(hello{State: behind}, 3, []hello{h, h}, 0).action == resume {
			t.Error("a disk that is behind was told to resume")
		}
	})
}
