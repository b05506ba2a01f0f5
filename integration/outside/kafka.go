//go:build integration

package outside

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

const kafkaProperties = `
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://%s,CONTROLLER://%[2]s
controller.listener.names=CONTROLLER
controller.quorum.voters=1@%[2]s
log.dirs=%s
auto.create.topics.enable=false
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=2
# A crashed broker may not register again until its session has run out.
broker.session.timeout.ms=4000
broker.heartbeat.interval.ms=500
`

// Kafka is one broker that is its own controller.
type Kafka struct {
	*server
	Addr string
}

// StartKafka starts a broker for the length of the test.
func StartKafka(t testing.TB) *Kafka {
	addr, _ := address(t)
	controller, _ := address(t)
	k := &Kafka{server: newServer(t), Addr: addr}
	properties := filepath.Join(k.dir, "server.properties")
	text := fmt.Sprintf(kafkaProperties, k.Addr, controller, filepath.Join(k.dir, "data"))
	must(t, os.WriteFile(properties, []byte(text), 0o600))
	run(t, Java("kafka", "kafka.tools.StorageTool", "format", "--cluster-id", "cmFuZ2VmZWVkLXRlc3RzMQ", "--config", properties))
	k.command = func() *exec.Cmd { return Java("kafka", "kafka.Kafka", properties) }
	k.ready = func(ctx context.Context) error {
		c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
		if err != nil {
			return err
		}
		defer c.Close()
		return c.Ping(ctx)
	}
	k.Start()
	return k
}
