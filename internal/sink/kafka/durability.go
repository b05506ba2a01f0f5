package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A sink cannot notice every loss of acknowledged records, so it writes only to topics whose settings rule such losses out.
// See journal/kafka-durability.md.

const (
	// transactionLog is the brokers' own topic, in which they decide whether a transaction has committed.
	transactionLog = "__transaction_state"

	safeReplicas, safeInSync = 3, 2

	flushSetting    = "flush.messages"
	inSyncSetting   = "min.insync.replicas"
	electionSetting = "unclean.leader.election.enable"

	// durabilityInterval is the least time between two looks of a running sink at its topics' settings.
	durabilityInterval = 10 * time.Second
)

// settings are a topic's configuration.
type settings map[string]string

// String returns the settings as kafka-configs.sh takes them.
func (s settings) String() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(s)) {
		pairs = append(pairs, name+"="+s[name])
	}
	return strings.Join(pairs, ",")
}

// cure returns what a topic with so many replicas lacks in order to keep what it acknowledges through a broker's power cut.
func (s settings) cure(replicas int) settings {
	cure := settings{}
	switch inSync, _ := strconv.Atoi(s[inSyncSetting]); {
	case s[flushSetting] == "1":
	case replicas < safeReplicas:
		cure[flushSetting] = "1"
	case inSync < safeInSync:
		cure[inSyncSetting] = strconv.Itoa(safeInSync)
	}
	if replicas > 1 && strings.EqualFold(s[electionSetting], "true") {
		cure[electionSetting] = "false"
	}
	return cure
}

// readSettings returns those of some topics, by their names.
func readSettings(ctx context.Context, admin *kadm.Client, names ...string) (map[string]settings, error) {
	described, err := admin.DescribeTopicConfigs(ctx, names...)
	all := map[string]settings{}
	for _, topic := range described {
		err, all[topic.Name] = errors.Join(err, topic.Err), settings{}
		for _, config := range topic.Configs {
			all[topic.Name][config.Key] = config.MaybeValue()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the settings of %s, which takes the right DescribeConfigs: %w", strings.Join(names, ", "), err)
	}
	return all, nil
}

// A survey is what has been found out about the durability of some topics.
type survey struct {
	// lossy has the topics that need each cure.
	lossy map[string][]string
	// brokers is the least number that the cluster can have.
	brokers int
	// replicas has the fewest of any partition, for each topic that the brokers have described.
	replicas map[string]int
}

func (s *survey) add(ctx context.Context, admin *kadm.Client, names ...string) error {
	found, err := admin.Metadata(ctx, names...)
	if err := errors.Join(err, found.Topics.Error()); err != nil {
		return fmt.Errorf("describe %s: %w", strings.Join(names, ", "), err)
	}
	for _, name := range names {
		s.replicas[name] = math.MaxInt
		for _, p := range found.Topics[name].Partitions {
			s.replicas[name], s.brokers = min(s.replicas[name], len(p.Replicas)), max(s.brokers, len(found.Brokers), len(p.Replicas))
		}
	}
	all, err := readSettings(ctx, admin, names...)
	if err != nil {
		return err
	}
	for _, name := range names {
		if cure := all[name].cure(s.replicas[name]).String(); cure != "" {
			s.lossy[cure] = append(s.lossy[cure], name)
		}
	}
	return nil
}

// checkDurability refuses these topics, those that a commit writes to, and the transaction log, if any could lose what it has acknowledged.
func (w *writer) checkDurability(ctx context.Context, admin *kadm.Client, names ...string) error {
	if w.durabilityChecked = time.Now(); w.cfg.AllowLossyTopics {
		return nil
	}
	s := survey{lossy: map[string][]string{}, replicas: map[string]int{}}
	names = slices.Concat(slices.Sorted(maps.Keys(w.byName)), []string{w.progressTopic(w.session.Partition.Index)}, names)
	if err := s.add(ctx, admin, names...); err != nil {
		return err
	}
	// The brokers create their log when they are first asked for a coordinator.
	if err := admin.FindTxnCoordinators(ctx, w.transactionalID()).Error(); err != nil {
		return fmt.Errorf("find the coordinator of transactions, for which a cluster needs as many brokers as its transaction.state.log.replication.factor: %w", err)
	}
	err := s.add(ctx, admin, transactionLog)
	switch hidden := errors.Is(err, kerr.TopicAuthorizationFailed) || errors.Is(err, kerr.UnknownTopicOrPartition); {
	// Hosted services hide it. The markers in the sink's own topics then show any commit that it has torn or taken back.
	case hidden && cmp.Or(s.replicas[transactionLog], s.brokers) >= safeReplicas:
		w.logHidden = true
	case hidden:
		return fmt.Errorf("%w; with under three replicas the sink must see that this topic has %s=1, so give it the rights Describe and DescribeConfigs there, "+
			"or check that yourself and give --allow-lossy-topics", err, flushSetting)
	case err != nil:
		return err
	}
	return s.refusal(w.cfg.Brokers[0])
}

// refusal ends with one line for a shell that cures every lossy topic. It is nil if there is none.
func (s *survey) refusal(broker string) error {
	var names, commands []string
	for _, cure := range slices.Sorted(maps.Keys(s.lossy)) {
		const alter = "kafka-configs.sh --bootstrap-server %s --alter --entity-type topics --entity-name %s --add-config %s"
		topics := s.lossy[cure]
		command := fmt.Sprintf(alter, broker, topics[0], cure)
		if len(topics) > 1 {
			command = fmt.Sprintf("for topic in %s; do "+alter+"; done", strings.Join(topics, " "), broker, "$topic", cure)
		}
		names, commands = append(names, topics...), append(commands, command)
	}
	if len(names) == 0 {
		return nil
	}
	return sink.Fatal(fmt.Errorf("a broker's power cut could lose acknowledged records of %s, and readers would then miss or repeat changes; "+
		"accept that with --allow-lossy-topics, or run this and start the sink again: %s", strings.Join(names, ", "), strings.Join(commands, "; ")))
}
