package fault

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// logRoomBytes lets a node with a full disk say why it stops.
	logRoomBytes = 16 << 10
	// exitGrace is how long a node may take to stop after a write has failed.
	exitGrace = 3 * time.Second
	// A disk set back by under a second may go unnoticed, which is outside the
	// fault model.
	minDiskAge, maxDiskAge = 2 * time.Second, 6 * time.Second
	// repairPatience is how long a turn waits for the last loss to be made good.
	repairPatience = 5 * time.Second
	// pauseLag is how long a process's threads may run on after SIGSTOP.
	pauseLag = 100 * time.Millisecond
)

// fullDisk makes writes fail for a while. A node may stop, or ride it out.
func (t *turn) fullDisk() error {
	nodes := t.unspared(t.pick())
	return t.own(nodes, func() error {
		v := nodes[0]
		log, err := os.Stat(v.Log)
		if pid := v.PID(); err == nil && pid != 0 {
			t.did("%s", v.Name)
			err = limitFiles(pid, uint64(log.Size())+logRoomBytes)
			t.last()
			v.mayExitUntil = time.Now().Add(exitGrace)
		}
		if pid := v.PID(); pid != 0 {
			_ = limitFiles(pid, math.MaxUint64) // It may be exiting.
		}
		return err
	})
}

// stuckDisk makes a node's disk hang, half of the time until the node has noticed.
func (t *turn) stuckDisk() error {
	v := t.pick()
	t.did("%s", v.Name)
	t.extra = time.Duration(t.IntN(2)) * node.DefaultStuckAfter
	defer v.gate.Shut("")()
	t.last()
	return nil
}

func (t *turn) wipedDisk() error {
	v := t.pick()
	return t.loseDisk(v, func() error { return os.RemoveAll(v.Dir) })
}

// oldDisk puts back a copy that is some seconds old.
func (t *turn) oldDisk() error {
	v := t.pick()
	backup, err := os.MkdirTemp(t.Dir, v.Name+"-old-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(backup)
	copied := false
	err = t.own(t.unspared(v), func() error {
		v.Pause()
		defer v.Resume()
		time.Sleep(pauseLag)
		// A node that has only just been wiped may have no directory to copy.
		copied = cluster.Snapshot(v.Dir, backup) == nil
		return nil
	})
	if err != nil || !copied || !sleep.For(t.ctx, t.between(minDiskAge, maxDiskAge)) {
		return err
	}
	return t.loseDisk(v, func() error {
		return errors.Join(os.RemoveAll(v.Dir), os.Rename(backup, v.Dir))
	})
}

// loseDisk kills a node, replaces its disk and starts it, unless that could
// leave a range or control without a quorum of good disks.
func (t *turn) loseDisk(v *victim, replace func() error) error {
	if loss := t.diskLoss[v.Role]; loss != nil {
		if !loss.TryLock() {
			return nil
		}
		defer loss.Unlock()
		for began := time.Now(); !t.whole(t.ctx, v.Role); {
			if !sleep.For(t.ctx, watchEvery) || time.Since(began) > repairPatience {
				return nil
			}
		}
	}
	err := t.own(t.unspared(v), func() error {
		t.did("%s", v.Name)
		v.Kill()
		defer t.last()
		return replace()
	})
	// Until the node serves again, control may not know what it has lost.
	for t.detail != "" && !v.serves(t.ctx) && sleep.For(t.ctx, watchEvery) {
		continue
	}
	return err
}

// whole reports whether every node of the role serves and, for stores, whether
// control finds all ranges whole and no replica on a former store.
func (t *turn) whole(ctx context.Context, role cluster.Role) bool {
	if slices.ContainsFunc(t.ofRole(role), func(v *victim) bool { return !v.serves(ctx) }) {
		return false
	}
	if role == cluster.Control {
		return len(t.Controls) > 1 // A lone node's disk is its whole quorum.
	}
	s := t.status(ctx)
	newest := map[string]uint64{}
	for _, store := range s.Stores {
		newest[store.Address] = max(newest[store.Address], store.ID)
	}
	for _, store := range s.Stores {
		if store.Replicas > 0 && (!store.Up || store.ID != newest[store.Address]) {
			return false
		}
	}
	return s.Ready
}

// corruptDisk tears and scribbles on the files of a capture node, whose disk is
// only a cache.
func (t *turn) corruptDisk() error {
	if len(t.Captures) == 0 {
		return nil
	}
	nodes := t.unspared(t.pickOf(cluster.Capture))
	return t.own(nodes, func() error {
		v := nodes[0]
		t.did("%s", v.Name)
		v.Kill()
		return filepath.WalkDir(v.Dir, func(path string, e fs.DirEntry, err error) error {
			if err != nil || !e.Type().IsRegular() || t.IntN(2) == 0 {
				return nil //nolint:nilerr // A node that has only just been wiped has no files yet.
			}
			data, err := os.ReadFile(path)
			if err != nil || len(data) == 0 {
				return err
			}
			if at := t.IntN(len(data)); t.IntN(2) == 0 {
				data = data[:at]
			} else {
				data[at] ^= 1 << t.IntN(8)
			}
			return os.WriteFile(path, data, 0o600)
		})
	})
}
