package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	openTimeout = time.Minute
	// Write blocks while this much waits to be sent.
	maxBufferedBytes   = 64 << 20
	maxBufferedRecords = 32_000
	// maxBatchBytes caps a topic's own limit. It has room for the largest
	// value, and the one before it, with every byte escaped.
	maxBatchBytes = 56 << 20
	// smallBatchBytes does the same for the topics of progress, checkpoints and transactions.
	smallBatchBytes = 512 << 10
	// minBatchBytes is the lowest limit that the client accepts. The broker enforces a lower one.
	minBatchBytes = 512
)

// Config says where and how to write.
type Config struct {
	Brokers    []string
	Tables     *tables.Set
	Name       string // The sink's. It begins the names of the topics that all tables share.
	Partitions int32  // For a topic that is not there yet. -1 is the broker's default. It gets at least as many as the sink has.
	Debezium   bool   // Debezium's envelope, rather than the feed's own JSON.
	Schemas    bool   // With Debezium, put Kafka Connect's schema in each record.
	// KeepOldTopics goes on with topics that an earlier release began in a form that some readers get wrong. See formOf.
	KeepOldTopics bool
	// Registry, with Debezium and without Schemas, has the envelopes written in Avro, under schemas that it keeps.
	Registry    *sr.Client
	RegistryURL string // Without a password.
	// OwnPace lets the sink commit more often than its interval, if its topics have few partitions.
	OwnPace bool
	// TransactionTimeout is how long the largest transaction may take to send,
	// and so how long a dead sink with no successor holds up readers.
	TransactionTimeout time.Duration
	Options            []kgo.Opt // TLS, SASL and compression.
	// AllowLossyTopics lets the sink write to topics that can lose acknowledged records, so that a lone broker need not sync the topics that the user has made. It is off, since
	// the sink cannot notice every such loss. Turn it on only for topics that you can afford to load again. See journal/kafka-durability.md.
	AllowLossyTopics bool
}

// A Destination is some topics.
type Destination struct {
	cfg    Config
	tables *tables.Set
	fenced sync.Map // The last timeline in which each other partition was fenced.
	// committed has the last progressRecord that this process has committed in each slot.
	committed sync.Map

	registryRefusals sink.Spell
}

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	if len(cfg.Brokers) == 0 {
		return nil, errors.New("give the address of at least one broker")
	}
	if cfg.Partitions < 1 && cfg.Partitions != -1 || cfg.TransactionTimeout < time.Second {
		return nil, errors.New("a topic needs at least one partition, and a transaction at least a second")
	}
	d := &Destination{cfg: cfg, tables: cfg.Tables}
	if err := d.checkNames(); err != nil {
		return nil, err
	}
	return d, nil
}

// Needs implements sink.Destination. Debezium tells a create from an update.
func (d *Destination) Needs() sink.Needs {
	settings := fmt.Sprintf("debezium=%t", d.cfg.Debezium)
	if d.cfg.Debezium { // A schema is part of a record's key, which picks its partition.
		settings += fmt.Sprintf(" schemas=%t", d.cfg.Schemas)
	}
	if d.cfg.Registry != nil {
		settings += " avro=true"
	}
	schema := sink.SchemaOf(d.tables, func(t *tables.Table) string { return t.Topic })
	return sink.Needs{
		Tables: d.tables, Schema: schema, Before: d.cfg.Debezium, Appends: true, Settings: settings, Endpoint: d.cfg.RegistryURL,
		CommitTimeout: d.cfg.TransactionTimeout, CommitTimeoutSetting: "--transaction-timeout",
	}
}

func (d *Destination) connect(options ...kgo.Opt) (*kgo.Client, error) {
	c, err := kgo.NewClient(slices.Concat([]kgo.Opt{
		kgo.SeedBrokers(d.cfg.Brokers...), kgo.ClientID("rangefeed"),
		kgo.MetadataMinAge(250 * time.Millisecond),        // The default would make each change of leader cost five seconds.
		kgo.ProducerBatchCompression(kgo.NoCompression()), // It runs on one goroutine for each broker, and halves the rate to one.
	}, d.cfg.Options, options)...)
	if err != nil {
		return nil, sink.Fatal(err)
	}
	return c, nil
}

