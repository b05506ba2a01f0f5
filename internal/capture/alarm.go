package capture

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
)

const alarmFile = "broken-promises"

// An alarm outlives the process that found a broken promise. That process exits before
// anybody could read its metrics, and its successor would look healthy.
type alarm struct{ path string }

func newAlarm(dir string, metrics prometheus.Registerer) alarm {
	a := alarm{filepath.Join(dir, alarmFile)}
	raised := a.exists()
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangefeed_capture_broken_promise", Help: "1 if this node once ended for a broken promise, until the file " + alarmFile + " is removed from its directory.",
	}, func() float64 {
		// A healthy node's metrics never wait for its disk.
		if raised && a.exists() {
			return 1
		}
		return 0
	}))
	return a
}

func (a alarm) exists() bool {
	_, err := os.Stat(a.path)
	return err == nil
}

// record returns cause, and first adds it to the file if it is a broken promise.
func (a alarm) record(cause error) error {
	if _, broken := errors.AsType[*subscriber.BrokenPromiseError](cause); !broken {
		return cause
	}
	f, err := os.OpenFile(a.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return errors.Join(cause, err)
	}
	_, err = fmt.Fprintln(f, time.Now().UTC().Format(time.RFC3339), cause)
	return errors.Join(cause, err, f.Sync(), f.Close())
}
