package webhook

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A resetter is a proxy that ends some connections.
type resetter struct {
	*receiver
	resets func(*http.Request) bool
}

func (r resetter) RoundTrip(req *http.Request) (*http.Response, error) {
	if r.resets(req) {
		return nil, syscall.ECONNRESET
	}
	return r.receiver.RoundTrip(req)
}

// retry connects once a second after an error, as a sink would, for up to a minute.
func (r *receiver) retry(d *Destination, err error) error {
	for try := 0; try < 60 && err != nil && !strings.Contains(err.Error(), "start the sink again"); try++ {
		time.Sleep(time.Second)
		_, err = r.connect(d)
	}
	return err
}

func TestARequestThatIsResetForItsSizeIsHalved(t *testing.T) {
	if knownbug.Expected(t, "A webhook's endpoint that resets the connection at a large request is sent it for ever", "answer it with 413") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		r, w := newReceiver(t)
		d := w.(*writer).Destination
		d.endpoint.client.Transport = resetter{r, func(req *http.Request) bool { return req.ContentLength > 100_000 }}
		r.must(r.retry(d, r.commit(w, 2, 1500, 1000)))
		if got := strings.Count(strings.Join(r.taken, "\n"), `"op":"put"`); got != 1500 {
			t.Fatalf("%d changes arrived", got)
		}
		w, err := r.connect(d)
		r.must(err)
		err = r.retry(d, r.commit(w, 3, 1, 200_000))
		if err == nil || !strings.Contains(err.Error(), `"key":"key0"`) || !strings.Contains(err.Error(), "raise its limit on the size of a body") {
			t.Errorf("a change that can never fit gave %v", err)
		}
		r.taken = nil
		if _, err := r.open(); err != nil || !strings.Contains(strings.Join(r.taken, "\n"), "key0") {
			t.Errorf("without the limit, a start gave %v", err)
		}
	})
}

func TestARequestWhoseAnswerIsLostComesAgainWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := newReceiver(t)
		d := w.(*writer).Destination
		d.endpoint.client.Transport = resetter{r, func(req *http.Request) bool {
			if req.ContentLength <= 100_000 {
				return false
			}
			answer, err := r.RoundTrip(req)
			r.must(err)
			r.must(answer.Body.Close())
			return true
		}}
		err := r.retry(d, r.commit(w, 2, 150, 1000))
		d.endpoint.client.Transport = r
		r.must(r.retry(d, err))
		if distinct := slices.Compact(r.taken); len(distinct) != 1 {
			t.Errorf("the events came in %d different requests", len(distinct))
		} else if got := strings.Count(distinct[0], `"op":"put"`); got != 150 {
			t.Errorf("%d changes arrived", got)
		}
	})
}

func TestNoOutageIsTakenForALimitOnSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := newReceiver(t)
		d := w.(*writer).Destination
		d.endpoint.client.Transport = resetter{r, func(*http.Request) bool { return true }}
		err := r.retry(d, r.commit(w, 2, 500, 1000))
		d.endpoint.client.Transport, r.taken = r, nil
		if err := r.retry(d, err); err != nil || len(r.taken) != 1 || strings.Count(r.taken[0], `"op":"put"`) != 500 {
			t.Errorf("the batch came in %d requests, and the last gave %v", len(r.taken), err)
		}
	})
}