func (d *Destination) newWriter(s sink.Session) *writer {
	w := &writer{Destination: d, session: s, format: feedFormat{s.Partition}, ownProducers: map[int64]bool{}, maxProgressBytes: smallBatchBytes, maxRequestBytes: defaultRequestBytes}
	if d.cfg.Registry != nil {
		w.format = &avroFormat{debeziumFormat: newDebeziumFormat(d.tables, w.cfg.Name, false, s), sent: map[*topic]bool{}, checked: map[usedSchema]bool{}}
	} else if d.cfg.Debezium {
		w.format = newDebeziumFormat(d.tables, w.cfg.Name, d.cfg.Schemas, s)
	}
	return w
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w := d.newWriter(s)
	last, err := w.open(ctx, true)
	if err == nil && len(w.live) < len(d.tables.Without(last.LeavesAlone).Tables) { // The commit of a retired table's last changes was aborted.
		w.Close()
		w = d.newWriter(s)
		last, err = w.open(ctx, false)
	}
	if err == nil {
		err = w.checkTails(ctx, last)
	}
	if err == nil {
		err = w.checkCommitted(ctx)
	}
	if err == nil {
		err = w.checkPlaces(ctx, last)
	}
	if err != nil {
		w.Close()
		return nil, sink.Progress{}, classify(err)
	}
	w.stored, w.owed, w.openedAt = last.Progress, last.Owed, last.offset
	w.resumeDigests(last)
	w.resumeCounts(last)
	w.resumeSchemas(last)
	if f, ok := w.format.(*debeziumFormat); ok {
		f.oneKeyField = d.cfg.Schemas && (last.Version == 0 || last.oneKeyField)
	}
	if w.stored, err = w.stored.WithLoadOpened(w.tables); err != nil {
		w.Close()
		return nil, sink.Progress{}, err
	}
	return w, w.stored, nil
}

// open passes over the topics of retired tables if it mayLeave them. It must decide that before it can read the committed progress.
func (w *writer) open(ctx context.Context, mayLeave bool) (stored progressRecord, err error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	c, err := w.connect()
	if err != nil {
		return stored, err
	}
	defer c.Close()
	admin := kadm.NewClient(c)
	if err := createTopics(ctx, admin, []newTopic{newProgressTopic(w.progressTopic(w.session.Partition.Index))}); err != nil {
		return stored, err
	}
	// Taking the transactional id fences whoever has it, so a stale copy must
	// find out first that it is stale. It reads uncommitted records, since its
	// own open transaction could hide its successor's.
	latest, err := w.admit(ctx, admin, kgo.ReadUncommitted())
	if err != nil {
		return stored, err
	}
	w.live = w.tables.Without(func(table string) bool { return mayLeave && latest.LeavesAlone(table) }).Tables
	siblings, err := w.readSiblings(ctx, admin)
	if err != nil {
		return stored, err
	}
	if err := createTopics(ctx, admin, w.readersTopics()); err != nil {
		return stored, err
	}
	brokers, err := admin.BrokerMetadata(ctx)
	if err != nil {
		return stored, err
	}
	w.cluster, w.maxRequestBytes = brokers.Cluster, requestLimit(ctx, admin, brokers.Brokers)
	if err := w.describeTopics(ctx, admin); err != nil {
		return stored, err
	}
	all := append(siblings, latest)
	if err := w.chooseForms(all); err != nil {
		return stored, err
	}
	if _, err := w.learnColumns(ctx, admin, all); err != nil {
		return stored, err
	}
	for _, t := range w.topics {
		t.former = t.formerColumns()
		w.format.describe(t)
	}
	if err := w.register(ctx, all); err != nil { // A copy whose schema is refused must not fence one that runs.
		return stored, err
	}
	owners, err := w.existingOwnerTopics(ctx, admin, latest.Progress)
	if err == nil {
		err = w.checkDurability(ctx, admin, owners...)
	}
	if err == nil && !w.session.Returning {
		err = w.checkWritable(ctx, admin)
	}
	if err != nil {
		return stored, err
	}
	if err := w.takeID(ctx, admin); err != nil {
		return stored, err
	}
	stored, err = w.admit(ctx, admin, kgo.ReadCommitted())
	if err == nil {
		err = cmp.Or(w.checkCorrections(stored), w.checkSchemas(ctx, stored))
	}
	if err == nil {
		siblings, err = w.readSiblings(ctx, admin) // Only now does that fence those of an earlier timeline.
	}
	if err == nil {
		err = w.stillHasForms(append(siblings, stored))
	}
	if err == nil {
		err = w.checkUnused(ctx, admin, stored)
	}
	if err == nil {
		err = w.claimTopics(ctx, admin, stored.Progress)
	}
	if err == nil {
		err = w.migrateColumns(ctx, admin, append(siblings, stored))
	}
	if err == nil {
		err = w.checkPartitions(stored)
	}
	if err == nil {
		err = w.learnEnds(ctx, admin)
	}
	if err == nil {
		err = w.checkStarts(ctx, admin, stored)
	}
	if err != nil {
		return stored, err
	}
	return stored, w.checkLengths(ctx, admin, stored)
}

