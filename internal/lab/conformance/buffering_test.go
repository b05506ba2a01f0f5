package conformance

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAFeedTellsNginxNotToHoldItBack(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	if header := s.feed("").resp.Header; header.Get("X-Accel-Buffering") != "no" {
		t.Errorf("the headers are %v", header)
	}
}
