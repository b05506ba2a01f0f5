package kafka

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// batchOverheadBytes covers the framing of a batch with one record.
	batchOverheadBytes = 512

	abortTimeout = 2 * time.Second
)

// A topic is where one table's changes go. One of Debezium's side topics has no table.
type topic struct {
	name, id      string
	table         *tables.Table
	maxBatchBytes int
	limitedBy     string // The setting that gives that.
	byKey         kgo.TopicPartitioner
	form          topicForm

	// columns are the table's, and sentColumns all that records under the topic's name have had. Both are nil in the feed's format.
	columns, sentColumns columnTypes
	// former are the columns that this connection's schemas have beyond the table's.
	former []tables.Column
	// used says that this connection has sent the topic a change.
	used bool

	// For each partition: the changes since its last checkpoint, and an offset
	// above every record of this sink that the broker has acknowledged.
	sums []client.Sum
	ends []atomic.Int64
	// settled are those offsets as the open transaction found them.
	settled []int64
	// leaderEpochs are the partitions' as this connection found them.
	leaderEpochs []int32
	receipts     receipts

	// keepsAll says that the topic's settings delete no record.
	keepsAll bool

	lacks lacks // For its next checkpoint.
	rows  rowsDigest
}

type writer struct {
	*Destination
	cluster  string // Its id.
	session  sink.Session
	live     []*tables.Table // Those that it does not leave alone.
	topics   []*topic        // For each of those.
	sides    []*topic
	byName   map[string]*topic
	topicIDs map[string]string
	sideIDs  map[string]string
	format   format
	producer *kgo.Client

	maxProgressBytes, maxRequestBytes int
	// logHidden says that the brokers do not show whether their transaction log can lose records.
	logHidden bool

	disconnects disconnects // The producer's, since the last look at the receipts.

	// ownProducers says of each producer that has been met whether it is, or was, this partition's.
	ownProducers map[int64]bool

	stored                           sink.Progress
	openedAt                         int64    // The offset of the progress that Open found. Its marker has the next.
	owed                             []string // As in progressRecord.
	starts                           map[string][]int64
	startsChecked, durabilityChecked time.Time
	inTransaction                    bool
	failed                           atomic.Pointer[error]

	row, sentRow []tables.Value
	arena        arena

	schemas map[string][]usedSchema // The next progressRecord.Schemas.
}

// written returns all the topics that the sink writes to, but for its progress.
func (w *writer) written() []*topic { return slices.Concat(w.topics, w.sides) }

func (w *writer) progressTopic(partition uint32) string {
	s := w.session
	s.Partition.Index = partition
	return w.cfg.Name + ".progress." + s.Slot()
}

// producing returns a function that sends a record in the open transaction.
func (w *writer) producing(ctx context.Context) func(*kgo.Record) {
	done := w.acknowledged
	return func(r *kgo.Record) { w.producer.Produce(ctx, r, done) }
}

// acknowledged is called by the producer, for each partition's records in their order.
func (w *writer) acknowledged(r *kgo.Record, err error) {
	if err != nil {
		w.failed.CompareAndSwap(nil, new(w.explain(r, err)))
	} else if t := w.byName[r.Topic]; t != nil {
		// A coordinator that has lost records may give out an epoch twice. A broker then takes a new batch for a repeat of an old one.
		if t.ends[r.Partition].Swap(r.Offset+1) > r.Offset {
			w.failed.CompareAndSwap(nil, new(fmt.Errorf("topic %s has acknowledged a record at an offset that was taken", t.name)))
		}
		t.receipts.acknowledged(r)
	}
}

// explain names the topic of a record that has failed. If a batch was too large, the topic's limit has
// just been lowered, and the next connection keeps to it. But one record of a side topic cannot be made smaller.
func (w *writer) explain(r *kgo.Record, err error) error {
	size := len(r.Key) + len(r.Value) + batchOverheadBytes
	if t, setting := w.byName[r.Topic], exceededSetting(err); setting != "" && t != nil && t.table == nil && size > t.maxBatchBytes {
		return sink.Fatal(fmt.Errorf("a record is too large for topic %s; raise that topic's %s to at least %d: %w", r.Topic, setting, 2*size, err))
	}
	if errors.Is(err, kerr.InvalidTimestamp) { // A record that has only been held up gets a new time from the next connection.
		err = fmt.Errorf("%w If this goes on, set this machine's clock, or raise the topic's message.timestamp.before.max.ms and message.timestamp.after.max.ms", err)
	}
	return fmt.Errorf("write to topic %s: %w", r.Topic, err)
}

