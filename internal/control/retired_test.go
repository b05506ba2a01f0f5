package control_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAControlNodeDeletesItsRetiredDataOnlyOnceTheWholeClusterHasGoneOn(t *testing.T) {
	for name, trouble := range map[string]func(*fixture) (end func()){
		"a control node is down": func(f *fixture) func() {
			check(f.t, f.Nodes[1].Stop())
			return f.Nodes[1].Start
		},
		"the node has yet to learn its cluster": func(f *fixture) func() {
			n := f.Nodes[0]
			check(f.t, errors.Join(n.Stop(), f.Nodes[1].Stop(), os.RemoveAll(filepath.Join(n.Dir, "etcd")), os.Remove(filepath.Join(n.Dir, "member.json"))))
			n.Start()
			return f.Nodes[1].Start
		},
		"a store is down": func(f *fixture) func() {
			f.stores[2].Kill()
			return func() { f.world.Add(1, 1) }
		},
		"a range is not resolved": func(f *fixture) func() {
			f.world.SetLaggard(&pb.Laggard{RangeId: 1, Resolved: 1})
			return func() { f.world.SetLaggard(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := control.Config{KeepRetired: time.Second}
			cfg.Placement.RepairAfter = 3 * time.Second
			f := start(t, 3, 3, cfg)
			n := f.Nodes[0]
			cluster := n.Status().ClusterID
			retire := func(cluster uint64) string {
				check(t, os.Mkdir(filepath.Join(n.Dir, "old"), 0o700))
				return filepath.Dir(must(disk.Retire(n.Dir, "old", cluster))(t))
			}
			kept := func() []string { return must(filepath.Glob(filepath.Join(n.Dir, "retired", "*")))(t) }
			others := []string{retire(0), retire(cluster + 1)}
			end := trouble(f)
			time.Sleep(2 * time.Second)
			own := retire(cluster)
			if time.Sleep(5 * time.Second); !slices.Contains(kept(), own) {
				t.Error("the data was deleted meanwhile")
			}
			end()
			controltest.Eventually(t, func() error {
				if kept := kept(); !slices.Equal(kept, others) {
					return fmt.Errorf("the node keeps %v, and should keep %v", kept, others)
				}
				return nil
			})
		})
	}
}

func TestAControlNodeRetiresAsItsClustersOnlyWhatIsNotAnothers(t *testing.T) {
	t.Parallel()
	c, other := controltest.Start(t, controltest.Options{Nodes: 3}), controltest.Start(t, controltest.Options{}).Nodes[0]
	n := c.Nodes[0]
	cluster, etcd := n.Status().ClusterID, filepath.Join(n.Dir, "etcd")
	rejoin := func(change func() error) {
		check(t, n.Stop())
		check(t, change())
		n.Start()
		n.Status()
	}
	rejoin(func() error { return os.WriteFile(filepath.Join(etcd, "member", "snap", "db"), []byte("torn"), 0o600) })
	rejoin(func() error {
		return errors.Join(other.Stop(), os.RemoveAll(etcd), os.CopyFS(etcd, os.DirFS(filepath.Join(other.Dir, "etcd"))))
	})
	if own, unknown := must(disk.Retired(n.Dir, cluster))(t), must(disk.Retired(n.Dir, 0))(t); len(own) != 1 || len(unknown) != 1 {
		t.Errorf("the node will delete %v, and keep %v", own, unknown)
	}
}
