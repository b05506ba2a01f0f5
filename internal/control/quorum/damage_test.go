package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const hold = "billing is at 1000"

func (n *testNode) record() *Record[*wrapperspb.StringValue] {
	return NewRecord[*wrapperspb.StringValue](n.Quorum, "holds")
}

func (n *testNode) writeHold() {
	check(n.t, n.record().Update(bounded(n.t), func(v *wrapperspb.StringValue) error {
		v.Value = hold
		return nil
	}))
}

func (n *testNode) checkHold() {
	n.t.Helper()
	if got, err := n.record().Get(bounded(n.t)); err != nil || got.Value != hold {
		n.t.Errorf("%s has %q, %v", n.self, got.Value, err)
	}
}

func (n *testNode) database() string { return datadir.ToBackendFileName(n.etcdDir()) }

func (n *testNode) logFile() string {
	return filepath.Join(datadir.ToWALDir(n.etcdDir()), "0000000000000000-0000000000000000.wal")
}

func (n *testNode) retired(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.cfg.Dir, "retired", "*", pattern))
	check(n.t, err)
	return paths
}

// replace overwrites each occurrence of some text in a file, which may be in use.
func (n *testNode) replace(path, old, with string) {
	data, err := os.ReadFile(path)
	check(n.t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(n.t, err)
	defer f.Close()
	for at := 0; bytes.Contains(data[at:], []byte(old)); at += len(old) {
		at += bytes.Index(data[at:], []byte(old))
		_, err := f.WriteAt([]byte(with), int64(at))
		check(n.t, err)
	}
}

// damageRunning is replace in a running node's database. It holds etcd's commits back, since one could move the text meanwhile.
func (n *testNode) damageRunning(old, with string) {
	db := n.member.Load().Server.Backend()
	db.ForceCommit()
	db.BatchTx().LockOutsideApply()
	defer db.BatchTx().Unlock()
	n.replace(n.database(), old, with)
}

// edit changes a stopped node's database in a way that leaves its structure sound.
func (n *testNode) edit(bucket backend.Bucket, change func(*bbolt.Bucket) error) {
	db, err := bbolt.Open(n.database(), 0o600, nil)
	check(n.t, err)
	check(n.t, errors.Join(db.Update(func(tx *bbolt.Tx) error { return change(tx.Bucket(bucket.Name())) }), db.Close()))
}

// branchTo returns a page with one child.
func branchTo(id, child uint64) []byte {
	page := make([]byte, pageHeaderBytes+elementBytes)
	binary.NativeEndian.PutUint64(page, id)
	binary.NativeEndian.PutUint16(page[8:], branchPage)
	binary.NativeEndian.PutUint16(page[10:], 1)
	binary.NativeEndian.PutUint64(page[pageHeaderBytes+8:], child)
	return page
}

// All three restart together, so the others may first wait for the node that turns out to be damaged.
func TestADamagedNodeRejoinsAndKeepsItsData(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(n *testNode){
		"a database that is cut short": func(n *testNode) { check(n.t, os.Truncate(n.database(), 2*int64(os.Getpagesize()))) },
		"a database that lacks only free pages": func(n *testNode) {
			n.edit(schema.Meta, func(b *bbolt.Bucket) error { return b.Put([]byte("large"), make([]byte, 1<<20)) })
			n.edit(schema.Meta, func(b *bbolt.Bucket) error { return b.Delete([]byte("large")) })
			n.edit(schema.Meta, func(*bbolt.Bucket) error { return nil })
			check(n.t, os.Truncate(n.database(), 1<<19))
		},
		"a page that is its own child": func(n *testNode) {
			var root uint64
			db, err := bbolt.Open(n.database(), 0o600, &bbolt.Options{ReadOnly: true})
			check(n.t, err)
			check(n.t, errors.Join(db.View(func(tx *bbolt.Tx) error { root = uint64(tx.Cursor().Bucket().Root()); return nil }), db.Close()))
			f, err := os.OpenFile(n.database(), os.O_WRONLY, 0)
			check(n.t, err)
			_, err = f.WriteAt(branchTo(root, root), int64(root)*int64(os.Getpagesize()))
			check(n.t, errors.Join(err, f.Close()))
		},
		"one bit of a record":        func(n *testNode) { n.replace(n.database(), hold, "billing is at 9000") },
		"one bit of a record's name": func(n *testNode) { n.replace(n.database(), "holds", "holdr") },
		"the list of members":        func(n *testNode) { n.replace(n.database(), `"peerURLs"`, `!peerURLs"`) },
		"the address of a member":    func(n *testNode) { n.replace(n.database(), `["http://127.`, `["http://126.`) },
		"a record that is missing": func(n *testNode) {
			n.edit(schema.Key, func(b *bbolt.Bucket) error {
				last, _ := b.Cursor().Last()
				return b.Delete(last)
			})
		},
		"the index of what was applied": func(n *testNode) {
			n.edit(schema.Meta, func(b *bbolt.Bucket) error {
				return b.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, 1<<20))
			})
		},
		"the middle of the log": func(n *testNode) { n.replace(n.logFile(), `"peerURLs"`, `!peerURLs"`) },
		"the name of the log": func(n *testNode) {
			check(n.t, os.Rename(n.logFile(), strings.Replace(n.logFile(), "0.wal", "f.wal", 1)))
		},
		"the identity": func(n *testNode) { n.replace(n.identityPath(), `"format":4`, `"format":2`) },
		"etcd's directory of another cluster": func(n *testNode) {
			others := startThree(n.t)
			stopAll(others...)
			check(n.t, errors.Join(os.RemoveAll(n.etcdDir()), os.Rename(others[0].etcdDir(), n.etcdDir())))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startThree(t)
			n := nodes[0]
			n.writeHold()
			stopAll(nodes[2], nodes[1], n)
			damage(n)
			startAll(nodes...)
			for _, n := range nodes {
				n.checkHold()
			}
			if len(n.retired("etcd/member/snap/db")) != 1 || len(n.retired(identityName)) != 1 {
				t.Errorf("the damaged node keeps %v", n.retired("*"))
			}
			if kept := append(nodes[1].retired("*"), nodes[2].retired("*")...); len(kept) > 0 {
				t.Errorf("a sound node gave up its data: %v", kept)
			}
		})
	}
}

