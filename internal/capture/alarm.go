package capture

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
)

const alarmFile = "broken-promises"

// An alarm outlives the process that found a broken promise. That process may exit before
// anybody could read its metrics, and its successor would look healthy.
type alarm struct {
	path   string
	raised *atomic.Bool // The file has been seen or written by this process.
}

func newAlarm(dir string, metrics prometheus.Registerer) alarm {
	a := alarm{filepath.Join(dir, alarmFile), new(atomic.Bool)}
	a.raised.Store(a.exists())
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangefeed_capture_broken_promise", Help: "1 if this node has found a broken promise, until the file " + alarmFile + " is removed from its directory.",
	}, func() float64 {
		if a.rings() {
			return 1
		}
		return 0
	}))
	return a
}

// rings never has a healthy node wait for its disk.
func (a alarm) rings() bool { return a.raised.Load() && a.exists() }

func (a alarm) exists() bool {
	_, err := os.Stat(a.path)
	return err == nil
}

// record returns cause, and first adds it to the file if it is a broken promise.
func (a alarm) record(cause error) error {
	if _, broken := errors.AsType[*subscriber.BrokenPromiseError](cause); !broken {
		return cause
	}
	return errors.Join(cause, a.raise(cause))
}

func (a alarm) raise(cause error) error {
	f, err := os.OpenFile(a.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	a.raised.Store(true)
	_, err = fmt.Fprintln(f, time.Now().UTC().Format(time.RFC3339), cause)
	return errors.Join(err, f.Sync(), f.Close())
}
