//go:build integration

package writers

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestTheTriesOfAnUpdateDoNotGrowWithTheBurstThatItIsIn(t *testing.T) {
	const triesEach = 6
	underBothProtocols(t, cluster.Config{Captures: 1}, func(t *testing.T, l lab, _ kv.Protocol) {
		writers := l.writers(120)
		for _, c := range []struct {
			language, verb string
			burst          int
		}{{"python", "burst", 200}, {"java", "burst", 600}, {"python", "loops", 100}, {"java", "loops", 200}} {
			counter := c.language + "/" + c.verb
			told, err := writers[c.language](c.verb, strconv.Itoa(c.burst), counter)
			t.Logf("%s: %.100s tries", counter, told)
			if tries, notCount := strconv.Atoi(told); notCount != nil || tries > c.burst*triesEach {
				t.Errorf("%s: %d updates have not all committed within %d tries each: %v", counter, c.burst, triesEach, err)
			}
			values, err := l.db.BatchGet(t.Context(), []byte(counter))
			if must(t, err); string(values[counter]) != strconv.Itoa(c.burst) {
				t.Errorf("%s is %q, want %d", counter, values[counter], c.burst)
			}
		}
	})
}

func TestLosersThatNoLongerWantTheKeyDoNotGiveUpInLine(t *testing.T) {
	t.Parallel()
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	for language, do := range l.writers(60) {
		began := time.Now()
		if do.commits(t, "bids", "300", language); time.Since(began) > time.Minute {
			t.Errorf("%s's losers have waited until their time was over", language)
		}
	}
}

func TestJavasTransactionsShareOneRequestForTimestamps(t *testing.T) {
	t.Parallel()
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	do := l.drive(outside.Java("tikv", "Calls", "sessionless", strings.Join(l.ControlAddrs(), ",")), 600)
	do.commits(t, "write", "a=1", "")
	for _, n := range l.Controls {
		n.Pause()
		defer n.Resume()
	}
	if asking, err := do("starting", "100", "1"); asking != "1" {
		t.Errorf("%q threads are asking control for a timestamp, want 1: %v", asking, err)
	}
}
