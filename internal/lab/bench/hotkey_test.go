package bench

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
)

func TestCommitsOnTheHotKeyCountForTheWindowThatAcknowledgedThem(t *testing.T) {
	st := &stage{
		Session: &Session{}, hotCommits: map[int]int{0: 3, 1: 5, 2: 1, 4: 9},
		windows: []result.Window{{Name: oneWriter, From: 0, To: 2}, {Name: manyWriters, From: 2, To: 4}},
	}
	want := []result.Fact{{Name: oneWriter + factHotCommits, Value: 4}, {Name: manyWriters + factHotCommits, Value: 0.5}}
	if err := st.noteHotCommits(t.Context()); err != nil || !slices.Equal(st.part.Facts, want) {
		t.Errorf("got %v, %v", st.part.Facts, err)
	}
}
