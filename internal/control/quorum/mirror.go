package quorum

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A mirror is a member's records in memory. Any read of etcd's database, even of its revision, waits while the
// database is synced, which is up to ten times a second. Every timestamp needs some record, and must wait for no disk.
//
// The mirror trails the database as a slow member trails its leader. It is brought up to date
// before a write or a wait for the quorum returns, so nobody can tell the difference.
type mirror struct {
	latest  atomic.Pointer[image] // Nil until it is first needed.
	reading sync.Mutex            // Held by the one call that replaces latest.
	behind  chan struct{}
}

// An image is all the records as of one revision. It never changes.
type image struct {
	revision int64
	applied  uint64 // It has the log's entries up to this one, at least.
	records  map[string]*mvccpb.KeyValue
}

// image waits for the database only the first time.
func (m *member) image() (*image, error) {
	latest := m.mirror.latest.Load()
	if latest == nil {
		return m.reflect()
	}
	if latest.applied != m.Server.AppliedIndex() {
		select {
		case m.mirror.behind <- struct{}{}:
		default:
		}
	}
	return latest, nil
}

// keepMirroring brings the mirror up to date whenever a reader has found it behind.
func (m *member) keepMirroring(ctx context.Context) {
	for {
		select {
		case <-m.mirror.behind:
			_, _ = m.reflect() // If etcd is stopping, the last image stands.
		case <-ctx.Done():
			return
		}
	}
}

// reflect returns an image of all that the member had applied before the call. Calls that overlap share one read.
// If a record's checksum is wrong, the member serves no more.
func (m *member) reflect() (*image, error) {
	m.mirror.reading.Lock()
	defer m.mirror.reading.Unlock()
	next := image{records: map[string]*mvccpb.KeyValue{}}
	if old := m.mirror.latest.Load(); old != nil {
		next = *old
	}
	next.applied = m.Server.AppliedIndex()
	if m.Server.KV().Rev() > next.revision {
		changed, err := m.get(&etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, MinModRevision: next.revision + 1})
		if err != nil {
			return nil, err
		}
		next.revision, next.records = changed.Header.Revision, maps.Clone(next.records)
		for _, record := range changed.Kvs {
			if record.Value, err = unseal(record.Key, record.Value); err != nil {
				if m.serving.Swap(false) {
					m.damage <- err
				}
				return nil, err
			}
			next.records[string(record.Key)] = record
		}
	}
	m.mirror.latest.Store(&next)
	return &next, nil
}

// sync waits until the member has applied every write that was done anywhere before the call, and its records show them.
func (m *member) sync(ctx context.Context) error {
	if err := m.Server.LinearizableReadNotify(ctx); err != nil || !m.serving.Load() {
		return err
	}
	_, err := m.reflect()
	return err
}
