package txn

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A meter is an engine that counts its iterators' moves, and the bytes of the values read or written.
type meter struct {
	engine.Engine
	moves, bytes int
}

func (m *meter) Set(key, value []byte)                { m.bytes += len(value); m.Engine.Set(key, value) }
func (m *meter) Iter(b engine.Bounds) engine.Iterator { return meteredIterator{m.Engine.Iter(b), m} }

type meteredIterator struct {
	engine.Iterator
	*meter
}

func (i meteredIterator) Next() bool             { i.moves++; return i.Iterator.Next() }
func (i meteredIterator) Prev() bool             { i.moves++; return i.Iterator.Prev() }
func (i meteredIterator) SeekGE(key []byte) bool { i.moves++; return i.Iterator.SeekGE(key) }
func (i meteredIterator) SeekLT(key []byte) bool { i.moves++; return i.Iterator.SeekLT(key) }
func (i meteredIterator) Value() []byte {
	i.bytes += len(i.Iterator.Value())
	return i.Iterator.Value()
}

// A client first builds something up on the key "k", at timestamps from 100 to 10,000. Whatever
// small request it sends after that must cost no more than it would have cost before.
func TestNoSmallRequestCostsMoreForWhatWasBuiltUpBefore(t *testing.T) {
	const pile, before, after, maxMoves, maxBytes = 2000, 50, 20_000, 8, 1000
	key, keys, large := []byte("k"), [][]byte{[]byte("k")}, make([]byte, 4<<20)
	prewrite := func(start uint64, op kvrpcpb.Op, value []byte) Command {
		return Prewrite(&kvrpcpb.PrewriteRequest{StartVersion: start, PrimaryLock: key, LockTtl: 1 << 20, Mutations: []*kvrpcpb.Mutation{{Op: op, Key: key, Value: value}}})
	}
	commits := func(n uint64, op kvrpcpb.Op, value []byte) func(*leader) {
		return func(l *leader) {
			for i := range n {
				l.run(prewrite(100+2*i, op, value))
				l.run(Commit(&kvrpcpb.CommitRequest{StartVersion: 100 + 2*i, CommitVersion: 101 + 2*i, Keys: keys}))
			}
		}
	}
	for history, build := range map[string]func(*leader){
		"rollbacks": func(l *leader) {
			for i := range timestamp.TS(pile) {
				l.run(rollbackOf(100+i, "k"))
			}
		},
		"commits that only locked it": commits(pile, kvrpcpb.Op_Lock, nil),
		"puts":                        commits(pile, kvrpcpb.Op_Put, []byte("v")),
		"deletes":                     commits(pile, kvrpcpb.Op_Del, nil),
		"a large value":               commits(1, kvrpcpb.Op_Put, large),
		"a large lock":                func(l *leader) { l.run(prewrite(100, kvrpcpb.Op_Put, large)) },
	} {
		l := newLeader(t)
		build(l)
		l.restart()
		m := &meter{Engine: l.Applier.Engine}
		l.Applier.Engine = m
		measure := func(request string, send func()) {
			m.moves, m.bytes = 0, 0
			send()
			l.Table.Save(m)
			if m.moves > maxMoves || m.bytes > maxBytes {
				t.Errorf("after %s, %s took %d moves and %d bytes", history, request, m.moves, m.bytes)
			}
		}
		for _, start := range []uint64{before, 100, after} {
			measure(fmt.Sprint("a push of ", start), func() { l.push(Push{ID: ID{Start: timestamp.TS(start), Primary: "k"}}) })
			for request, c := range map[string]Command{
				"a check that it is absent": prewrite(start, kvrpcpb.Op_CheckNotExists, nil),
				"a check of status":         CheckStatus(&kvrpcpb.CheckTxnStatusRequest{LockTs: start, PrimaryKey: key}),
				"a heartbeat":               Heartbeat(&kvrpcpb.TxnHeartBeatRequest{StartVersion: start, PrimaryLock: key, AdviseLockTtl: 1 << 31}),
			} {
				measure(fmt.Sprint(request, " at ", start), func() { l.run(c) })
			}
		}
		measure("a late commit", func() { l.run(Commit(&kvrpcpb.CommitRequest{StartVersion: before, CommitVersion: after, Keys: keys})) })
		measure("a late rollback", func() { l.run(rollbackOf(before, "k")) })
		if history != "a large value" { // That one is what the reader asks for.
			measure("a read", func() { l.run(Get(&kvrpcpb.GetRequest{Key: key, Version: after})) })
		}
	}
}

func TestARefusedPrewriteDoesNotRepeatALongPrimaryForEachOfItsKeys(t *testing.T) {
	l, keys := newLeader(t), make([]string, 1000)
	for i := range keys {
		keys[i] = fmt.Sprint(i)
	}
	l.run(lockFor(ID{Start: 20, Primary: strings.Repeat("p", 4096)}, keys...))
	out, _ := l.run(lockFor(ID{Start: 10, Primary: "p"}, keys...))
	if reply := out.Reply.(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 || reply.Size() > 256<<10 {
		t.Errorf("the reply has %d locks in %d bytes", len(reply.Errors), reply.Size())
	}
}
