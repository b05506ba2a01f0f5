package quorum

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

var errDamaged = errors.New("damaged")

// isDiskFailure reports whether the system refused a call on a file. That says nothing of the
// data, which may be the best that there is, so the node must end rather than give it up.
func isDiskFailure(err error) bool {
	// etcd takes a failed open for the absence of a log, and then looks for itself in the list of peers.
	// startEtcd leaves it out of that list only if there is a log. So it says this only if an open has failed.
	if err != nil && strings.Contains(err.Error(), "couldn't find local name") {
		return true
	}
	_, isSystem := errors.AsType[syscall.Errno](err)
	_, isNetwork := errors.AsType[*net.OpError](err)
	return isSystem && !isNetwork && !errors.Is(err, fs.ErrNotExist)
}

const checksumBytes = 8

// seal appends a checksum to a key's value, since etcd's database has none.
func seal(key, value []byte) []byte {
	return binary.BigEndian.AppendUint64(value, xxhash.Sum64(key)^xxhash.Sum64(value))
}

// unseal returns the value that was sealed.
func unseal(key, sealed []byte) ([]byte, error) {
	value := sealed[:max(len(sealed)-checksumBytes, 0)]
	if !bytes.Equal(sealed[len(value):], binary.BigEndian.AppendUint64(nil, xxhash.Sum64(key)^xxhash.Sum64(value))) {
		return nil, fmt.Errorf("the record %.40q is %w", key, errDamaged)
	}
	return value, nil
}

// checkDatabase reads all of etcd's database, and returns errDamaged if it cannot. etcd would
// panic on a goroutine of its own, hand out a record that was never written, or lack one that was.
func (q *Quorum) checkDatabase() (contents, error) {
	c, err := q.checkFile(datadir.ToBackendFileName(q.etcdDir()))
	if err != nil {
		return contents{}, err
	}
	return c, cmp.Or(q.checkLastWrites(c), q.checkLog(c))
}

// checkLog makes the checks that etcd would make only once it has written to its files, or never.
func (q *Quorum) checkLog(c contents) error {
	log, err := readLog(q.etcdDir())
	if err != nil {
		return err
	}
	if peer, known := c.members[log.member]; known && peer != q.self {
		return fmt.Errorf("etcd's data is %w: it is that of the control node at peer address %s", errDamaged, peer)
	}
	if len(q.others()) > 0 {
		return nil // A follower may apply an entry that it has yet to save, and its peers know what was committed.
	}
	if i, held := log.find(c.applied.Index); c.applied.Index > log.end.Index || held && log.entries[i].logEnd != c.applied {
		return errNeverCommitted
	}
	switch commit, err := commitBeyondGap(q.etcdDir()); {
	case err != nil:
		return err
	case commit > log.end.Index: // A lone node commits only what it has synced, so this is no torn write.
		return fmt.Errorf("etcd's log is %w: it can be read up to entry %d, and entry %d was committed", errDamaged, log.end.Index, commit)
	}
	return nil
}

// checkFile makes those checks that need nothing but the database.
func (q *Quorum) checkFile(path string) (c contents, err error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil // etcd makes a new one, if its log is long enough to fill it.
	} else if err != nil {
		return c, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return c, err
	}
	err = asDamage(func() error {
		db, err := bbolt.Open(f.Name(), 0, &bbolt.Options{ReadOnly: true})
		if err != nil {
			return err
		}
		defer db.Close()
		return db.View(func(tx *bbolt.Tx) error { return q.checkPages(&c, f, tx) })
	})
	return c, err
}

// asDamage returns errDamaged if a read of the database fails or panics, unless the disk has failed.
func asDamage(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // The file is mapped, and may have been cut short.
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
		if err != nil && !isDiskFailure(err) {
			err = fmt.Errorf("etcd's database is %w: %w", errDamaged, err)
		}
	}()
	return read()
}

