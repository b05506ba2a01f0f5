package result

import (
	"errors"
	"testing"
)

func TestADifferenceOfTheJoinFailsARunWhoseConsumersAreClean(t *testing.T) {
	commits, feed := history()
	for _, differences := range []float64{0, 1} {
		p := writerPart(commits)
		p.Consumers = []*Consumer{consume("c", feed, true, exact)}
		p.Usage = []Usage{{Covers: 1, Role: "capture", Counters: map[string]float64{differencesMetric: differences}}}
		if _, err := Merge([]*Part{p}, nil); errors.As(err, new(*BrokenError)) != (differences > 0) || differences == 0 && err != nil {
			t.Errorf("with %v differences: %v", differences, err)
		}
	}
}