func (w *writer) begin() error {
	if err := w.failed.Load(); err != nil {
		return classify(*err)
	}
	if w.inTransaction {
		return nil
	}
	w.inTransaction = true
	return w.producer.BeginTransaction()
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	if err := w.begin(); err != nil {
		return err
	}
	produce := w.producing(ctx)
	for _, c := range changes {
		replayed := w.replays(c)
		if !replayed { // A letter was counted when it first came.
			w.CountRow(c)
		}
		reason := w.send(c, replayed, produce)
		if reason == nil {
			continue
		}
		// The topic has never taken such a key, so it is right without the delete, whose letter nothing could settle.
		if !c.Delete || !w.isCheckpointKey(c.Key) {
			if err := w.session.Refuse(c, reason); err != nil {
				return err
			}
		}
		if !c.Row && !replayed {
			w.topicOf(c.Key).lacks.Refused++
		}
	}
	if w.holdsTooMuch() {
		return w.registerLate(ctx, w.stored, produce)
	}
	return nil
}

func (w *writer) replays(c client.Change) bool { return w.session.Replays(w.stored, w.tables, c) }

func (w *writer) topicOf(key []byte) *topic { return w.byName[w.tables.Lookup(key).Topic] }

// isCheckpointKey reports whether a key of the store could pass for a checkpoint's in its topic.
func (w *writer) isCheckpointKey(key []byte) bool {
	return !w.cfg.Debezium && w.session.Partition.Of > 1 && bytes.HasPrefix(key, []byte(checkpointKeyPrefix))
}

// send produces a change's records, or returns why its topic cannot take them.
func (w *writer) send(c client.Change, replayed bool, produce func(*kgo.Record)) (reason error) {
	t := w.topicOf(c.Key)
	w.row, reason = t.table.Admit(w.row, c.Key, c.Value, c.Delete)
	if reason == nil && w.cfg.Registry != nil && !c.Delete {
		reason = t.checkMillis(c.Key, w.row)
	}
	if reason != nil {
		return reason
	}
	if w.isCheckpointKey(c.Key) {
		return fmt.Errorf("keys that begin with %s are those of checkpoints in topic %s", checkpointKeyPrefix, t.name)
	}
	e := entry{Change: c, row: w.row, replayed: replayed, outlived: slices.Contains(w.stored.Outlived, t.table.Name)}
	if w.cfg.Registry != nil && deletesNothing(e) { // It has no envelope, and Avro's topics have no tombstones.
		return nil
	}
	// Each column reaches a row once, by the load that adds it. Readers that
	// take a previous row off their sums then take off exactly what they had added.
	var ahead []sink.Load
	if e.replayed {
		ahead = w.stored.LoadsAhead(c.Key)
	} else if w.stored.Loading {
		ahead = w.stored.Loads[1:]
	}
	hideAdded(e.row, t.table, c, ahead)
	if w.stored.Resending() && !e.replayed {
		w.sentRow = append(w.sentRow[:0], e.row...)
		hideAdded(w.sentRow, t.table, c, w.stored.Loads[:1])
		e.resent, e.sentRow = true, w.sentRow
	}
	record, reason := w.encode(t, e)
	// No change is set aside for the size of what it replaces. So a delete never is, whose
	// letter a second one would settle with a tombstone alone, which Flink ignores.
	if reason != nil && (e.resent || e.Before != nil) {
		e.brief = true
		record, reason = w.encode(t, e)
	}
	if reason != nil && e.Before != nil {
		e.keyOnly = true
		record, reason = w.encode(t, e)
	}
	if reason != nil {
		return reason
	}
	record.Partition, t.used = t.partitionOf(c.Key, record, w.session.Partition), true
	if e.replayed {
		record.Headers = replayedHeaders
	} else if !c.Row {
		t.sums[record.Partition] = t.sums[record.Partition].Plus(c.Sum())
	}
	if !e.replayed || !hasLoad(sink.Progress{Loads: ahead}, t.table.Name) { // A row that a load will send again may not be whole yet.
		t.rows.label(c, record)
	}
	partition := record.Partition // The producer owns the record from here on.
	w.format.send(t, record, e, produce)
	if !c.Delete || c.Before == nil || !t.table.Filters() && !w.stored.Reloading(t.table.Name) {
		return nil
	}
	// The key may have left a filter, and then no later write can erase the previous row. So compaction is given a delete without that to keep.
	e = entry{Change: client.Change{TS: c.TS, Key: c.Key, Delete: true}, row: w.row, replayed: true}
	if record, reason = w.encode(t, e); reason == nil {
		record.Partition, record.Headers = partition, replayedHeaders
		w.format.send(t, record, e, produce)
	}
	return reason
}

