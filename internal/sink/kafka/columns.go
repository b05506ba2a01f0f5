package kafka

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The readers of envelopes keep a table for each topic's name, and convert every value to the type that its column was made with.
// That table outlasts the topic, the sink's name for it, and the sink. So TOPIC.owner records each column that has been sent
// under that name. Such a column keeps its type, and stays in the schemas, since an upsert would leave a missing one stale.

// columnsKey is the key of those records, beside the claims. If two name one column, the first counts.
const columnsKey = "columns"

// columnTypes has a topic's columns by their names, as far as its readers can tell types apart.
type columnTypes map[string]tables.Type

// typesOf returns those of one table.
func typesOf(columns tables.Definitions, table string) columnTypes {
	types := columnTypes{}
	for column := range columns {
		if name, own := strings.CutPrefix(column, table+"."); own {
			kind, _ := columns.TypeOf(table, name)
			types[name] = tables.Type{Kind: kind.Kind, Precision: kind.Precision, Scale: kind.Scale}
		}
	}
	return types
}

// add takes the columns that c lacks, and reports whether there were any.
func (c columnTypes) add(more columnTypes) (added bool) {
	for name, kind := range more {
		if _, has := c[name]; !has {
			c[name], added = kind, true
		}
	}
	return added
}

// record returns c as it is stored, which is as the columns of a table that is named like the topic.
func (c columnTypes) record(topic string) *kgo.Record {
	columns := tables.Definitions{}
	for name, kind := range c {
		columns[topic+"."+name] = kind.String()
	}
	value, _ := json.Marshal(columns)
	return &kgo.Record{Topic: topic + ownerSuffix, Key: []byte(columnsKey), Value: value}
}

// readColumns returns what has been recorded for some topics.
func (w *writer) readColumns(ctx context.Context, admin *kadm.Client, topics []string) (map[string]columnTypes, error) {
	all := map[string]columnTypes{}
	var owners []string
	for _, topic := range topics {
		all[topic], owners = columnTypes{}, append(owners, topic+ownerSuffix)
	}
	found, err := admin.ListTopics(ctx, owners...)
	if owners = slices.DeleteFunc(owners, func(name string) bool { return !found.Has(name) }); err != nil || len(owners) == 0 {
		return all, err
	}
	return all, w.scanOwners(ctx, admin, owners, func(r *kgo.Record) bool {
		var columns tables.Definitions
		if topic := strings.TrimSuffix(r.Topic, ownerSuffix); string(r.Key) == columnsKey && json.Unmarshal(r.Value, &columns) == nil {
			all[topic].add(typesOf(columns, topic))
		}
		return true
	})
}

// recordColumns adds to the records of some topics, and returns them as they then are. Another partition or sink may have come first.
func (w *writer) recordColumns(ctx context.Context, admin *kadm.Client, more map[string]columnTypes) (map[string]columnTypes, error) {
	var owners []newTopic
	var records []*kgo.Record
	for topic, columns := range more {
		owners, records = append(owners, newOwnerTopic(topic+ownerSuffix)), append(records, columns.record(topic))
	}
	if err := createTopics(ctx, admin, owners); err != nil {
		return nil, err
	}
	producer, err := w.ownersProducer()
	if err != nil {
		return nil, err
	}
	defer producer.Close()
	if err := producer.ProduceSync(ctx, records...).FirstErr(); err != nil {
		return nil, fmt.Errorf("record the topics' columns: %w", err)
	}
	return w.readColumns(ctx, admin, slices.Collect(maps.Keys(more)))
}

