package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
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
	// scanWait bounds a fetch from the partitions that a scan has finished, behind which the others wait. The default is five seconds.
	scanWait = 100 * time.Millisecond
	// progressTailOffsets nearly always include the last progress, which only markers and aborted records follow.
	progressTailOffsets = 4
)

// describeTopics learns the shape of the tables' topics, and the ids of the others.
func (w *writer) describeTopics(ctx context.Context, admin *kadm.Client) error {
	w.byName, w.topicIDs, w.sideIDs = map[string]*topic{}, map[string]string{}, map[string]string{}
	progress := w.progressTopic(w.session.Partition.Index)
	names := []string{progress}
	for _, t := range w.readersTopics() {
		names = append(names, t.name)
	}
	found, err := admin.ListTopics(ctx, names...)
	if err := errors.Join(err, found.Error()); err != nil {
		return fmt.Errorf("describe the topics %v: %w", names, err)
	}
	all, err := readSettings(ctx, admin, names...)
	if err != nil {
		return err
	}
	limits := map[string]batchLimit{}
	for _, name := range names {
		if limits[name], err = all[name].batchLimit(); err != nil {
			return fmt.Errorf("the broker did not give the max.message.bytes of topic %s", name)
		}
		if room := w.maxRequestBytes - requestOverheadBytes; room < limits[name].bytes {
			limits[name] = batchLimit{room, "room under the brokers' " + requestSetting}
		}
	}
	w.maxProgressBytes = min(limits[progress].bytes, smallBatchBytes)
	var partitions int
	for _, table := range w.live {
		t, err := newTableTopic(table, found[table.Topic], all[table.Topic])
		if err != nil {
			return fmt.Errorf("describe topic %s: %w", table.Topic, err)
		}
		t.maxBatchBytes, t.limitedBy = min(limits[t.name].bytes, maxBatchBytes), limits[t.name].setting
		w.topics, w.byName[t.name], w.topicIDs[t.name] = append(w.topics, t), t, t.id
		partitions += len(t.ends)
	}
	if partitions > maxPartitions {
		return sink.Fatal(fmt.Errorf("the tables' topics have %d partitions, and a sink can watch only %d for lost records; "+
			"load new topics with fewer, or share the tables among several sinks", partitions, maxPartitions))
	}
	for _, name := range w.sideTopics(w.live) {
		t := &topic{name: name, id: found[name].ID.String(), maxBatchBytes: min(limits[name].bytes, smallBatchBytes), ends: make([]atomic.Int64, 1)}
		w.sides, w.byName[name], w.sideIDs[name] = append(w.sides, t), t, t.id
	}
	return nil
}

func newTableTopic(table *tables.Table, found kadm.TopicDetail, configs settings) (*topic, error) {
	partitions := len(found.Partitions)
	if partitions == 0 {
		return nil, errors.New("it has no partitions yet")
	}
	t := &topic{
		name: table.Topic, id: found.ID.String(), table: table, sums: make([]client.Sum, partitions), ends: make([]atomic.Int64, partitions),
		byKey: kgo.StickyKeyPartitioner(nil).ForTopic(table.Topic), // Murmur2, as Kafka's own producer does.
	}
	expires := configs["retention.ms"] != "-1" || configs["retention.bytes"] != "-1"
	t.keepsAll = configs["cleanup.policy"] == "delete" && !expires
	if strings.Contains(configs["cleanup.policy"], "delete") && expires {
		slog.Warn("the topic deletes old records, so a reader that starts later will lack the snapshot; set its retention.ms and retention.bytes to -1, or compact it",
			"topic", t.name, "retention.ms", configs["retention.ms"], "retention.bytes", configs["retention.bytes"])
	}
	return t, nil
}

// learnEnds starts each partition's offset above all that earlier copies of the
// sink wrote. They must have been fenced, or they could write above it yet.
func (w *writer) learnEnds(ctx context.Context, admin *kadm.Client) error {
	for _, t := range w.written() {
		ends, err := admin.ListEndOffsets(ctx, t.name)
		if err := errors.Join(err, ends.Error()); err != nil {
			return err
		}
		for i := range t.ends {
			end, ok := ends.Lookup(t.name, int32(i))
			if !ok {
				return fmt.Errorf("topic %s is not ready", t.name)
			}
			t.ends[i].Store(end.Offset)
			t.leaderEpochs = append(t.leaderEpochs, end.LeaderEpoch)
		}
		t.settled = t.lengths()
	}
	return nil
}

