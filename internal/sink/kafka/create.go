package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

// newTopicPause spaces the looks at topics that were just created.
const newTopicPause = 50 * time.Millisecond

// A broker deletes records after a week by default. The snapshot would go first, and with it every row that has not changed since.
var tableSettings = settings{"retention.ms": "-1", "retention.bytes": "-1"}

type newTopic struct {
	name       string
	partitions int32
	writers    int32 // If there are several, each needs a partition of its own.
	// The topic is created without the preferred settings if the brokers refuse it with them.
	needed, preferred settings
}

// newProgressTopic prefers small segments, since only closed ones are compacted, and a start may read the whole topic.
func newProgressTopic(name string) newTopic {
	return newTopic{name: name, partitions: 1, needed: settings{"cleanup.policy": "compact"}, preferred: settings{"segment.bytes": "1048576"}}
}

// readersTopics returns all that the sink writes to, but for its progress.
func (w *writer) readersTopics() (all []newTopic) {
	for _, name := range w.sideTopics(w.live) {
		all = append(all, newTopic{name: name, partitions: 1})
	}
	for _, table := range w.live {
		all = append(all, newTopic{name: table.Topic, partitions: w.cfg.Partitions, writers: int32(w.session.Partition.Of), needed: tableSettings})
	}
	return all
}

// createTopics looks first, so that a user who made the topics needs no right to create any.
func createTopics(ctx context.Context, admin *kadm.Client, wanted []newTopic) error {
	var names, missing []string
	for _, t := range wanted {
		names = append(names, t.name)
	}
	found, err := admin.Metadata(ctx, names...)
	if err != nil {
		return err
	}
	for _, t := range wanted {
		if !errors.Is(found.Topics[t.name].Err, kerr.UnknownTopicOrPartition) {
			continue
		}
		err := t.create(ctx, admin, len(found.Brokers))
		if err != nil && !errors.Is(err, kerr.TopicAlreadyExists) { // The sink's partitions start together.
			return err
		}
		missing = append(missing, t.name)
	}
	return awaitTopics(ctx, admin, missing)
}

// create makes the topic durable. A dry run first shows what the brokers' defaults lack for
// that, since a hosted service may refuse a setting even if it has the default's value.
func (t newTopic) create(ctx context.Context, admin *kadm.Client, brokers int) error {
	ask := func(call func(context.Context, int32, int16, map[string]*string, ...string) (kadm.CreateTopicResponses, error),
		replicas int16, more ...settings,
	) (kadm.CreateTopicResponse, error) {
		asked, configs := settings{}, map[string]*string{}
		for _, some := range append(more, t.needed) {
			maps.Copy(asked, some)
		}
		for name, value := range asked {
			configs[name] = &value
		}
		answers, err := call(ctx, t.partitions, replicas, configs, t.name)
		answer := answers[t.name]
		if answer.Err != nil {
			err = fmt.Errorf("%w The broker says: %s", answer.Err, answer.ErrMessage)
		}
		if err != nil {
			err = fmt.Errorf("create topic %s with the settings [%s], which you may also do yourself: %w", t.name, asked, err)
		}
		return answer, err
	}
	trial, err := ask(admin.ValidateCreateTopics, -1)
	if err != nil && !isAgainstPolicy(err) { // A policy may demand just what is about to be added.
		return err
	}
	if count := max(t.partitions, trial.NumPartitions, 1); t.writers > 1 && (t.partitions == -1 || count < t.writers) {
		t.partitions = (count + t.writers - 1) / t.writers * t.writers
		slog.Info("the new topic gets equally many partitions for each of the sink's", "topic", t.name, "partitions", t.partitions)
	}
	defaults := settings{}
	for name, config := range trial.Configs {
		defaults[name] = config.MaybeValue()
	}
	replicas := int16(-1)
	if trial.ReplicationFactor < safeReplicas && brokers >= safeReplicas {
		replicas = safeReplicas
	}
	cure := defaults.cure(int(max(replicas, trial.ReplicationFactor)))
	synced := settings{}
	if defaults[flushSetting] != "1" && cure[flushSetting] == "" { // Replicas can all lose power together.
		synced[flushSetting] = "1"
	}
	for _, wishes := range [][]settings{{synced, t.preferred}, {synced}, {t.preferred}, nil} {
		if _, err = ask(admin.CreateTopics, replicas, append(wishes, cure)...); !isAgainstPolicy(err) {
			break
		}
	}
	return err
}

func isAgainstPolicy(err error) bool {
	return errors.Is(err, kerr.PolicyViolation) || errors.Is(err, kerr.InvalidConfig)
}

// awaitTopics waits until the brokers serve some new topics. Going on at once
// would work after a retry, but leave a new sink with an error in status.
func awaitTopics(ctx context.Context, admin *kadm.Client, names []string) error {
	for len(names) > 0 {
		ends, err := admin.ListEndOffsets(ctx, names...)
		err = errors.Join(err, ends.Error())
		if err == nil && len(ends) == len(names) {
			break
		}
		select {
		case <-time.After(newTopicPause):
		case <-ctx.Done():
			return fmt.Errorf("wait for the new topics %v: %w", names, errors.Join(ctx.Err(), err))
		}
	}
	return nil
}
