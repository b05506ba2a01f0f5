package web

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func TestTheVerdictNamesTheWorstSink(t *testing.T) {
	sinks := []adminapi.Sink{{Name: "a", State: "running", OverdueSeconds: 1}, {Name: "b", State: "finished"}, {Name: "c", State: "stopped"}, {Name: "d", State: "running", OverdueSeconds: 900}}
	for i, want := range []verdict{{}, {}, {Tone: "slow", Headline: "Sink c is stopped"}, {Tone: "bad", Headline: "Sink d is"}} {
		r := Reading{Status: &adminapi.Status{Sinks: sinks[:i+1]}}
		if got := r.judgeSinks(); got.Tone != want.Tone || !strings.HasPrefix(got.Headline, want.Headline) {
			t.Errorf("with %d sinks the verdict is %+v, want %+v", i+1, got, want)
		}
	}
}