// checkPages reads all that a transaction sees of the database in f, and notes it in c.
func (q *Quorum) checkPages(c *contents, f *os.File, tx *bbolt.Tx) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() < tx.Size() { // Even if only free pages are gone, it could never be sent to a peer.
		return errors.New("it has been cut short")
	}
	pageBytes := int64(tx.DB().Info().PageSize)
	walk := pageWalk{file: f, pageBytes: uint64(pageBytes), visited: make([]bool, tx.Size()/pageBytes)}
	if err := walk.visit(uint64(tx.Cursor().Bucket().Root())); err != nil {
		return err
	}
	number := func(name []byte) uint64 {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(name) != nil {
			return binary.BigEndian.Uint64(meta.Get(name))
		}
		return 0
	}
	c.applied = logEnd{Term: number(schema.MetaTermKeyName), Index: number(schema.MetaConsistentIndexKeyName)}
	c.compacted = int64(max(number(schema.ScheduledCompactKeyName), number(schema.FinishedCompactKeyName)))
	if err := tx.ForEach(func(name []byte, b *bbolt.Bucket) error { return q.checkBucket(c, name, b) }); err != nil {
		return err
	}
	return c.checkCounts()
}

func (q *Quorum) checkBucket(c *contents, name []byte, b *bbolt.Bucket) error {
	var previous []byte
	return b.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return errors.New("its keys are out of order")
		}
		switch previous = key; string(name) {
		case schema.Key.String():
			return checkRecord(c, key, value)
		case schema.Members.String():
			return q.checkMember(c, key, value)
		}
		return nil
	})
}

func checkRecord(c *contents, revision, value []byte) error {
	var record mvccpb.KeyValue
	if err := proto.Unmarshal(value, &record); err != nil {
		return err
	}
	if !bytes.HasPrefix(revision, binary.BigEndian.AppendUint64(nil, uint64(record.ModRevision))) {
		return errors.New("a record is filed under another revision than its own")
	}
	c.add(&record)
	value, err := unseal(record.Key, record.Value)
	if string(record.Key) == OracleRecord {
		c.oracle = value
	}
	return err
}

// checkMember cannot be left to the comparison with peers, which needs a quorum that works.
func (q *Quorum) checkMember(c *contents, id, value []byte) error {
	var m membership.Member
	if err := json.Unmarshal(value, &m); err != nil {
		return err
	}
	isPeer := func(peer string) bool {
		return slices.Equal(m.PeerURLs, []string{"http://" + peer}) || slices.Equal(m.PeerURLs, []string{"https://" + peer})
	}
	peers := slices.Concat(q.peerLists()...) // A node that has been replaced stays a member until its successor joins.
	if m.ID.String() != string(id) || !slices.ContainsFunc(peers, isPeer) {
		return fmt.Errorf("its member %.20q is none of the control nodes", id)
	}
	if c.members == nil {
		c.members = map[uint64]string{}
	}
	c.members[uint64(m.ID)] = peers[slices.IndexFunc(peers, isPeer)]
	return nil
}

// watchCrashes has the runtime copy its report of a crash into dir, and says whether the last two
// runs both crashed inside etcd. Such a node would go on crashing, from damage that no check
// has found, and its peers might be waiting for it. A node that is killed leaves no report.
func watchCrashes(dir string) (inLoop bool, err error) {
	last, earlier := filepath.Join(dir, "crash.txt"), filepath.Join(dir, "crash-before.txt")
	inLoop = crashedInEtcd(last) && crashedInEtcd(earlier)
	if err := os.Rename(last, earlier); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	f, err := os.Create(last)
	if err != nil {
		return false, err
	}
	defer f.Close()
	return inLoop, debug.SetCrashOutput(f, debug.CrashOptions{})
}

func crashedInEtcd(reportPath string) bool {
	report, _ := os.ReadFile(reportPath) // Without a report, the data is given another try.
	_, culprit, _ := strings.Cut(string(report), "\ngoroutine ")
	culprit, _, _ = strings.Cut(culprit, "\n\n")
	askedFor := bytes.HasPrefix(report, []byte("SIGQUIT")) || bytes.HasPrefix(report, []byte("SIGABRT"))
	return !askedFor && strings.Contains(culprit, "\ngo.etcd.io/")
}