// intervalPerPartition bounds what short intervals cost. Each commit leaves a checkpoint and a marker in every partition
// for good, and each partition of the sink tells control of it. See journal/sink-rates.md.
const intervalPerPartition = 2 * time.Millisecond

// Interval implements sink.Pacer.
func (w *writer) Interval(longest time.Duration) time.Duration {
	if !w.cfg.OwnPace || w.cfg.Registry != nil { // Each commit reads the registry, which may have a quota.
		return longest
	}
	var partitions int
	for _, t := range w.written() {
		partitions += len(t.ends)
	}
	return min(longest, time.Duration(max(partitions, int(w.session.Partition.Of)))*intervalPerPartition)
}

// Place implements sink.Writer.
func (w *writer) Place() string { return w.cluster }

func (w *writer) transactionalID() string { return "rangefeed." + w.cfg.Name + "." + w.session.Slot() }

// takeID fences between two waits. The coordinator forgets an outcome once the id is taken, and taking it may abort a transaction.
func (w *writer) takeID(ctx context.Context, admin *kadm.Client) error {
	if err := w.awaitMarkers(ctx, admin, false); err != nil {
		return err
	}
	if err := w.fence(ctx); err != nil {
		return err
	}
	return w.awaitMarkers(ctx, admin, false)
}

// fence returns only once the last transaction under the sink's id has ended, one way or the other.
func (w *writer) fence(ctx context.Context) (err error) {
	w.producer, err = w.connect(
		kgo.TransactionalID(w.transactionalID()), kgo.TransactionTimeout(w.cfg.TransactionTimeout),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.WithHooks(&w.disconnects),
		kgo.ProducerBatchMaxBytesFn(func(name string) int32 { return int32(max(w.batchBytes(name), minBatchBytes)) }),
		kgo.BrokerMaxWriteBytes(int32(w.maxRequestBytes)), kgo.MaxBufferedBytes(maxBufferedBytes), kgo.MaxBufferedRecords(maxBufferedRecords))
	if err != nil {
		return err
	}
	_, _, err = w.producer.ProducerID(ctx)
	return err
}

// batchBytes returns the most that the sink sends to one of its topics at once.
func (w *writer) batchBytes(name string) int {
	if t := w.byName[name]; t != nil {
		return t.maxBatchBytes
	}
	return w.maxProgressBytes
}

// admit reads the last progress, and asks whether this copy may follow it.
func (w *writer) admit(ctx context.Context, admin *kadm.Client, isolation kgo.IsolationLevel) (progressRecord, error) {
	stored, err := w.readProgress(ctx, admin, isolation, w.session.Partition.Index)
	if err != nil {
		return stored, err
	}
	stored, moved, err := w.withMoves(ctx, admin, stored)
	if err == nil {
		err = w.session.Admit(stored.Progress)
	}
	if err != nil {
		return stored, err
	}
	return w.checkTopics(ctx, admin, stored, moved)
}
