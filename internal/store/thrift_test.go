package store

import (
	"testing"
	"time"
)

func TestOnlyACalmStoreOfALargeClusterIsThrifty(t *testing.T) {
	var j thriftJudge
	var u usage
	for _, step := range []struct {
		name              string
		intervals, stores int
		cores             float64
		blocksRead        int64
		want              bool
	}{
		{"a small cluster", 100, minThriftyStores - 1, 0, 0, false},
		{"a short calm", 3, 400, 0.1, 0, false},
		{"a second of calm", 1, 400, 0.1, 0, true},
		{"a little more load", 100, 400, 0.35, 0, true},
		{"one busy interval", 1, 400, 0.5, 0, false},
		{"a little less load", 100, 400, 0.35, 0, false},
		{"calm again", 4, 400, 0.1, 0, true},
		{"one read of the disk", 1, 400, 0.1, 8, false},
	} {
		var got bool
		for range step.intervals {
			u = usage{at: u.at.Add(thriftInterval), cpu: u.cpu + time.Duration(step.cores*float64(thriftInterval)), blocksRead: u.blocksRead + step.blocksRead}
			got = j.judge(u, step.stores)
		}
		if got != step.want {
			t.Fatalf("after %s, thrifty is %v", step.name, got)
		}
	}
}
