package kafka

import "github.com/twmb/franz-go/pkg/kgo"

const (
	arenaBytes, arenaRecords = 256 << 10, 512
	// A block is given up with less room than this. A record that outgrows the room gets memory of its own.
	minRoomBytes = 16 << 10
)

// An arena cuts records from blocks of memory, which saves two allocations and a copy on each.
type arena struct {
	bytes   []byte
	records []kgo.Record
}

// room returns an empty slice, to which a key and a value may be appended for keep.
func (a *arena) room() []byte {
	if len(a.bytes) < minRoomBytes {
		a.bytes = make([]byte, arenaBytes)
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
	record.Topic, record.Key, record.Value = topic, filled[:keyBytes], filled[keyBytes:]
	a.bytes, a.records = a.bytes[len(filled):], a.records[1:]
	return record
}
