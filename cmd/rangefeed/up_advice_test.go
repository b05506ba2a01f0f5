package main

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestTheWriteThatUpSuggestsGoesToItsOwnCluster(t *testing.T) {
	t.Setenv("RANGEFEED_CONTROL", "production:7400")
	var advice strings.Builder
	describeCluster(&advice, &cluster.Cluster{Controls: []*cluster.Node{{Listen: defaultControl}}})
	if !strings.Contains(advice.String(), "booked --control "+defaultControl) {
		t.Errorf("up says:\n%s", &advice)
	}
}
