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
	Index  uint64 `json:"index"`
	Commit uint64 `json:"commit"`
	// Run is random, and identifies this start. It is 0 if the node had no log.
	Run uint64 `json:"run"`
	// Met holds the runs of the peers that had all of this log's commits when it last started, or worked with it since.
	Met []uint64 `json:"met"`
}

// lacks reports whether a node started without an entry that the other has committed. If the
// two have worked together since, as in a rolling restart, the entry is simply a later one.
func (l logEnd) lacks(other logEnd) bool {
	return l.Run != 0 && l.Index < other.Commit && !slices.Contains(other.Met, l.Run)
}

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

// meet saves the runs of the peers that have all that this node has committed. It must precede
// etcd's start. Otherwise a crash just after the next commit would make their disks look older.
func (q *Quorum) meet(peers []hello) error {
	mine := q.hello().Log
	return q.save(func(id *identity) {
		for _, p := range peers {
			if !p.Log.lacks(mine) && !slices.Contains(id.Met, p.Log.Run) {
				id.Met = append(slices.Clip(id.Met), p.Log.Run)
			}
		}
	})
}

// peerRuns returns the runs of the peers, as they were last heard.
func (q *Quorum) peerRuns() (runs []uint64) {
	for _, peer := range q.others {
		runs = append(runs, q.hearing(peer).Log.Run)
	}
	return runs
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
			end.Commit = state.GetCommit()
		}
	}
	end.Index = max(end.Index, end.Commit) // A snapshot stands in for its entries.
	return end
}