// checkUnused is for the topics that are new to the sink. It refuses those that
// another writer has used: a snapshot cannot say which of that one's keys have
// since been deleted, so readers would keep them for good. The sink's own other
// partitions are no such writer, and one that has a topic has made this check.
// A new topic must have no checkpoints either, since their offsets would lie amid its snapshot.
func (w *writer) checkUnused(ctx context.Context, admin *kadm.Client, stored progressRecord) error {
	if !slices.ContainsFunc(w.topics, func(t *topic) bool { return !stored.has(t) }) {
		return nil
	}
	names, err := w.newTopics(ctx, admin, stored)
	if len(names) == 0 || err != nil {
		return err
	}
	var used string
	for _, name := range names { // In their order, since the remedy for a table's topic comes before that for its checkpoints.
		err = w.scan(ctx, admin, kgo.ReadCommitted(), []string{name}, math.MaxInt64, func(r *kgo.Record) bool {
			used = r.Topic
			return false
		})
		if used != "" || err != nil {
			break
		}
	}
	if used == "" || err != nil {
		return err
	}
	// A sibling stores progress before any change, but may have done both since the first look.
	names, err = w.newTopics(ctx, admin, stored)
	if !slices.Contains(names, used) || err != nil {
		return err
	}
	switch t := w.byName[used]; {
	case stored.Version != 0 && t.table == nil:
		return sink.Fatal(fmt.Errorf("topic %s has the checkpoints of an earlier table or topic, which would vouch for parts of the new one; "+
			"delete it, start the sink again with the same flags, and start the table's readers afresh", used))
	case t.table != nil && stored.Tables[t.table.Name] != "":
		return sink.Fatal(fmt.Errorf("topic %s has been replaced by one with records, whose deleted keys a snapshot could not remove; %s", used, w.reloadRemedy(t.table)))
	}
	return sink.Fatal(fmt.Errorf("topic %s has the records of another sink or producer, whose deleted keys this one could not remove; "+
		"go on under that sink's name, or load a new topic", used))
}

// newTopics returns those that no partition of the sink has taken on.
func (w *writer) newTopics(ctx context.Context, admin *kadm.Client, stored progressRecord) ([]string, error) {
	all, err := w.readSiblings(ctx, admin)
	all = append(all, stored)
	var names []string
	for _, t := range w.topics {
		if slices.ContainsFunc(all, func(p progressRecord) bool { return p.has(t) }) {
			continue
		}
		if names = append(names, t.name); w.cfg.Debezium {
			names = append(names, t.name+checkpointSuffix)
		}
	}
	if w.cfg.Debezium && !slices.ContainsFunc(all, func(p progressRecord) bool { return len(p.Tables) > 0 }) {
		names = append(names, w.cfg.Name+transactionSuffix)
	}
	return names, err
}

// readSiblings returns the progress of the sink's other partitions, and
// fails if one of them has other settings or a newer file.
func (w *writer) readSiblings(ctx context.Context, admin *kadm.Client) (known []progressRecord, _ error) {
	for i := range w.session.Partition.Of {
		if i == w.session.Partition.Index {
			continue
		}
		name := w.progressTopic(i)
		topics, err := admin.ListTopics(ctx, name)
		if err != nil {
			return known, err
		}
		if errors.Is(topics[name].Err, kerr.UnknownTopicOrPartition) {
			continue
		}
		sibling, err := w.readSibling(ctx, admin, i)
		if err == nil {
			sibling, _, err = w.withMoves(ctx, admin, sibling)
		}
		if err = cmp.Or(err, w.session.CheckSibling(i, sibling.Progress), w.checkCorrections(sibling), w.checkSchemas(ctx, sibling)); err != nil {
			return known, err
		}
		known = append(known, sibling)
	}
	return known, nil
}

// CheckSiblings implements sink.Writer.
func (w *writer) CheckSiblings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	_, err := w.readSiblings(ctx, kadm.NewClient(w.producer))
	return classify(err)
}

