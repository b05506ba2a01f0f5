package kafka

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A broker can lose records and come back under the leader epoch that it had: Kafka 3 does if it is its own controller, and any
// does whose metadata was set back too. Other writers can then make the partition as long as it was, so only the records can tell.

// A witness names a record of the sink's by the offset after it, and a checksum, which is negative for a tombstone. A log loses only its end,
// so one that has the record has all before it. The zero value names none.
type witness [2]int64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func witnessOf(r *kgo.Record) witness {
	sum := int64(crc32.Update(crc32.Checksum(r.Key, castagnoli), castagnoli, r.Value))
	if len(r.Value) == 0 {
		sum = ^sum
	}
	return witness{r.Offset + 1, sum}
}

func (w witness) isTombstone() bool { return w[1] < 0 }

func (w witness) offset() int64 { return w[0] - 1 }

// witnesses has a topic's, for each of its partitions.
type witnesses struct {
	mu sync.Mutex
	// The last record of the transactions before the open one, that one's first, and the last of all.
	settled, first, last []witness
}

// resume starts from those of a commit.
func (ws *witnesses) resume(committed []witness, partitions int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.settled, ws.first = make([]witness, partitions), make([]witness, partitions)
	copy(ws.settled, committed)
	ws.last = slices.Clone(ws.settled)
}

func (ws *witnesses) acknowledged(r *kgo.Record) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.last[r.Partition] = witnessOf(r); ws.first[r.Partition] == (witness{}) {
		ws.first[r.Partition] = ws.last[r.Partition]
	}
}

func (ws *witnesses) now() (settled, first, last []witness) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return slices.Clone(ws.settled), slices.Clone(ws.first), slices.Clone(ws.last)
}

// disconnects notes that one of a client's connections has ended, without which no broker restarts.
type disconnects struct{ any atomic.Bool }

// OnBrokerDisconnect implements kgo.HookBrokerDisconnect.
func (d *disconnects) OnBrokerDisconnect(kgo.BrokerMetadata, net.Conn) { d.any.Store(true) }

// checkWitnesses refuses a topic that no longer has the sink's last committed record in each partition.
func (w *writer) checkWitnesses(ctx context.Context, stored progressRecord, advanced func()) error {
	committed := map[string][]witness{}
	for _, t := range w.written() {
		if stored.TopicIDs[t.name] == t.id || stored.SideIDs[t.name] == t.id {
			committed[t.name] = stored.Witnesses[t.name]
		}
		t.witnesses.resume(committed[t.name], len(t.ends))
	}
	lost, err := w.findLoss(ctx, committed, true, advanced)
	if lost != nil {
		return w.lostRecords(lost)
	}
	return err
}

// stillHasWitnesses fails if a broker has lost records under the running sink. The next Open knows whether any was committed.
// It must follow a request to every leader, which finds out the connections that have ended.
func (w *writer) stillHasWitnesses(ctx context.Context) error {
	if !w.disconnects.any.Swap(false) {
		return nil
	}
	// A broker refuses records that follow a gap, unless it has lost all of their producer's. So these three cover the rest.
	settled, first, last := map[string][]witness{}, map[string][]witness{}, map[string][]witness{}
	for _, t := range w.written() {
		settled[t.name], first[t.name], last[t.name] = t.witnesses.now()
	}
	for _, wanted := range []map[string][]witness{settled, first, last} {
		lost, err := w.findLoss(ctx, wanted, false, func() {})
		if lost != nil {
			return fmt.Errorf("topic %s no longer has a record that it had acknowledged", lost.name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// findLoss returns a topic that ends before a witness, or has another record in its place. If their transactions have ended, a table's must
// not have been aborted either. Nor may it have been compacted away, unless it is a tombstone: it is the last of its key, so what went was another record.
func (w *writer) findLoss(ctx context.Context, wanted map[string][]witness, ended bool, advanced func()) (lost *topic, _ error) {
	if len(wanted) == 0 {
		return nil, nil // Asking for no topic would list them all.
	}
	type place struct {
		topic     string
		partition int32
	}
	sought, producers := map[place]witness{}, map[place]int64{}
	var absent []place
	first := func(end kadm.ListedOffset) int64 {
		all := wanted[end.Topic]
		if int(end.Partition) >= len(all) || all[end.Partition] == (witness{}) {
			return math.MaxInt64
		}
		want := all[end.Partition]
		if sought[place{end.Topic, end.Partition}] = want; want.offset() >= end.Offset {
			lost = w.byName[end.Topic]
		}
		return want.offset()
	}
	admin, names := kadm.NewClient(w.producer), slices.Collect(maps.Keys(wanted))
	err := w.scanSome(ctx, admin, kgo.ReadUncommitted(), names, first, func(r *kgo.Record) reading {
		advanced()
		at, t := place{r.Topic, r.Partition}, w.byName[r.Topic]
		switch producer, found := producers[at]; {
		case found && (r.ProducerID != producer || !r.Attrs.IsControl()):
			return readOn
		case found && string(r.Key) != commitMarkerKey, r.Offset == sought[at].offset() && witnessOf(r) != sought[at]:
			lost = t
			return stopReading
		case r.Offset == sought[at].offset() && ended && t.table != nil:
			producers[at] = r.ProducerID
			return readOn
		case !found && r.Offset > sought[at].offset() && t.table != nil && !sought[at].isTombstone():
			absent = append(absent, at)
		}
		return leavePartition
	})
	if lost != nil || err != nil || len(absent) == 0 {
		return lost, err
	}
	// Only now, since a record may have expired during the scan.
	starts, err := admin.ListStartOffsets(ctx, names...)
	if err := errors.Join(err, starts.Error()); err != nil {
		return nil, err
	}
	for _, at := range absent {
		if start, ok := starts.Lookup(at.topic, at.partition); ok && start.Offset <= sought[at].offset() {
			return w.byName[at.topic], nil
		}
	}
	return nil, nil
}
