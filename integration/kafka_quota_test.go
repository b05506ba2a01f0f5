//go:build integration

package integration

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// The feed brings the snapshot, and then the backlog, within a second. Each takes longer to send than a transaction may last.
func TestKafkaCommitsUnderAProducerQuota(t *testing.T) {
	t.Parallel()
	k, l := startKafka(t, false), startLab(t)
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer c.Close()
	altered, err := kadm.NewClient(c).AlterClientQuotas(t.Context(), []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "client-id", Name: new("rangefeed")}},
		Ops:    []kadm.AlterClientQuotaOp{{Key: "producer_byte_rate", Value: 500_000}},
	}})
	must(t, err)
	must(t, altered[0].Err)
	write := func(size int) {
		for first := 0; first < 5000; first += 100 {
			must(t, l.commit(t.Context(), numbered("metered/", first, 100, size)))
		}
	}
	write(2400)
	from := l.now(t)
	write(2401)
	until := l.now(t)
	s := l.startSink(t, k, "metered", "--snapshot", "--from", from.String(), "--until", until.String(),
		"--interval", "1s", "--compression", "none", "--transaction-timeout", "10s")
	s.expectExit(t, 0, "")
	sameRows(t, k.read(t, "metered").rows, l.scan(t, "metered/", until))
	t.Logf("%d commits timed out", strings.Count(s.output(), "making commits smaller"))
}
