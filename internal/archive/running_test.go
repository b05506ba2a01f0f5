package archive

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestALogThatHasStoppedBeforeTheLatestBackupFailsTheCheck(t *testing.T) {
	t.Parallel()
	r := usual(t, 7)
	r.backUp(timestamp.TS(14).Add(maxTrail))
	if problems := r.problems(); problems != "" {
		t.Errorf("a log that may only trail has problems: %s", problems)
	}
	later := timestamp.TS(14).Add(2 * maxTrail)
	if r.backUp(later); !strings.Contains(r.problems(), `log "log" has stopped`) {
		t.Errorf("the problems of a dead log are %q", r.problems())
	}
	if _, err := r.Plan(t.Context(), 10, timestamp.Max); err == nil || !strings.Contains(err.Error(), "--at 14") {
		t.Errorf("a restore of the latest state from the first backup got %v", err)
	}
	_, latestErr := r.Plan(t.Context(), 0, timestamp.Max)
	_, advisedErr := r.Plan(t.Context(), 10, 14)
	must(t, latestErr, advisedErr)
	if r.log("again", 0, 1, later, later+1); r.problems() != "" {
		t.Errorf("a new log leaves problems: %s", r.problems())
	}
}

func TestPruningSparesAnOvertakenBackupWhileItRuns(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 7), t.Context()
	abandoned, running := r.begin(9), r.begin(10)
	rows := r.rows(10, "", "")
	must(t, r.NoteRunning(ctx, abandoned, time.Now().Add(-2*maxSilence)), r.NoteRunning(ctx, running, time.Now()))
	r.backUp(14)
	r.keepLatest(1)
	_, err := r.Complete(ctx, running, []*pb.ArchiveRows{rows}, nil)
	if backups, _ := r.Backups(ctx); err != nil || len(backups) != 2 || backups[0].TS != 10 {
		t.Errorf("the backups are %v, and the running one got %v", backups, err)
	}
}

// An interrupted store lets something else happen just before its first write.
type interrupted struct {
	objects.Store
	by func()
}

func (s interrupted) Write(ctx context.Context, path string, data []byte) error {
	s.by()
	return s.Store.Write(ctx, path, data)
}

func TestAStandbyDoesNotBeginFromABackupThatAPruningIsAboutToRemove(t *testing.T) {
	t.Parallel()
	r := newRig(t, 7)
	r.backUp(10)
	standby := openRig(t, r.dir)
	standby.files = interrupted{standby.files, sync.OnceFunc(func() {
		r.backUp(14)
		r.keepLatest(1)
	})}
	reserved, err := standby.ReserveLatest(t.Context(), 8, 99)
	must(t, err)
	r.backUp(20)
	r.keepLatest(1)
	_, _, _, err = r.restore(reserved)
	must(t, err, standby.Withdraw(t.Context(), 8))
	if silent, err := r.silentStandbys(t.Context(), 1, nil); err != nil || len(silent) > 0 {
		t.Errorf("a cluster that has withdrawn must still answer: %v, %v", silent, err)
	}
}

func TestPruningRemovesTheIDsOfAnUndoneDemotionOnly(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 7), t.Context()
	r.backUp(10)
	steps, err := r.BeginDemotion(ctx)
	must(t, err, r.UndoDemotion(ctx, &pb.Demotion{Final: 20, Steps: steps}, steps, nil))
	must(t, r.files.Write(ctx, carriedDir(20)+"A", nil), r.files.Write(ctx, carriedDir(30)+"B", nil))
	if r.keepLatest(1); strings.Contains(fmt.Sprint(r.paths()), "ids/20/A") || !strings.Contains(fmt.Sprint(r.paths()), "ids/30/B") {
		t.Errorf("the location has %v", r.paths())
	}
}
