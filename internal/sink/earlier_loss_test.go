package sink

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/rangefeed/rangefeed/client"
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

// A forgetfulFeed may have forgotten a loss up to some time. Nil stands for a node that does not say.
type forgetfulFeed struct {
	*scriptedFeed
	unknown *client.Timestamp
}

func (f forgetfulFeed) RecoveriesUnknown(context.Context) (*client.Timestamp, error) {
	return f.unknown, nil
}

func TestALogIsNotSentATableAgainAfterALossThatNobodyRemembers(t *testing.T) {
	for name, c := range map[string]struct {
		unknown          []*client.Timestamp // What the cluster says at each start after the first.
		earlier, refused bool
	}{
		"forgotten amid its changes":      {[]*client.Timestamp{new(first + 1)}, true, true},
		"forgotten after its checkpoint":  {[]*client.Timestamp{new(last + 9)}, true, true},
		"first told by a later node":      {[]*client.Timestamp{nil, new(last)}, true, true},
		"forgotten before it began":       {[]*client.Timestamp{new(first)}, true, false},
		"forgotten after its upgrade":     {[]*client.Timestamp{new(first), new(last)}, true, false},
		"begun by a release that records": {[]*client.Timestamp{new(last)}, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, cfg, m := &scriptedFeed{}, testConfig(), recordingMemory{memory: &memory{fails: never}, appends: true}
			err := run(t.Context(), f, f.read, m, cfg)
			if c.earlier {
				m.progress.KnowsLosses = false
			}
			for _, unknown := range c.unknown {
				err = errors.Join(err, run(t.Context(), forgetfulFeed{f, unknown}, f.read, m, cfg))
			}
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			cfg.Resend = []string{"test"}
			if err = run(t.Context(), f, f.read, m, cfg); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "or an earlier release may have") {
				t.Errorf("%s: the resend ends with %v", name, err)
			}
			if cfg.Resend = nil; run(t.Context(), f, f.read, m, cfg) != nil {
				t.Errorf("%s: the sink does not go on without the resend", name)
			}
		})
	}
}
