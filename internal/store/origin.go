package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A store's data says for itself which cluster and which history it comes from. The link's own
// file cannot speak for it, since either can be lost, or be put back, without the other.

func memoryKey() []byte { return []byte{engine.MetaPrefix, 'h'} }

// A rememberingDisk syncs no write without what the store has heard from control by then.
type rememberingDisk struct {
	*engine.Pebble
	link     *uplink.Link
	revision uint64 // That of the memory which was last written.
}

func (d *rememberingDisk) Sync() func() {
	if heard := d.link.Memory(); heard.Revision != d.revision {
		saved, _ := proto.Marshal(heard) // Integers cannot fail.
		d.Set(memoryKey(), saved)
		d.revision = heard.Revision
	}
	return d.Pebble.Sync()
}

// labelPrefix and a cluster's id name an empty file in the data, which can be read when nothing else can.
const labelPrefix = "CLUSTER-"

// label replaces any label from before a restore. It needs no sync: data without exactly one is only kept for longer.
func (p *process) label(cluster uint64) error {
	own := fmt.Sprint(labelPrefix, cluster)
	labels, err := labelsOf(p.dataDir())
	for _, name := range labels {
		if name != own && p.clusterOf(name) == cluster {
			err = errors.Join(err, os.Remove(filepath.Join(p.dataDir(), name)))
		}
	}
	if err = errors.Join(err, os.WriteFile(filepath.Join(p.dataDir(), own), nil, 0o600)); err != nil {
		return fmt.Errorf("the disk is full or failing: %w", err)
	}
	return nil
}

func labelsOf(data string) (names []string, _ error) {
	entries, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), labelPrefix) {
			names = append(names, e.Name())
		}
	}
	return names, nil
}

// clusterOf returns the cluster that a label names, or 0. Data that was restored with the whole cluster belongs to its new id.
func (p *process) clusterOf(label string) uint64 {
	cluster, _ := strconv.ParseUint(strings.TrimPrefix(label, labelPrefix), 10, 64) // Anything else names no cluster.
	if view, _ := p.link.View(); view.Lineage.CopiedFrom(cluster) {
		return view.ClusterID
	}
	return cluster
}

// owner returns the cluster that the data belongs to, or 0 unless it has exactly one label.
func (p *process) owner(data string) (uint64, error) {
	labels, err := labelsOf(data)
	if len(labels) != 1 {
		return 0, err
	}
	cluster := p.clusterOf(labels[0])
	if served := cmp.Or(p.link.ClusterID(), cluster); cluster != 0 && served != cluster {
		return 0, fmt.Errorf("%s belongs to another cluster (%d, and control serves %d): point --control at that cluster, or use an empty directory", data, cluster, served)
	}
	return cluster, nil
}

// lastStoreFile names the cluster and the store that the node's directory has last served. It lies beside the data, and
// so outlasts its damage, its retirement and its deletion. Only a drain depends on it.
const lastStoreFile = "last-store"

func (p *process) noteStore(cluster, store uint64) {
	if p.lastStore() == store {
		return
	}
	if err := os.WriteFile(filepath.Join(p.node.Dir, lastStoreFile), fmt.Appendln(nil, cluster, store), 0o600); err != nil {
		p.node.Log.Warn("cannot note this store's id, so damage to its data would end a drain", "error", err)
	}
}

// lastStore returns what noteStore has written in this cluster, or 0.
func (p *process) lastStore() uint64 {
	var cluster, store uint64
	noted, _ := os.ReadFile(filepath.Join(p.node.Dir, lastStoreFile)) // Without it, the directory is as good as new.
	if _, err := fmt.Sscanln(string(noted), &cluster, &store); err != nil || cluster != p.link.ClusterID() {
		return 0
	}
	return store
}
