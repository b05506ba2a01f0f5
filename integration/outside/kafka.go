//go:build integration

package outside

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

const kafkaProperties = `
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://%s,CONTROLLER://%[2]s%[4]s
controller.listener.names=CONTROLLER
controller.quorum.voters=1@%[2]s
log.dirs=%[3]s
auto.create.topics.enable=false
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=2
log.cleaner.backoff.ms=500
# A crashed broker may not register again until its session has run out.
broker.session.timeout.ms=4000
broker.heartbeat.interval.ms=500
`

const securedKafkaProperties = `
ssl.keystore.type=PEM
ssl.keystore.location=%s
ssl.truststore.type=PEM
ssl.truststore.location=%s
ssl.client.auth=required
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512,OAUTHBEARER
listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_rangefeed="secret";
listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
listener.name.sasl_ssl.oauthbearer.sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
listener.name.sasl_ssl.oauthbearer.sasl.server.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler
sasl.oauthbearer.jwks.endpoint.url=%s
sasl.oauthbearer.expected.audience=kafka
sasl.oauthbearer.expected.issuer=tests
# Without this, a connection outlives its token.
connections.max.reauth.ms=3600000
`

// Kafka is one broker that is its own controller.
type Kafka struct {
	*server
	Addr   string
	extras kafkaExtras
}

// StartKafka starts a broker for the length of the test.
func StartKafka(t testing.TB) *Kafka { return startKafka(t, kafkaExtras{}) }

// KafkaACLs are the properties of a broker that allows everything on a resource until that has an ACL.
const KafkaACLs = "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer\nallow.everyone.if.no.acl.found=true\n"

// StartKafkaWithACLs starts a broker with KafkaACLs.
func StartKafkaWithACLs(t testing.TB) *Kafka {
	return startKafka(t, kafkaExtras{properties: KafkaACLs})
}

// StartStockKafka starts a broker that syncs nothing, as is Kafka's default. Classes is a directory of plug-ins, or empty.
func StartStockKafka(t testing.TB, properties, classes string) *Kafka {
	return startKafka(t, kafkaExtras{neverSyncs: true, properties: properties, java: []string{"-cp", Fetched("kafka", "*") + ":" + classes}})
}

// AddBroker starts another broker with the same settings, for which this one is the controller.
func (k *Kafka) AddBroker(id int) *Kafka {
	extras := k.extras
	extras.id = id
	return startKafka(k.t, extras)
}

// KafkaShell returns a command that runs a line of shell with Kafka's kafka-configs.sh on its path.
func KafkaShell(t testing.TB, line string) *exec.Cmd {
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\nexec java -XX:TieredStopAtLevel=1 -cp '%s' org.apache.kafka.tools.ConfigCommand \"$@\"\n", Fetched("kafka", "*"))
	must(t, os.WriteFile(filepath.Join(dir, "kafka-configs.sh"), []byte(script), 0o700))
	cmd := exec.Command("sh", "-ec", line)
	cmd.Env = append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"))
	return cmd
}

// LoseRecords empties one partition of a topic while the broker is down, and leaves the topic's id as it is.
func (k *Kafka) LoseRecords(topic string, partition int) {
	files, err := filepath.Glob(filepath.Join(k.dir, "data", fmt.Sprint(topic, "-", partition), "0*"))
	must(k.t, err)
	for _, file := range files {
		must(k.t, os.Remove(file))
	}
}

func (k *Kafka) segment(topic string, partition int) string {
	return filepath.Join(k.dir, "data", fmt.Sprint(topic, "-", partition), "00000000000000000000.log")
}

// Size returns the bytes that a small partition has.
func (k *Kafka) Size(topic string, partition int) int64 {
	info, err := os.Stat(k.segment(topic, partition))
	must(k.t, err)
	return info.Size()
}

// SetBack cuts a partition to an earlier Size, while the broker is down.
func (k *Kafka) SetBack(topic string, partition int, size int64) {
	must(k.t, os.Truncate(k.segment(topic, partition), size))
}

// LoseMarker cuts the marker of a transaction off the end of a partition, while the broker is down.
func (k *Kafka) LoseMarker(topic string, partition int) {
	const markerBytes = 78
	k.SetBack(topic, partition, k.Size(topic, partition)-markerBytes)
}

