package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// An errgroup cancels its context with the error of whichever task fails first, and that may well be some connection's EOF.
func TestAFeedThatIsCancelledByAnEOFDoesNotSeemComplete(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Captures: 1})
	feed, err := client.New(client.Config{Addresses: c.CaptureAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	for _, whose := range []string{"the feed's", "the loop's"} {
		cancelled, cancel := context.WithCancelCause(t.Context())
		feeds, loops := cancelled, t.Context()
		if whose == "the loop's" {
			feeds, loops = loops, feeds
		}
		r, err := feed.Read(feeds, client.Options{Until: new(client.LastBefore(time.Now().Add(time.Hour)))})
		if err != nil {
			t.Fatal(err)
		}
		cancel(fmt.Errorf("write to the database: %w", io.EOF))
		for _, err = range r.Changes(loops) {
			break
		}
		if !errors.Is(err, context.Canceled) || errors.Is(err, io.EOF) {
			t.Errorf("%s context was cancelled an hour before Until, and the loop ended with %v", whose, err)
		}
		r.Close()
	}
}
