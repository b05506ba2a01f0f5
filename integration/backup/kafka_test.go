//go:build integration

package backup

import (
	"regexp"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestKafkaAfterARestore(t *testing.T) {
	t.Parallel()
	s, dir, kafka := start(t, cluster.Config{}), t.TempDir(), outside.StartKafka(t)
	send := func(from *site, more ...string) *command {
		return from.begin(append([]string{"sink", "kafka", "--brokers", kafka.Addr, "--topic", "changes", "--until", from.now().String()}, more...)...)
	}
	s.begin("backup", "--to", dir).succeeds()
	s.begin("kv", "put", "a", "1").succeeds()
	send(s).succeeds()
	s.logUpToNow("log", dir).succeeds()
	s.Stop()

	r := start(t, cluster.Config{})
	loss := r.begin("restore", "--from", dir, "--json").succeeds().Losses[0]
	r.begin("kv", "put", "a", "2").succeeds()
	send(r).fails(5, loss.ID)
	send(r, "--accept-loss", loss.ID, "--topics-checked", "1").fails(1, "--topics-checked")
	send(r, "--accept-loss", loss.ID, "--topics-checked", r.now().Add(time.Hour).String()).fails(1, "in the future")
	refused := send(r, "--accept-loss", loss.ID)
	refused.fails(1, "--topics-checked")
	named := regexp.MustCompile(`had committed before (\d+)`).FindStringSubmatch(refused.stderr())[1]
	send(r, "--accept-loss", loss.ID, "--topics-checked", named).succeeds()
	send(r).succeeds()
}
