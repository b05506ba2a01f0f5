package sink

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A vacancyFeed says that a copy is alive for each "a" among its answers.
type vacancyFeed struct {
	Feed
	answers string
}

func (f *vacancyFeed) ReportSink(context.Context, client.SinkReport) (err error) {
	if f.answers[0] == 'a' {
		err = &client.RefusedError{Code: client.SinkAlive}
	}
	f.answers = f.answers[1:]
	return err
}

func TestAStandbyWaitsOutALateReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &vacancyFeed{answers: "aa....a..a....."}
		if wasAlive, err := awaitVacancy(t.Context(), feed, testConfig(), standbyLooks); err != nil || !wasAlive || feed.answers != "" {
			t.Errorf("the wait ended with %v, before the answers %q", err, feed.answers)
		}
	})
}

func TestARateLastsUntilACommitIsOverdue(t *testing.T) {
	var began time.Time
	var r rate
	r.add(600, began.Add(time.Minute))
	if between, overdue := r.at(began.Add(2*time.Minute), time.Minute), r.at(began.Add(4*time.Minute), time.Minute); between != 10 || overdue != 0 {
		t.Errorf("the rates are %d and %d, want 10 and 0", between, overdue)
	}
}
