package capture

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
)

func TestABrokenPromiseShowsInTheMetricsAfterARestartUntilItsFileIsRemoved(t *testing.T) {
	dir := t.TempDir()
	var metrics *prometheus.Registry
	restart := func() alarm {
		metrics = prometheus.NewRegistry()
		return newAlarm(dir, metrics)
	}
	expect := func(when string, want float64) {
		t.Helper()
		families, err := metrics.Gather()
		if err != nil || families[0].Metric[0].Gauge.GetValue() != want {
			t.Fatalf("%s, the metrics are %v, %v", when, families, err)
		}
	}
	_ = restart().record(errors.New("the disk is full"))
	next := restart()
	expect("after another failure", 0)

	cause := fmt.Errorf("follow: %w", &subscriber.BrokenPromiseError{Key: []byte("invoice/17"), TS: 42})
	if err := next.record(cause); !errors.Is(err, cause) {
		t.Fatalf("the node ends with %v", err)
	}
	restart()
	expect("after a broken promise", 1)
	path := filepath.Join(dir, alarmFile)
	if text, err := os.ReadFile(path); !strings.Contains(string(text), "invoice/17") {
		t.Errorf("the file says %q, %v", text, err)
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	expect("without the file", 0)
}