func TestARecordThatIsDamagedWhileTheNodeRunsIsNeverHandedOut(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	n := nodes[0]
	n.writeHold()
	s := n.member.Load().Server
	const damaged = "billing is at 9000"
	for ctx := bounded(t); ; { // The write may not have reached this node's file yet.
		n.damageRunning(hold, damaged)
		resp, err := s.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("holds"), Serializable: true})
		if check(t, err); len(resp.Kvs) > 0 && bytes.Contains(resp.Kvs[0].Value, []byte(damaged)) {
			break
		}
		if !sleep.For(ctx, retryPause) {
			t.Fatal("etcd does not see the damage")
		}
	}
	n.checkHold()
}

func TestWithTwoNodesDamagedNoDataIsMoved(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	nodes[0].writeHold()
	nodes[1].checkHold()
	stopAll(nodes...)
	for _, n := range nodes[:2] {
		n.replace(n.database(), hold, "billing is at 9000")
	}
	for _, n := range nodes {
		n.start()
	}
	for _, n := range nodes {
		for ctx := bounded(t); n.Waiting() != majorityLost; {
			if !sleep.For(ctx, retryPause) {
				t.Fatalf("%s says that %s", n.self, n.Waiting())
			}
		}
		if kept := n.retired("*"); len(kept) > 0 {
			t.Errorf("without a quorum, a node moved its data to %v", kept)
		}
	}
	nodes[0].stop()
	nodes[0].replace(nodes[0].database(), "billing is at 9000", hold)
	startAll(nodes[0])
	nodes[1].checkHold()
}

func TestEveryBitOfTheIdentityIsChecked(t *testing.T) {
	data, err := encodeIdentity(identity{Format: identityFormat, Peers: abc, Nonce: 1, Founders: []uint64{1, 2, 3}, Age: age{Ticks: 50}})
	check(t, err)
	_, err = decodeIdentity(data)
	check(t, err)
	for bit := range 8 * len(data) {
		spoilt := bytes.Clone(data)
		spoilt[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeIdentity(spoilt); !errors.Is(err, errDamaged) {
			t.Errorf("%q is read with %v", spoilt, err)
		}
	}
}

// A log that looked shorter than it is would let two worse ones hold an election.
func TestALogThatCannotBeReadIsNotShownAsShort(t *testing.T) {
	dir := t.TempDir()
	check(t, os.MkdirAll(filepath.Join(datadir.ToWALDir(dir), "0.wal"), 0o700)) // It opens, and then every read fails.
	if log, err := readLog(dir); !isDiskFailure(err) {
		t.Errorf("got %+v, %v", log, err)
	}
}

func TestOnlyTheSystemsRefusalOfAFileIsADiskFailure(t *testing.T) {
	for err, want := range map[error]bool{
		fmt.Errorf("sync: %w", syscall.EIO):                 true,
		&fs.PathError{Op: "open", Err: syscall.EMFILE}:      true,
		&fs.PathError{Op: "open", Err: syscall.ENOENT}:      false,
		&net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}: false,
		errDamaged: false,
	} {
		if isDiskFailure(err) != want {
			t.Errorf("%v: want %t", err, want)
		}
	}
}

// The time of a file shows that it was written.
func TestAStartWritesAgainWhatAFailedSyncMayHaveLost(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	stopAll(nodes...)
	n, longAgo := nodes[0], time.Unix(1000, 0)
	for _, path := range []string{n.logFile(), n.database()} {
		before, err := os.ReadFile(path)
		check(t, errors.Join(err, os.Chtimes(path, longAgo, longAgo), settleFiles(n.etcdDir())))
		after, err := os.ReadFile(path)
		check(t, err)
		info, err := os.Stat(path)
		if check(t, err); info.ModTime().Equal(longAgo) || !bytes.Equal(before, after) {
			t.Errorf("%s was not written again as it was", path)
		}
	}
}

func FuzzUnseal(f *testing.F) {
	f.Add([]byte("holds"), seal([]byte("holds"), []byte(hold)))
	f.Add([]byte("holds"), []byte("short"))
	f.Fuzz(func(t *testing.T, key, sealed []byte) {
		if value, err := unseal(key, sealed); err == nil && !bytes.Equal(seal(key, bytes.Clone(value)), sealed) {
			t.Errorf("%q was unsealed to %q", sealed, value)
		}
	})
}

func FuzzPageWalk(f *testing.F) {
	f.Add(append(branchTo(0, 1), branchTo(1, 0)...))
	f.Add(append(branchTo(0, 1), "\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x10\x00\x00\x00"...))
	f.Fuzz(func(_ *testing.T, file []byte) {
		const pageBytes = 32
		_ = pageWalk{file: bytes.NewReader(file), pageBytes: pageBytes, visited: make([]bool, len(file)/pageBytes)}.visit(0) // It must only end.
	})
}
