package web

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxSinks are listed, those in trouble first.
	maxSinks = 50
	// A commit takes time, and more of it after a longer interval. So a sink is
	// late only once it is overdue by the greater of these.
	sinkGrace         = 10 * time.Second
	sinkGraceFraction = 0.1
)

type sink struct {
	Name        string `json:"name"`
	Kind        string `json:"kind"`
	Host        string `json:"host"`
	State       string `json:"state"`
	Activity    string `json:"activity"`
	Tone        string `json:"tone"`   // Of the state.
	LagMs       *int64 `json:"lag_ms"` // Nil until it has acknowledged something.
	LagTone     string `json:"lag_tone"`
	IntervalMs  int64  `json:"interval_ms"`
	Error       string `json:"error"`
	ErrorAgeMs  *int64 `json:"error_age_ms"`
	DeadLetters uint64 `json:"dead_letters"`

	ChangesPerSecond uint64 `json:"changes_per_second"`
}

// overdueTone judges the lag of a consumer that acknowledges at intervals.
func overdueTone(overdueSeconds, intervalSeconds float64) string {
	switch grace := max(sinkGrace.Seconds(), intervalSeconds*sinkGraceFraction); {
	case overdueSeconds <= grace:
		return "good"
	case overdueSeconds <= 2*grace:
		return "slow"
	}
	return "bad"
}

func stateTone(s adminapi.Sink) string {
	switch {
	case s.State == pb.SinkRunning:
		return "good"
	case s.State == pb.SinkRetrying:
		return "slow"
	case s.InTrouble():
		return "bad"
	}
	return "other"
}

func (r Reading) sinks() []sink {
	list := []sink{}
	for _, s := range r.Sinks {
		line := sink{
			Name: s.Name, Kind: s.Kind, Host: s.Host, State: s.State, Activity: s.Activity, Tone: stateTone(s), Error: s.Error, DeadLetters: s.DeadLetters,
			LagTone: overdueTone(s.OverdueSeconds, s.IntervalSeconds), IntervalMs: int64(s.IntervalSeconds * 1000),
		}
		if s.State == pb.SinkRunning || s.State == pb.SinkLoading { // Any other's rate is old.
			line.ChangesPerSecond = s.ChangesPerSecond
		}
		if s.Checkpoint != 0 {
			line.LagMs = millis(r.lag(s.Checkpoint, 0))
		}
		if s.Error != "" {
			line.ErrorAgeMs = millis(r.lag(s.ErrorAt, 0))
		}
		list = append(list, line)
	}
	badness := map[string]int{"slow": 1, "bad": 2}
	slices.SortStableFunc(list, func(a, b sink) int {
		return cmp.Or(cmp.Compare(badness[b.Tone], badness[a.Tone]), cmp.Compare(badness[b.LagTone], badness[a.LagTone]))
	})
	return list[:min(len(list), maxSinks)]
}