// hideAdded makes null the columns that these loads are to bring. One that is to gain a source gets the value that it has without it.
func hideAdded(row []tables.Value, t *tables.Table, c client.Change, loads []sink.Load) {
	for _, load := range slices.Backward(loads) {
		for _, column := range load.Adds {
			name, ours := strings.CutPrefix(column, t.Name+".")
			i := slices.IndexFunc(t.Columns, func(c tables.Column) bool { return c.Name == name })
			switch had := load.Had[column]; {
			case !ours || i < 0:
			case had == "" || c.Delete:
				row[i] = tables.Value{Null: true}
			default:
				row[i] = t.Columns[i].ValueAs(had, c.Value)
			}
		}
	}
}

func (w *writer) encode(t *topic, c entry) (*kgo.Record, error) {
	key := w.format.appendKey(w.arena.room(), t, c.Key)
	both := w.format.appendChange(key, t, c)
	if len(both) > t.maxBatchBytes-batchOverheadBytes {
		return nil, fmt.Errorf("its record has %d bytes, too many for topic %s, whose %s is %d", len(both), t.name, t.limitedBy, t.maxBatchBytes)
	}
	return w.arena.keep(t.name, both, len(key)), nil
}

// Flush has nothing to wait for, since a change is refused before it is sent or not at all.
func (w *writer) Flush(context.Context) error { return nil }

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.begin(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, w.cfg.TransactionTimeout)
	defer cancel()
	if err := w.stillHasTopics(ctx); err != nil {
		return classify(err)
	}
	if time.Since(w.startsChecked) >= startsInterval {
		if err := w.stillHasStarts(ctx); err != nil {
			return classify(err)
		}
	}
	if time.Since(w.durabilityChecked) >= durabilityInterval {
		if err := w.checkDurability(ctx, kadm.NewClient(w.producer)); err != nil {
			return classify(err)
		}
	}
	produce := w.producing(ctx)
	if err := w.registerLate(ctx, p, produce); err != nil {
		return err
	}
	w.format.endTransaction(produce)
	if w.cfg.Debezium { // Its checkpoints name offsets, which only the broker's answers give.
		if err := w.awaitAcks(ctx); err != nil {
			return err
		}
	}
	// A restart stores the same checkpoint again, and must not repeat it in the
	// topics. A table's first checkpoint comes once its snapshot is in and no load of it is
	// left, since a column that was added meanwhile is null until the last.
	var owed []string
	for _, t := range w.topics {
		name := t.table.Name
		first := !p.Unanswered(name) && (w.stored.Unanswered(name) && w.stored.Loading || slices.Contains(w.owed, name))
		if first && hasLoad(p, name) {
			owed = append(owed, name)
		} else if first || !hasLoad(p, name) && !w.stored.LeavesAlone(name) && p.Checkpoint > w.stored.Checkpoint {
			for _, l := range p.Letters {
				if l.Table == t.table.Name {
					t.lacks.DeadLetters++
				}
			}
			w.format.checkpoint(t, p.Checkpoint, produce)
			clear(t.sums)
			t.lacks = lacks{}
		}
	}
	// The progress names offsets too. And since it comes last, a transaction that has it is whole.
	if err := w.awaitAcks(ctx); err != nil {
		return err
	}
	if err := w.stillHasSchemas(ctx); err != nil {
		return err
	}
	if err := w.fixColumns(ctx); err != nil {
		return classify(err)
	}
	lengths, err := w.measureTopics(ctx)
	if err != nil {
		return classify(err)
	}
	w.followLoads(p)
	record := progressRecord{Progress: p, TopicIDs: w.topicIDs, SideIDs: w.sideIDs, Lengths: lengths, LeaderEpochs: map[string][]int32{}, RowHashes: map[string]int64{}}
	record.Owed, record.Starts, record.Placed, record.Receipts = owed, w.starts, true, map[string][]receipt{}
	firstOfSchema := w.noteSchemas()
	if firstOfSchema { // The others take even an aborted record of progress at its word.
		if err := w.CheckSiblings(ctx); err != nil {
			return err
		}
	}
	record.Uncounted, record.Schemas = w.uncounted(), w.schemas
	for _, t := range w.written() {
		record.LeaderEpochs[t.name] = t.leaderEpochs
		_, _, record.Receipts[t.name] = t.receipts.now()
	}
	record.Forms = map[string]topicForm{}
	for _, t := range w.topics {
		if record.Forms[t.id] = t.form; t.rows.known {
			record.RowHashes[t.table.Name] = t.rows.sum
		}
		if len(t.sentColumns) > 0 {
			record.Recorded = append(record.Recorded, t.name)
		}
	}
	record.Requires = slices.Concat(p.Requires, w.features())
	progress, _ := json.Marshal(record)
	last := &kgo.Record{Topic: w.progressTopic(w.session.Partition.Index), Key: []byte("progress"), Value: progress}
	produce(last)
	if err := w.awaitAcks(ctx); exceededSetting(err) != "" {
		return sink.Fatal(fmt.Errorf("the sink's progress has %d bytes, with %d columns and %d dead letters, which is too much for topic %s; "+
			"raise that topic's %s if it is below %d, and otherwise share the tables among several sinks: %w",
			len(progress), len(p.Columns), len(p.Letters), w.progressTopic(w.session.Partition.Index), exceededSetting(err), smallBatchBytes, err))
	} else if err != nil {
		return err
	}
	if firstOfSchema { // Of two partitions that bring different schemas together, at least one now sees the other's.
		if err := w.CheckSiblings(ctx); err != nil {
			return err
		}
	}
	if w.session.Announce != nil {
		// The record stays in the log even if it is aborted, and either way a marker follows it.
		if err := w.session.Announce(ctx, uint64(last.Offset)+2); err != nil {
			return err
		}
	}
	opened, err := p.WithLoadOpened(w.tables)
	if err != nil {
		return err
	}
	w.inTransaction, w.stored, w.owed = false, opened, owed
	for _, t := range w.written() {
		t.settled = t.lengths()
		t.receipts.resume(record.Receipts[t.name], len(t.ends))
	}
	if err := w.producer.EndTransaction(ctx, kgo.TryCommit); err != nil {
		return classify(err)
	}
	w.committed.Store(w.session.Slot(), record)
	if w.session.Committed != nil {
		w.session.Committed()
	}
	return classify(w.awaitMarkers(ctx, kadm.NewClient(w.producer), true))
}

// features returns what a build must know of this package to go on from this writer's progress.
func (w *writer) features() (all []string) {
	if f, ok := w.format.(*debeziumFormat); ok && f.oneKeyField {
		all = append(all, oneKeyFieldFeature)
	}
	if slices.ContainsFunc(w.topics, func(t *topic) bool { return t.form.Divided }) {
		all = append(all, ownPartitionsFeature)
	}
	return all
}

func (w *writer) awaitAcks(ctx context.Context) error {
	if err := w.producer.Flush(ctx); err != nil {
		return err
	}
	if err := w.failed.Load(); err != nil {
		return classify(*err)
	}
	return nil
}

// Close aborts if it can do so quickly, since an open transaction holds up
// readers until the next Open or its timeout.
func (w *writer) Close() {
	if w.producer == nil {
		return
	}
	if w.inTransaction {
		ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
		defer cancel()
		if w.producer.AbortBufferedRecords(ctx) == nil {
			_ = w.producer.EndTransaction(ctx, kgo.TryAbort)
		}
	}
	w.producer.Close()
}
