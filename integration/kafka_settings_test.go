//go:build integration

package integration

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// The stories share one cluster, and so run in their order. It begins as one broker with Kafka's defaults.
func TestKafkaSinkUnderTheBrokersSettings(t *testing.T) {
	t.Parallel()
	classes := t.TempDir()
	start(t, exec.Command("javac", "-proc:none", "-cp", outside.Fetched("kafka", "*"), "-d", classes, "testdata/HostedPolicy.java")).expectExit(t, 0, "")
	k := kafkaSystem{Kafka: outside.StartStockKafka(t, outside.KafkaACLs+"create.topic.policy.class.name=HostedPolicy\nmessage.max.bytes=20000\n", classes)}
	l, admin := startLab(t), k.admin(t)
	run := func(t *testing.T, name string, flags ...string) *process {
		must(t, l.commit(t.Context(), map[string]string{name + "/1": "due"}))
		return l.startSink(t, k, name, append(flags, "--until", l.now(t).String())...)
	}
	loads := func(t *testing.T, name string, flags ...string) {
		run(t, name, flags...).expectExit(t, 0, "")
		sameRows(t, k.read(t, name).rows, map[string]string{name + "/1": "due"})
	}
	followAdvice := func(t *testing.T, refused *process) {
		lines := strings.Split(strings.TrimSpace(refused.output()), "start the sink again: ")
		start(t, outside.KafkaShell(t, lines[len(lines)-1])).expectExit(t, 0, "")
	}
	alter := func(t *testing.T, change kadm.AlterConfig, topics ...string) {
		_, err := admin.AlterTopicConfigs(t.Context(), []kadm.AlterConfig{change}, topics...)
		must(t, err)
	}
	hidden := kadm.NewACLs().ResourcePatternType(kadm.ACLPatternLiteral).Topics("__transaction_state").Deny("User:*").DenyHosts("*").Operations(kadm.OpDescribeConfigs)
	shown := kadm.NewACLs().ResourcePatternType(kadm.ACLPatternLiteral).Topics("__transaction_state").Allow("User:*").Operations(kadm.OpAll)

	t.Run("LoneBrokerGetsNothingUntilThePrintedCommandHasRun", func(t *testing.T) {
		refused := run(t, "stock")
		refused.expectExit(t, 1, "acknowledged records of __transaction_state, and")
		ends, err := admin.ListEndOffsets(t.Context(), "stock", "stock.progress.stock.0")
		must(t, err, ends.Error())
		ends.Each(func(end kadm.ListedOffset) {
			if end.Offset > 0 {
				t.Errorf("the sink has written to %s", end.Topic)
			}
		})
		loads(t, "risked", "--allow-lossy-topics")
		followAdvice(t, refused)
		loads(t, "stock")
	})

	t.Run("TopicsThatStopSyncingStopTheSinkUntilOneCommandHasRun", func(t *testing.T) {
		loads(t, "earlier")
		h := takeOver(t, k.destination(t, "running"), "only")
		alter(t, kadm.AlterConfig{Op: kadm.DeleteConfig, Name: "flush.messages"}, "earlier", "earlier.progress.earlier.0", "running")
		eventually(t, "the running sink notices", func() error {
			if err := h.apply(1); err == nil || !strings.Contains(err.Error(), "acknowledged records of running, and") {
				return errors.Join(errors.New("it has not been refused"), err)
			}
			return nil
		})
		refused := run(t, "earlier")
		refused.expectExit(t, 1, "acknowledged records of earlier, earlier.progress.earlier.0, and")
		followAdvice(t, refused)
		loads(t, "earlier")
	})

	t.Run("SideTopicsGetBatchesThatTheyTake", func(t *testing.T) {
		debezium := kafkaSystem{Kafka: k.Kafka, debezium: true}
		var backlog []client.Change
		for i := range 3000 {
			backlog = append(backlog, put(client.Timestamp(i+1), fmt.Sprint(i), "due"))
		}
		must(t, takeOver(t, debezium.destination(t, "small"), "only").apply(3000, backlog...))
		must(t, atLeast(len(debezium.read(t, "small").rows), len(backlog)))

		_, err := admin.CreateTopic(t.Context(), 1, -1, map[string]*string{"max.message.bytes": new("200"), "flush.messages": new("1")}, "tiny.checkpoints")
		must(t, err)
		run(t, "tiny", "--debezium").expectExit(t, 1, "too large for topic tiny.checkpoints; raise that topic's max.message.bytes")
	})

	t.Run("NoBatchIsLargerThanASegment", func(t *testing.T) {
		settings := map[string]*string{"max.message.bytes": new("10485760"), "segment.bytes": new("1048576"), "flush.messages": new("1")}
		_, err := admin.CreateTopic(t.Context(), 4, -1, settings, "segments")
		want := numbered("segments/n", 0, 30, 300_000)
		want["segments/1"] = "due"
		must(t, err, l.commit(t.Context(), want))
		run(t, "segments").expectExit(t, 0, "")

		want["segments/large"] = document(1, 1_500_000)
		must(t, l.commit(t.Context(), map[string]string{"segments/large": want["segments/large"]}))
		refused := run(t, "segments")
		refused.expectExit(t, 1, `key "segments/large"`)
		refused.expectExit(t, 1, "segment.bytes is 1048576")
		alter(t, kadm.AlterConfig{Name: "segment.bytes", Value: new("10485760")}, "segments")
		eventually(t, "the broker shows the new size", func() error {
			found, err := admin.DescribeTopicConfigs(t.Context(), "segments")
			if err == nil && !slices.ContainsFunc(found[0].Configs, func(c kadm.Config) bool { return c.Key == "segment.bytes" && c.MaybeValue() == "10485760" }) {
				err = errors.New("it has the old one")
			}
			return err
		})
		run(t, "segments").expectExit(t, 0, "")
		sameRows(t, k.read(t, "segments").rows, want)
	})

	t.Run("LoginToAListenerWithoutOneStopsTheSink", func(t *testing.T) {
		run(t, "stock", "--sasl", "scram-sha-256", "--sasl-user", "me", "--sasl-password", "mine").expectExit(t, 1, "takes a login")
	})

	t.Run("LoneBrokerMustShowItsTransactionLog", func(t *testing.T) {
		_, allowErr := admin.CreateACLs(t.Context(), shown)
		_, err := admin.CreateACLs(t.Context(), hidden)
		must(t, allowErr, err)
		eventually(t, "the log is hidden", func() error {
			if _, err := admin.DescribeTopicConfigs(t.Context(), "__transaction_state"); err == nil {
				return errors.New("it is shown")
			}
			return nil
		})
		run(t, "stock").expectExit(t, 1, "give it the rights Describe and DescribeConfigs")
	})

	second := k.AddBroker(2)
	third := k.AddBroker(3)
	eventually(t, "the brokers have joined", func() error {
		brokers, err := admin.ListBrokers(t.Context())
		return errors.Join(err, atLeast(len(brokers), 3))
	})

	t.Run("ThreeBrokersMayHideTheirTransactionLogButNotShowThatItHasOneReplica", func(t *testing.T) {
		run(t, "stock").expectExit(t, 1, "give it the rights Describe and DescribeConfigs")
		_, err := admin.CreateACLs(t.Context(), hidden.Operations(kadm.OpDescribe))
		must(t, err)
		eventually(t, "every broker hides the log", func() error {
			for _, broker := range []*outside.Kafka{k.Kafka, second, third} {
				if found, err := (kafkaSystem{Kafka: broker}).admin(t).Metadata(t.Context(), "__transaction_state"); err == nil && found.Topics.Error() == nil {
					return errors.New("it is shown")
				}
			}
			return nil
		})
		loads(t, "stock")
	})

	t.Run("ThreeBrokersGetReplicatedTopicsEvenUnderAPolicy", func(t *testing.T) {
		for _, name := range []string{"plain", "hosted"} {
			loads(t, name)
			topics, err := admin.ListTopics(t.Context(), name, name+".owner", name+".progress."+name+".0")
			must(t, err, topics.Error())
			topics.EachPartition(func(p kadm.PartitionDetail) { must(t, atLeast(len(p.Replicas), 3)) })
		}
		described, err := admin.DescribeTopicConfigs(t.Context(), "plain", "plain.progress.plain.0")
		must(t, err)
		for _, topic := range described {
			if !slices.ContainsFunc(topic.Configs, func(c kadm.Config) bool { return c.Key == "flush.messages" && c.MaybeValue() == "1" }) {
				t.Errorf("topic %s would not survive a power cut of all its replicas", topic.Name)
			}
		}
		run(t, "hosted_wide", "--topic-partitions=9").expectExit(t, 1, "your plan allows 8 partitions")
	})

	t.Run("ReplicatedTopicsAreWrittenWithOneBrokerDown", func(t *testing.T) {
		third.Crash()
		loads(t, "plain")
	})
}
