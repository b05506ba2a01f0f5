package kafka

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// ownerSuffix makes the name of the topic in which sinks claim a table's topic.
const ownerSuffix = ".owner"

// Compaction would keep the last claim, and it is the first that counts.
var ownerSettings = settings{"cleanup.policy": "delete", "retention.ms": "-1", "retention.bytes": "-1"}

func newOwnerTopic(name string) newTopic {
	return newTopic{name: name, partitions: 1, needed: ownerSettings}
}

// ownersProducer writes outside the sink's transactions, so that the others see a record at once.
func (w *writer) ownersProducer() (*kgo.Client, error) {
	return w.connect(kgo.RecordPartitioner(kgo.ManualPartitioner()))
}

func (w *writer) scanOwners(ctx context.Context, admin *kadm.Client, names []string, yield func(*kgo.Record) bool) error {
	return w.scan(ctx, admin, kgo.ReadUncommitted(), names, math.MaxInt64, yield)
}

// ownerTopics returns those in which this partition has yet to claim a table's topic.
func (w *writer) ownerTopics(stored sink.Progress) (wanted []newTopic) {
	for _, t := range w.topics {
		if _, begun := stored.Since[t.table.Name]; !begun {
			wanted = append(wanted, newOwnerTopic(t.name+ownerSuffix))
		}
	}
	return wanted
}

// existingOwnerTopics returns the names of those ownerTopics that are already there.
func (w *writer) existingOwnerTopics(ctx context.Context, admin *kadm.Client, stored sink.Progress) (names []string, _ error) {
	for _, t := range w.ownerTopics(stored) {
		found, err := admin.ListTopics(ctx, t.name)
		if err != nil {
			return nil, err
		}
		if found.Has(t.name) {
			names = append(names, t.name)
		}
	}
	return names, nil
}

// claimTopics settles a race between sinks that all found a table's topic empty. Each appends a
// claim to a topic of one partition, and the first wins. A claim is for one id, and so goes with the topic.
func (w *writer) claimTopics(ctx context.Context, admin *kadm.Client, stored sink.Progress) error {
	wanted := w.ownerTopics(stored)
	if len(wanted) == 0 {
		return nil
	}
	// In one order, so that of two sinks that want the same topics one gets them all.
	slices.SortFunc(wanted, func(a, b newTopic) int { return strings.Compare(a.name, b.name) })
	if err := createTopics(ctx, admin, wanted); err != nil {
		return err
	}
	producer, err := w.ownersProducer()
	if err != nil {
		return err
	}
	defer producer.Close()
	for _, claims := range wanted {
		t := w.byName[strings.TrimSuffix(claims.name, ownerSuffix)]
		if err := producer.ProduceSync(ctx, &kgo.Record{Topic: claims.name, Key: []byte(t.id), Value: []byte(w.cfg.Name)}).FirstErr(); err != nil {
			return err
		}
		var owner string
		err := w.scanOwners(ctx, admin, []string{claims.name}, func(r *kgo.Record) bool {
			if string(r.Key) == t.id {
				owner = string(r.Value)
			}
			return owner == ""
		})
		switch {
		case err != nil:
			return err
		case owner == "":
			return fmt.Errorf("topic %s does not show this sink's claim yet", claims.name)
		case owner != w.cfg.Name:
			return sink.Fatal(fmt.Errorf("topic %s has been claimed by another sink, %q; go on under that sink's name, or load a new topic", t.name, owner))
		}
	}
	return nil
}
