package quorum

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A logEnd is where a node's Raft log stood before it started etcd.
//
// Raft assumes that a majority has every committed entry. Backups of running nodes break
// that, since they are taken one after another. The older ones can then elect a leader that
// lacks what the newest has committed, and etcd panics when the newest answers it.
type logEnd struct {
	Term   uint64 `json:"term"`
	Index  uint64 `json:"index"`
	Commit uint64 `json:"commit"`
}

// lacks reports whether a log ends before an entry that the other has committed. That
// proves nothing if the other has been in a later term, as after an ordinary rolling restart.
func (l logEnd) lacks(other logEnd) bool { return l.Index < other.Commit && other.Term <= l.Term }

// outvoted reports whether some nodes include a majority of the cluster that lacks what n has committed.
func outvoted(n hello, nodes []hello, size int) bool {
	lacking := 0
	for _, other := range nodes {
		if other.Log.lacks(n.Log) {
			lacking++
		}
	}
	return 2*lacking > size
}

// unsafeElection reports whether starting etcd on this node could let an election lose a
// committed entry. It counts the peers that have started, and also those with longer logs,
// so that the node with the shortest is the one that waits and the entry is kept.
func unsafeElection(me hello, peers []hello, size int) bool {
	voters := []hello{me}
	for _, p := range peers {
		longer := cmp.Or(cmp.Compare(p.Log.Index, me.Log.Index), cmp.Compare(p.Peer, me.Peer)) > 0
		if p.State == intact && (p.Started || longer) {
			voters = append(voters, p)
		}
	}
	return slices.ContainsFunc(voters, func(n hello) bool { return outvoted(n, voters, size) })
}

// readLogEnd reads etcd's log as far as it can. Damage is left for etcd to report.
func readLogEnd(etcdDir string) (end logEnd) {
	names, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(etcdDir), "*.wal"))
	var files []fileutil.FileReader
	for _, name := range names {
		f, err := os.Open(name)
		if err != nil {
			break
		}
		defer f.Close()
		files = append(files, fileutil.NewFileReader(f))
	}
	decoder := wal.NewDecoder(files...)
	for record := new(walpb.Record); decoder.Decode(record) == nil; {
		var entry raftpb.Entry
		var state raftpb.HardState
		switch kind := record.GetType(); {
		case kind == wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case kind == wal.EntryType && proto.Unmarshal(record.Data, &entry) == nil:
			end.Index = entry.GetIndex()
		case kind == wal.StateType && proto.Unmarshal(record.Data, &state) == nil:
			end.Term, end.Commit = state.GetTerm(), state.GetCommit()
		}
	}
	end.Index = max(end.Index, end.Commit) // A snapshot stands in for its entries.
	return end
}