// readProgress tries the end of the topic first, since running partitions keep reading each other's.
func (w *writer) readProgress(ctx context.Context, admin *kadm.Client, isolation kgo.IsolationLevel, partition uint32) (stored progressRecord, err error) {
	var last []byte
	for _, tail := range []int64{progressTailOffsets, math.MaxInt64} {
		err = w.scan(ctx, admin, isolation, []string{w.progressTopic(partition)}, tail, func(r *kgo.Record) bool {
			last, stored.producer, stored.epoch = r.Value, r.ProducerID, r.ProducerEpoch
			stored.offset = r.Offset
			return true
		})
		if err != nil || last != nil {
			break
		}
	}
	if err != nil || last == nil {
		return stored, err
	}
	if err := json.Unmarshal(last, &stored); err != nil {
		return stored, sink.Fatal(fmt.Errorf("read the sink's progress in topic %s: %w", w.progressTopic(partition), err))
	}
	stored.oneKeyField = slices.Contains(stored.Requires, oneKeyFieldFeature)
	stored.Requires = slices.DeleteFunc(stored.Requires, func(feature string) bool { return feature == oneKeyFieldFeature || feature == ownPartitionsFeature })
	stored.asStored = stored.Progress
	return stored, nil
}

// scan yields the records that some topics have now, in the last tail offsets of each partition, until yield returns false.
func (w *writer) scan(ctx context.Context, admin *kadm.Client, isolation kgo.IsolationLevel, topics []string, tail int64, yield func(*kgo.Record) bool) error {
	first := func(end kadm.ListedOffset) int64 { return end.Offset - tail }
	return w.scanWithMarkers(ctx, admin, isolation, topics, first, func(r *kgo.Record) bool { return r.Attrs.IsControl() || yield(r) })
}

// scanWithMarkers is scan from any first offset of each partition. It yields the ends of transactions too.
func (w *writer) scanWithMarkers(ctx context.Context, admin *kadm.Client, isolation kgo.IsolationLevel, topics []string,
	first func(end kadm.ListedOffset) int64, yield func(*kgo.Record) bool,
) error {
	return w.scanSome(ctx, admin, isolation, topics, first, func(r *kgo.Record) reading {
		if yield(r) {
			return readOn
		}
		return stopReading
	})
}

// A reading says how a scan goes on after a record.
type reading int

const (
	readOn reading = iota
	leavePartition
	stopReading
)

// scanSome is scanWithMarkers for a reader that may be done with one partition before the others.
func (w *writer) scanSome(ctx context.Context, admin *kadm.Client, isolation kgo.IsolationLevel, topics []string,
	first func(end kadm.ListedOffset) int64, yield func(*kgo.Record) reading,
) error {
	starts, startsErr := admin.ListStartOffsets(ctx, topics...)
	ends, err := admin.ListEndOffsets(ctx, topics...)
	if err := errors.Join(startsErr, err, starts.Error(), ends.Error()); err != nil {
		return err
	}
	type partition struct {
		topic string
		index int32
	}
	from, unread := map[string]map[int32]kgo.Offset{}, map[partition]int64{}
	for _, name := range topics {
		if len(ends[name]) == 0 {
			return fmt.Errorf("topic %s is not ready", name)
		}
		from[name] = map[int32]kgo.Offset{}
		for index, end := range ends[name] {
			if max(starts[name][index].Offset, first(end)) >= end.Offset {
				continue
			}
			from[name][index], unread[partition{name, index}] = kgo.NewOffset().AtStart(), end.Offset
			if starts[name][index].Offset < first(end) {
				from[name][index] = kgo.NewOffset().At(first(end))
			}
		}
	}
	if len(unread) == 0 {
		return nil
	}
	// Transaction markers are kept because the last offset is usually one.
	c, err := w.connect(kgo.FetchIsolationLevel(isolation), kgo.KeepControlRecords(), kgo.ConsumePartitions(from), kgo.FetchMaxWait(scanWait))
	if err != nil {
		return err
	}
	defer c.Close()
	left := map[partition]bool{}
	for len(unread) > 0 {
		fetches := c.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for r := range fetches.RecordsAll() {
			p := partition{r.Topic, r.Partition}
			if left[p] {
				continue
			}
			next := yield(r)
			if next == stopReading {
				return nil
			}
			if next == leavePartition {
				left[p] = true
				c.PauseFetchPartitions(map[string][]int32{r.Topic: {r.Partition}})
			}
			if left[p] || r.Offset+1 >= unread[p] {
				delete(unread, p)
			}
		}
	}
	return nil
}
