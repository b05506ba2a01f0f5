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

// A receipt names a record of the sink's by the offset after it, and a checksum, which is negative for a tombstone. A log loses only its end,
// so one that has the record has all before it. The zero value names none.
type receipt [2]int64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func receiptOf(r *kgo.Record) receipt {
	sum := int64(crc32.Update(crc32.Checksum(r.Key, castagnoli), castagnoli, r.Value))
	if len(r.Value) == 0 {
		sum = ^sum
	}
	return receipt{r.Offset + 1, sum}
}

func (r receipt) isTombstone() bool { return r[1] < 0 }

func (r receipt) offset() int64 { return r[0] - 1 }

// receipts has a topic's, for each of its partitions.
type receipts struct {
	mu sync.Mutex
	// The last record of the transactions before the open one, that one's first, and the last of all.
	settled, first, last []receipt
	// latest is not in last yet. Records are acknowledged a batch at a time, and only the end of each needs its checksum.
	latest *kgo.Record
}

// resume starts from those of a commit.
func (rs *receipts) resume(committed []receipt, partitions int) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.settled, rs.first = make([]receipt, partitions), make([]receipt, partitions)
	copy(rs.settled, committed)
	rs.last, rs.latest = slices.Clone(rs.settled), nil
}

// acknowledged takes a record over, and releases it once its receipt has been made or is not needed.
func (rs *receipts) acknowledged(r *kgo.Record) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.first[r.Partition] == (receipt{}) {
		rs.first[r.Partition] = receiptOf(r)
	}
	if rs.latest != nil && rs.latest.Partition != r.Partition {
		rs.noteLatestLocked()
	} else if rs.latest != nil {
		release(rs.latest)
	}
	rs.latest = r
}

func (rs *receipts) noteLatestLocked() {
	if rs.latest != nil {
		rs.last[rs.latest.Partition] = receiptOf(rs.latest)
		release(rs.latest)
		rs.latest = nil
	}
}

func (rs *receipts) now() (settled, first, last []receipt) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.noteLatestLocked()
	return slices.Clone(rs.settled), slices.Clone(rs.first), slices.Clone(rs.last)
}

// disconnects notes that one of a client's connections has ended, without which no broker restarts.
type disconnects struct{ any atomic.Bool }

// OnBrokerDisconnect implements kgo.HookBrokerDisconnect.
func (d *disconnects) OnBrokerDisconnect(kgo.BrokerMetadata, net.Conn) { d.any.Store(true) }

// checkReceipts refuses a topic that no longer has the sink's last committed record in each partition.
func (w *writer) checkReceipts(ctx context.Context, stored progressRecord, advanced func()) error {
	committed := map[string][]receipt{}
	for _, t := range w.written() {
		if stored.TopicIDs[t.name] == t.id || stored.SideIDs[t.name] == t.id {
			committed[t.name] = stored.Receipts[t.name]
		}
		t.receipts.resume(committed[t.name], len(t.ends))
	}
	lost, err := w.findLoss(ctx, committed, true, advanced)
	if lost != nil {
		return w.lostRecords(lost)
	}
	return err
}

// stillHasReceipts fails if a broker has lost records under the running sink. The next Open knows whether any was committed.
// It must follow a request to every leader, which finds out the connections that have ended.
func (w *writer) stillHasReceipts(ctx context.Context) error {
	if !w.disconnects.any.Swap(false) {
		return nil
	}
	// A broker refuses records that follow a gap, unless it has lost all of their producer's. So these three cover the rest.
	settled, first, last := map[string][]receipt{}, map[string][]receipt{}, map[string][]receipt{}
	for _, t := range w.written() {
		settled[t.name], first[t.name], last[t.name] = t.receipts.now()
	}
	for _, wanted := range []map[string][]receipt{settled, first, last} {
		lost, err := w.findLoss(ctx, wanted, false, func() {})
		if lost != nil {
			return fmt.Errorf("topic %s no longer has a record that it had acknowledged", lost.name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// findLoss returns a topic that ends before a receipt, or has another record in its place. If their transactions have ended, a table's must
// not have been aborted either. Nor may it have been compacted away, unless it is a tombstone: it is the last of its key, so what went was another record.
func (w *writer) findLoss(ctx context.Context, wanted map[string][]receipt, ended bool, advanced func()) (lost *topic, _ error) {
	if len(wanted) == 0 {
		return nil, nil // Asking for no topic would list them all.
	}
	type place struct {
		topic     string
		partition int32
	}
	sought, producers := map[place]receipt{}, map[place]int64{}
	var absent []place
	first := func(end kadm.ListedOffset) int64 {
		all := wanted[end.Topic]
		if int(end.Partition) >= len(all) || all[end.Partition] == (receipt{}) {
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
		case found && string(r.Key) != commitMarkerKey, r.Offset == sought[at].offset() && receiptOf(r) != sought[at]:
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
