package store

import (
	"bytes"
	"errors"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// A tattlingDisk fails a test if a store's loop opens or reads a file.
type tattlingDisk struct {
	vfs.FS
	t       *testing.T
	lookups atomic.Int64 // The reads that were made for parked requests.
}

func (d *tattlingDisk) note() {
	switch stack := debug.Stack(); {
	case bytes.Contains(stack, []byte("(*store).loop(")):
		d.t.Errorf("the loop waits for the disk:\n%s", stack)
	case bytes.Contains(stack, []byte("(*Lookup).Run(")):
		d.lookups.Add(1)
	}
}

func (d *tattlingDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	d.note()
	f, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return tattlingFile{f, d}, nil
}

type tattlingFile struct {
	vfs.File
	disk *tattlingDisk
}

func (f tattlingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.note()
	return f.File.ReadAt(p, offset)
}

func TestTheLoopReadsNoFile(t *testing.T) {
	t.Parallel()
	control, files := controltest.Start(t, controltest.Options{}), &tattlingDisk{FS: vfs.Default, t: t}
	var stores []*gaugedStore
	for _, address := range controltest.FreeAddresses(t, 4) {
		s := &gaugedStore{t: t, control: control, dir: t.TempDir(), address: address, disk: gaugedDisk{FS: files}}
		s.start(50 << 30)
		stores = append(stores, s)
	}
	admin, key := control.Admin(), []byte("k")
	_, err := admin.WaitReady(t.Context(), len(stores), 0)
	must(t, err)
	now := func() uint64 {
		ts, err := stores[0].link.Timestamp(t.Context())
		must(t, err)
		return uint64(ts)
	}
	chill := func() { // It moves everything into tables that nobody has read yet.
		for _, s := range stores {
			if s.servesWithin(time.Minute) {
				s.current.Load().disk.Compact(t.Context())
			}
		}
	}
	call := func(c txn.Command) (reply any) {
		controltest.Eventually(t, func() (err error) {
			for _, s := range stores {
				ended := make(chan error, 1)
				s.current.Load().Submit([]*replica.Request{{Command: c, Done: func(r any, err error) { reply = r; ended <- err }}})
				if err = <-ended; err == nil && !txn.SaysBeginAgain(reply) {
					return nil
				}
			}
			return errors.Join(err, errors.New("no store took it"))
		})
		return reply
	}
	keys, rows := [][]byte{key}, []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Insert, Key: key}}
	for i := range byte(100) { // They fill several blocks.
		keys = append(keys, []byte{'k', i})
		rows = append(rows, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Insert, Key: keys[i+1], Value: make([]byte, 400)})
	}
	insert := func(start uint64) []*kvrpcpb.KeyError {
		req := &kvrpcpb.PrewriteRequest{Mutations: rows, PrimaryLock: key, StartVersion: start, MinCommitTs: start + 1, LockTtl: 600_000}
		chill()
		return call(txn.Prewrite(req)).(*kvrpcpb.PrewriteResponse).Errors
	}
	early, start := now(), now()
	insert(start)
	for again := true; again; {
		reply := call(txn.Commit(&kvrpcpb.CommitRequest{Keys: keys, StartVersion: start, CommitVersion: now()}))
		again = reply.(*kvrpcpb.CommitResponse).Error.GetCommitTsExpired() != nil
	}
	if exists, conflict := insert(now()), insert(early); len(exists) == 0 || exists[0].AlreadyExist == nil || len(conflict) == 0 || conflict[0].Conflict == nil {
		t.Errorf("the inserts got %v and %v", exists, conflict)
	}
	chill()
	call(txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: start}))
	chill()
	call(txn.Rollback(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{key}, StartVersion: early}))
	chill()
	controltest.Eventually(t, func() error { return admin.SplitAndScatter(t.Context(), []byte("a"), []byte("m")) })
	chill()
	controltest.Eventually(t, func() error {
		ranges, err := admin.Ranges(t.Context(), key, []byte("l"))
		if err == nil {
			v := ranges[0].Voters
			_, err = admin.Move(t.Context(), key, v[0], 1+2+3+4-v[0]-v[1]-v[2])
		}
		return err
	})
	if files.lookups.Load() == 0 {
		t.Error("no lookup has read a file, so this shows nothing")
	}
}
