//go:build integration

package writers

import (
	"strconv"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestTheTriesOfAnUpdateDoNotGrowWithTheBurstThatItIsIn(t *testing.T) {
	const triesEach = 8
	underBothProtocols(t, cluster.Config{Captures: 1}, func(t *testing.T, l lab, _ kv.Protocol) {
		for language, do := range l.writers(120) {
			burst := map[string]int{"python": 150, "java": 600}[language]
			told, err := do("burst", strconv.Itoa(burst), language)
			t.Logf("%s: %.100s tries", language, told)
			if tries, notCount := strconv.Atoi(told); notCount != nil || tries > burst*triesEach {
				t.Errorf("%s's %d updates have not all committed within %d tries each: %v", language, burst, triesEach, err)
			}
			values, err := l.db.BatchGet(t.Context(), []byte(language))
			if must(t, err); string(values[language]) != strconv.Itoa(burst) {
				t.Errorf("%s has counted to %q, want %d", language, values[language], burst)
			}
		}
	})
}

func TestFewOfJavasTransactionsBeginAtOnce(t *testing.T) {
	t.Parallel()
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	do := l.drive(outside.Java("tikv", "Calls", "sessionless", strings.Join(l.ControlAddrs(), ",")), 600)
	do.commits(t, "write", "a=1", "")
	for _, n := range l.Controls {
		n.Pause()
		defer n.Resume()
	}
	told, err := do("starting", "100", "")
	if asking, _ := strconv.Atoi(told); asking == 0 || asking > 16 {
		t.Errorf("%q transactions are asking control for a timestamp, want up to 16: %v", told, err)
	}
}
