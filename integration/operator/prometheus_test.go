//go:build integration

package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

const (
	alertsFile    = "../../deploy/prometheus/alerts.yml"
	alertsTests   = "../../deploy/prometheus/alerts_test.yml"
	dashboardFile = "../../deploy/grafana/rangefeed.json"
	runbookFile   = "../../docs/runbook.md"
	tasksFile     = "../../docs/operating.md"
)

func read(path string) string { return string(must(os.ReadFile(path))) }

func promtool(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", cmd, err, out)
	}
}

func TestEveryAlertIsTestedAndInTheRunbook(t *testing.T) {
	promtool(t, exec.Command("promtool", "check", "config", "../../deploy/prometheus/prometheus.yml"))
	promtool(t, exec.Command("promtool", "test", "rules", alertsTests))
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(alertsFile), -1)
	for _, m := range alerts {
		if !strings.Contains(read(runbookFile), "### "+m[1]+"\n") || !strings.Contains(read(alertsTests), `"`+m[1]+`"`) {
			t.Errorf("%s needs an entry in the runbook, and a case in which it fires", m[1])
		}
	}
	if entries := strings.Count(read(runbookFile), "### Rangefeed"); entries != len(alerts) {
		t.Errorf("the runbook has %d entries for %d alerts", entries, len(alerts))
	}
}

// startPrometheus scrapes c as a monitor, and returns a function that fails
// unless a query has a result.
func startPrometheus(t *testing.T, c *cluster.Cluster, monitor *certs.Dir) func(query string) error {
	var targets []string
	for _, n := range c.Nodes() {
		targets = append(targets, n.Listen)
	}
	ca, cert, key := monitor.Files()
	dir := t.TempDir()
	config := fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - {job_name: rangefeed, scheme: https, tls_config: {ca_file: %q, cert_file: %q, key_file: %q}, static_configs: [{targets: [%s]}]}`,
		must(filepath.Abs(alertsFile)), ca, cert, key, strings.Join(targets, ", "))
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), config, 0o600))
	address := clustertest.FreeAddress(t)
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", dir, "--web.listen-address", address)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })

	return func(query string) error {
		resp, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		var reply struct {
			Error string
			Data  struct{ Result []any }
		}
		if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil || len(reply.Data.Result) == 0 {
			return fmt.Errorf("no result for %s (%s) %s", query, resp.Status, reply.Error)
		}
		return nil
	}
}

// aboutTheMachine matches the alerts that this machine's disk may rightly raise.
const aboutTheMachine = `"RangefeedDisk(Slow|Filling)"`

func TestAClusterWithoutZonesRaisesNoAlert(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Captures: 1, TLS: true})
	ask := startPrometheus(t, c, must(certs.Open(must(c.Issue(certs.Identity{Role: certs.Monitor, Name: "prometheus"})))))
	ca, cert, key := must(certs.Open(c.AdminCerts)).Files()
	db := must(kv.Connect(t.Context(), kv.Config{Control: c.ControlAddrs(), CA: ca, Cert: cert, Key: key}))
	defer db.Close()
	answered := func(query string) {
		t.Helper()
		eventually(t, func() error {
			_, err := db.Write(t.Context(), kv.Write{Key: []byte("load/1")})
			return cmp.Or(err, ask(query))
		})
	}
	// The rules have run on all nodes' metrics by then. ALERTS has pending ones too.
	answered(fmt.Sprintf("count(count_over_time(up[1m]) > 3) == %d and sum(up) == %[1]d", len(c.Nodes())))
	answered(`absent(ALERTS{alertname!~` + aboutTheMachine + `})`)
	answered(`count(rangefeed_control_store_stands_out == 0) == 3`)

	// An alert on latency would also be absent if its rule measured nothing.
	for _, alert := range []string{"RangefeedCheckpointLagHigh", "RangefeedCommitsSlow"} {
		measured := regexp.MustCompile(`alert: ` + alert + `\s+expr: (.*) > ([\d.]+)\n`).FindStringSubmatch(read(alertsFile))
		answered(strings.ReplaceAll(measured[1], "[5m]", "[3s]") + " <= " + measured[2])
	}
}

func TestAlertsAndDashboardFitARealCluster(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Controls: 3, Captures: 2, Zones: 3, TLS: true})
	feed := must(client.New(client.Config{Addresses: c.CaptureAddrs(), Certs: c.AdminCerts}))
	defer feed.Close()
	check(t, feed.Ack(t.Context(), "billing", must(feed.Now(t.Context()))))
	hourly := startHourlySinks(t, c)
	monitor := must(certs.Open(must(c.Issue(certs.Identity{Role: certs.Monitor, Name: "prometheus"}))))
	ask := startPrometheus(t, c, monitor)
	answered := func(query string) {
		t.Helper()
		eventually(t, func() error { return ask(query) })
	}

	answered(fmt.Sprintf("sum(up) == %d", len(c.Nodes())))
	for _, metric := range regexp.MustCompile(`\brangefeed_\w+(\{\w+="\w+"\})?`).FindAllString(read(alertsFile)+read(dashboardFile)+read(runbookFile)+read(tasksFile), -1) {
		answered(metric)
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(read(dashboardFile)), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			answered(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	for _, n := range []*cluster.Node{c.Controls[0], c.Stores[0], c.Captures[0]} {
		resp := must(rpc.HTTPClient(monitor).Get(rpc.BaseURL(n.Listen, monitor) + "/metrics"))
		lint := exec.Command("promtool", "check", "metrics")
		lint.Stdin = resp.Body
		promtool(t, lint)
		resp.Body.Close()
	}

	// The alerts left out are about the machine that runs the test. ALERTS has pending ones too. Three control nodes report each sink.
	answered(`count(rangefeed_control_sink_state{state="running"}) == 2 * 3`)
	answered(`count(rangefeed_control_consumer_lag_seconds{consumer=~"warehouse|ledger|ledger.periods"} > 40 * 60) == 3 * 3`)
	answered(`absent(ALERTS{alertname!~` + aboutTheMachine + `})`)
	check(t, feed.Ack(t.Context(), "no-sink", hourly.from))
	answered(`ALERTS{alertname="RangefeedConsumerBehind", consumer="no-sink"}`)
	if ask(`ALERTS{consumer!="no-sink", alertname!~`+aboutTheMachine+`}`) == nil {
		t.Error("a healthy hourly sink raises an alert")
	}
	hourly.fail(t)
	answered(`ALERTS{alertname="RangefeedSinkFailing", sink="warehouse"}`)

	c.Stores[0].Kill()
	c.Stores[1].Kill()
	for _, alert := range []string{"RangefeedNodeDown", "RangefeedRangesUnderReplicated", "RangefeedCheckpointStuck"} {
		answered(fmt.Sprintf("ALERTS{alertname=%q}", alert))
	}
}