// learnColumns refuses a column whose type its topic has had otherwise. It is given the progress of all partitions.
// It returns what only that progress knows: the columns that an earlier release has sent, or whose record has been deleted.
func (w *writer) learnColumns(ctx context.Context, admin *kadm.Client, all []progressRecord) (unrecorded map[string]columnTypes, _ error) {
	if !w.cfg.Debezium {
		return nil, nil
	}
	topics := maps.Clone(w.topicIDs)
	for _, p := range all {
		maps.Copy(topics, p.TopicIDs)
	}
	sent, err := w.readColumns(ctx, admin, slices.Collect(maps.Keys(topics)))
	if err != nil {
		return nil, err
	}
	unrecorded = map[string]columnTypes{}
	for _, p := range all {
		for table := range p.asStored.Tables {
			topic := topicIn(p.asStored, table)
			lost := slices.Contains(p.Recorded, topic) && len(sent[topic]) == 0
			if sent[topic] == nil || !lost && (p.Forms != nil || !mayHaveRecords(p.asStored, table)) {
				continue
			}
			if added := sent[topic].add(typesOf(p.Former, table)); sent[topic].add(typesOf(p.asStored.Columns, table)) || added {
				unrecorded[topic] = sent[topic]
			}
		}
	}
	columns := w.tables.Definitions()
	for _, t := range w.topics {
		t.columns, t.sentColumns = typesOf(columns, t.table.Name), sent[t.name]
		if err := w.checkColumns(t); err != nil {
			return nil, err
		}
	}
	return unrecorded, nil
}

// migrateColumns follows the fence. It records what learnColumns finds only in the progress, which the next commit replaces.
func (w *writer) migrateColumns(ctx context.Context, admin *kadm.Client, all []progressRecord) error {
	unrecorded, err := w.learnColumns(ctx, admin, all)
	if err == nil && len(unrecorded) > 0 {
		_, err = w.recordColumns(ctx, admin, unrecorded)
	}
	for _, t := range w.topics {
		if err == nil && len(t.formerColumns()) != len(t.former) {
			return fmt.Errorf("another copy has just given topic %s a column", t.name)
		}
	}
	return err
}

// mayHaveRecords reports whether a partition may have committed any to the topic that a table had then.
func mayHaveRecords(p sink.Progress, table string) bool {
	isEmpty := slices.Contains(p.Blank, table) || slices.Contains(p.Empty, table)
	return !p.Unanswered(table) && !isEmpty || hasBegunRows(p, &tables.Table{Name: table, Prefix: []byte(p.Prefixes[table])})
}

func (w *writer) checkColumns(t *topic) error {
	for _, name := range slices.Sorted(maps.Keys(t.columns)) {
		if was, sent := t.sentColumns[name]; sent && was != t.columns[name] {
			return sink.Fatal(fmt.Errorf("topic %s has had the column %s as %s, and its readers would round a %s to that, or lose it, in tables that outlast the topic; "+
				"nothing has been changed: if this tables file is an old one, start the sink with the newest; otherwise keep that type and add the other under a new name, or %s",
				t.name, name, was, t.columns[name], w.moveRemedy(t.table.Name, t.name)))
		}
	}
	return nil
}

// fixColumns comes before a commit. It records the columns of the topics that are getting their first records with them.
func (w *writer) fixColumns(ctx context.Context) error {
	more := map[string]columnTypes{}
	for _, t := range w.topics {
		if w.cfg.Debezium && t.used && t.sentColumns.add(t.columns) {
			more[t.name] = t.columns
		}
	}
	if len(more) == 0 {
		return nil
	}
	recorded, err := w.recordColumns(ctx, kadm.NewClient(w.producer), more)
	if err != nil {
		return err
	}
	for name := range more {
		t := w.byName[name]
		if t.sentColumns = recorded[name]; t.sentColumns.add(t.columns) {
			return fmt.Errorf("topic %s does not show the record of the columns yet", name+ownerSuffix)
		}
		if err := w.checkColumns(t); err != nil {
			return err
		}
	}
	return nil
}

// formerColumns returns those that a topic has had and its table lacks. They are null in every record.
func (t *topic) formerColumns() (former []tables.Column) {
	for _, name := range slices.Sorted(maps.Keys(t.sentColumns)) {
		if _, has := t.columns[name]; !has {
			former = append(former, tables.Column{Name: name, Type: t.sentColumns[name]})
		}
	}
	return former
}
