package kafka

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	arenaBytes, arenaRecords = 256 << 10, 512
	// A block is given up with less room than this. A record that outgrows the room gets memory of its own.
	minRoomBytes = 16 << 10
)

// An arena cuts records from blocks of memory, which saves two allocations and a copy on each.
// It uses a block again once all its records have been released.
type arena struct {
	block   *block
	bytes   []byte // The rest of that block.
	records []kgo.Record
	free    sync.Pool
}

// A block is the Context of its records, which is the only field that the producer leaves to its caller.
type block struct {
	context.Context
	bytes []byte
	users atomic.Int32 // Its records, and the arena while that cuts from it.
	free  *sync.Pool
}

func (b *block) leave() {
	if b != nil && b.users.Add(-1) == 0 {
		b.free.Put(b)
	}
}

// release says that nothing will read a record's key or value after the next call of room. Any goroutine may call it, once at most.
func release(r *kgo.Record) {
	b, _ := r.Context.(*block)
	b.leave()
}

// room returns an empty slice, to which a key and a value may be appended for keep.
func (a *arena) room() []byte {
	if len(a.bytes) < minRoomBytes {
		a.block.leave()
		if a.block, _ = a.free.Get().(*block); a.block == nil {
			a.block = &block{Context: context.Background(), bytes: make([]byte, arenaBytes), free: &a.free}
		}
		a.block.users.Add(1)
		a.bytes = a.block.bytes
	}
	return a.bytes[:0]
}

func (a *arena) keep(topic string, filled []byte, keyBytes int) *kgo.Record {
	if len(filled) > len(a.bytes) { // In a block of records, it would stay in memory until all of those had been sent.
		return &kgo.Record{Topic: topic, Key: filled[:keyBytes], Value: filled[keyBytes:]}
	}
	if len(a.records) == 0 {
		a.records = make([]kgo.Record, arenaRecords)
	}
	record := &a.records[0]
	record.Topic, record.Key, record.Value, record.Context = topic, filled[:keyBytes], filled[keyBytes:], a.block
	a.block.users.Add(1)
	a.bytes, a.records = a.bytes[len(filled):], a.records[1:]
	return record
}
