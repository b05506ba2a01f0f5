package sink

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// refusesResend runs a sink that records no loss, as an earlier release did. It then orders a resend in a cluster that tells of one up to recovered.
func refusesResend(t *testing.T, m recordingMemory, recovered client.Timestamp) (refused bool) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := &scriptedFeed{}, testConfig()
		m.memory = &memory{fails: never}
		if err := run(t.Context(), f, f.read, m, cfg); err != nil {
			t.Fatal(err)
		}
		lossy := lossyFeed{f, client.Loss{Until: recovered}}
		cfg.Resend = []string{"test"}
		err := run(t.Context(), lossy, f.read, m, cfg)
		if refused = err != nil && strings.Contains(err.Error(), "has accepted a loss of ranges"); refused {
			cfg.Resend = nil
			err = run(t.Context(), lossy, f.read, m, cfg)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	return refused
}

func TestALogIsNotSentATableAgainAfterALossThatAnEarlierReleaseAccepted(t *testing.T) {
	if !refusesResend(t, recordingMemory{appends: true}, first+1) {
		t.Error("the resend is not refused")
	}
	if refusesResend(t, recordingMemory{appends: true}, first) {
		t.Error("the resend is refused, though the sink began after the loss")
	}
}

func TestALogIsNotSentATableAgainAfterALossThatNobodyRemembers(t *testing.T) {
	if knownbug.Expected(t, "A sink cannot learn of a loss of ranges that it accepted under `d2c6d7c4` if the cluster has forgotten it too", "the resend is not refused") {
		return
	}
	if !refusesResend(t, recordingMemory{appends: true}, 0) {
		t.Error("the resend is not refused")
	}
}
