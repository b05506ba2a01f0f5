package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func awaitSuccess(t *testing.T, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := attempt(); err != nil; err = attempt() {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func (s *gaugedStore) awaitLog(text string) {
	s.t.Helper()
	awaitSuccess(s.t, func() error {
		if log, err := os.ReadFile(s.log.Name()); err != nil || !bytes.Contains(log, []byte(text)) {
			return errors.Join(err, fmt.Errorf("the log lacks %q:\n%s", text, log))
		}
		return nil
	})
}

func TestOnlyDataThatHasOutlivedTheLastLossIsDeleted(t *testing.T) {
	t.Parallel()
	const ample = 50 << 30
	control := controltest.Start(t, controltest.Options{})
	add := func() *gaugedStore { return addGaugedStore(t, control, ample) }
	survivor, full, damaged, admin := add(), add(), add(), control.Admin()
	_, err := admin.WaitReady(t.Context(), 3, 0)
	must(t, err)
	full.stop()
	damaged.stop()
	add()
	add()
	awaitSuccess(t, func() error {
		done, err := admin.RecoverRanges(t.Context(), client.RecoverOptions{Lost: []uint64{2, 3}, Confirm: true})
		if err == nil && len(done.Losses) == 0 {
			t.Fatal("the recovery has succeeded, and declared no loss")
		}
		return err
	})
	cluster := survivor.link.ClusterID()
	awaitSuccess(t, func() (err error) {
		now, err := admin.Status(t.Context())
		if err != nil || now.Leaderless+now.UnderReplicated > 0 {
			return errors.Join(err, fmt.Errorf("some range is not whole: %+v", now))
		}
		return nil
	})

	// A store with damaged files retires them without learning its id.
	_, err = disk.Retire(damaged.dir, dataDirName, cluster)
	must(t, err)
	damaged.start(ample)
	full.start(0)
	damaged.awaitLog("leaving retired data for an operator to delete")
	full.awaitLog("has been replaced, but keeps its data")
	full.disk.free.Store(ample) // As that message advises.
	full.awaitLog("set this store's data aside")
	for _, s := range []*gaugedStore{damaged, full} {
		data := filepath.Join(s.dir, "retired", "cluster-0-*", dataDirName)
		if kept, _ := filepath.Glob(filepath.Join(data, "MANIFEST-*")); len(kept) == 0 {
			t.Errorf("%s is gone, and may have had the last copy of a commit", data)
		}
	}

	own, survived := fmt.Sprint(labelPrefix, cluster), survivorLabel(survivor.current.Load().Lineage())
	_, err = os.Stat(filepath.Join(survivor.dataDir(), survived))
	must(t, err)
	for i, labels := range [][]string{{own, survived}, {own}, {survived}, {own, "SURVIVED--2"}, {labelPrefix + "1", survived}} {
		data := t.TempDir()
		for _, label := range labels {
			must(t, os.WriteFile(filepath.Join(data, label), nil, 0o600))
		}
		err := survivor.deleteIfSpare(t.Context(), data, &pb.CheckReplicasResponse{FullyReplicated: true})
		if _, gone := os.Stat(data); (gone != nil) != (i == 0) || (err == nil) != (i == 0) {
			t.Errorf("data with the labels %q: %v, and then %v", labels, err, gone)
		}
	}
}