// LoseDecision cuts the end of its last transaction off the coordinator's log, while the broker is down. It must have had only one producer.
func (k *Kafka) LoseDecision() {
	const topic, headerBytes, decisionBatches = "__transaction_state", 12, 2 // One prepares the end, and one completes it.
	for partition := range 2 {
		log, err := os.ReadFile(k.segment(topic, partition))
		must(k.t, err)
		var starts []int64
		for at := 0; at < len(log); at += headerBytes + int(binary.BigEndian.Uint32(log[at+headerBytes-4:])) {
			starts = append(starts, int64(at))
		}
		if len(starts) > 0 {
			k.SetBack(topic, partition, starts[len(starts)-decisionBatches])
		}
	}
}

// SaveMetadata copies the controller's log while the broker is down, and returns a function that puts it back while it is down again.
// The next start then gives out the leader epochs that the last one did.
func (k *Kafka) SaveMetadata() (restore func()) {
	log, saved := filepath.Dir(k.segment("__cluster_metadata", 0)), k.t.TempDir()
	must(k.t, os.CopyFS(saved, os.DirFS(log)))
	return func() {
		must(k.t, os.RemoveAll(log))
		must(k.t, os.CopyFS(log, os.DirFS(saved)))
	}
}

// A SecuredKafka has two listeners with TLS beside its open one.
type SecuredKafka struct {
	*Kafka
	// MutualTLSAddr demands a client certificate of the broker's own authority.
	MutualTLSAddr string
	// SASLAddr demands the user "rangefeed" with the password "secret", or an
	// OAuth token from the issuer "tests" for the audience "kafka".
	SASLAddr string
}

// StartSecuredKafka takes a directory as `rangefeed cert` writes them, and the JWKS that signs tokens.
func StartSecuredKafka(t testing.TB, certs, jwks string) SecuredKafka {
	var k SecuredKafka
	k.MutualTLSAddr, _ = address(t)
	k.SASLAddr, _ = address(t)
	key, err := os.ReadFile(filepath.Join(certs, "tls.key"))
	must(t, err)
	cert, err := os.ReadFile(filepath.Join(certs, "tls.crt"))
	must(t, err)
	keyStore, jwksFile := filepath.Join(t.TempDir(), "broker.pem"), filepath.Join(t.TempDir(), "jwks.json")
	must(t, os.WriteFile(keyStore, append(key, cert...), 0o600))
	must(t, os.WriteFile(jwksFile, []byte(jwks), 0o600))
	k.Kafka = startKafka(t, kafkaExtras{
		listeners: ",SSL://" + k.MutualTLSAddr + ",SASL_SSL://" + k.SASLAddr,
		properties: fmt.Sprintf(securedKafkaProperties, keyStore, filepath.Join(certs, "ca.crt"), "file://"+jwksFile) +
			"listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL\n",
		java:   []string{"-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=file://" + jwksFile},
		format: []string{"--add-scram", "SCRAM-SHA-256=[name=rangefeed,password=secret]", "--add-scram", "SCRAM-SHA-512=[name=rangefeed,password=secret]"},
	})
	return k
}

type kafkaExtras struct {
	listeners, properties string
	java, format          []string // Arguments of the JVM, and of the tool that formats the disk.
	neverSyncs            bool
	// A broker that joins another has an id, and the address of that one's controller.
	id         int
	controller string
}

func startKafka(t testing.TB, extras kafkaExtras) *Kafka {
	addr, _ := address(t)
	if extras.id == 0 {
		extras.controller, _ = address(t)
	}
	k := &Kafka{server: newServer(t), Addr: addr, extras: extras}
	properties := filepath.Join(k.dir, "server.properties")
	text := fmt.Sprintf(kafkaProperties, k.Addr, extras.controller, filepath.Join(k.dir, "data"), extras.listeners) + extras.properties
	if !extras.neverSyncs {
		text += "log.flush.interval.messages=1\n"
	}
	if extras.id != 0 { // The last of two lines counts.
		text += fmt.Sprintf("process.roles=broker\nnode.id=%d\nlisteners=PLAINTEXT://%s\n", extras.id, addr)
	}
	must(t, os.WriteFile(properties, []byte(text), 0o600))
	run(t, Java("kafka", slices.Concat(extras.java, []string{"kafka.tools.StorageTool", "format", "--cluster-id", "cmFuZ2VmZWVkLXRlc3RzMQ", "--config", properties}, extras.format)...))
	k.command = func() *exec.Cmd { return Java("kafka", append(extras.java, "kafka.Kafka", properties)...) }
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
