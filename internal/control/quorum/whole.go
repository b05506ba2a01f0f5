package quorum

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// incomingName holds a leader's copy of the database while it is checked.
	incomingName = "incoming.db"
	// copiedName, in etcd's directory, has the log index and the revision of the last such copy.
	copiedName = "copied"
	// maxEnvelopeBytes bounds the message that precedes a copy, which lists only the members.
	maxEnvelopeBytes = 1 << 20
	// checkInterval is how often a member that serves reads all of its records.
	checkInterval = 2 * time.Second
	// stalledChecks is after how many of those a leader checks all of its database, if a peer answers and does not serve.
	stalledChecks = 3
	// leaderPause is how often a node may ask for another leader, whose copies may be damaged too.
	leaderPause = 10 * time.Second
)

// contents is what a database holds, apart from the values. A checksum cannot show that a write
// is missing, but these can. So no node needs a vote of the others to find that out, in which
// one that had copied its database would take its side.
type contents struct {
	applied   logEnd // The last entry, by the database's own account.
	compacted int64  // A revision.
	latest    map[string]lastWrite
	members   map[uint64]string // Their peer addresses, by id.
	oracle    []byte            // The latest value of OracleRecord.
}

// A lastWrite is a record's latest revision, and how many times the record has been written.
type lastWrite struct{ revision, count int64 }

// add takes the versions of records in the order of their revisions.
func (c *contents) add(record *mvccpb.KeyValue) {
	if c.latest == nil {
		c.latest = map[string]lastWrite{}
	}
	c.latest[string(record.Key)] = lastWrite{record.ModRevision, record.Version}
}

// revision returns that of the last write. etcd begins at 1.
func (c *contents) revision() int64 {
	revision := int64(1)
	for _, w := range c.latest {
		revision = max(revision, w.revision)
	}
	return revision
}

// checkCounts finds a write that is missing before the last one. Each revision
// writes one record, and none is ever deleted.
func (c *contents) checkCounts() error {
	writes := int64(0)
	for _, w := range c.latest {
		writes += w.count
	}
	if revision := c.revision(); writes != revision-1 || c.compacted > revision {
		return fmt.Errorf("its records have had %d writes, but it has reached revision %d", writes, max(revision, c.compacted))
	}
	return nil
}

// checkLastWrites returns errDamaged if the last writes are missing. The node has either
// logged them, or been sent them in a copy of the database.
func (q *Quorum) checkLastWrites(c contents) error {
	log, err := readLog(q.etcdDir())
	if err != nil {
		return err
	}
	for _, e := range log.committedUpTo(c.applied) {
		// A write that has been applied has replaced that revision, unless another had.
		if e.record != "" && c.latest[e.record].revision == e.replaces {
			return fmt.Errorf("etcd's database is %w: it lacks the write of %q at index %d of its log", errDamaged, e.record, e.Index)
		}
	}
	note, err := os.ReadFile(filepath.Join(q.etcdDir(), copiedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if note, err = unseal([]byte(copiedName), note); err != nil {
		return err
	}
	var index uint64
	var revision int64
	if _, err := fmt.Sscan(string(note), &index, &revision); err != nil || c.applied.Index >= index && c.revision() < revision {
		return fmt.Errorf("etcd's database is %w: it is at revision %d, and was copied at %d", errDamaged, c.revision(), revision)
	}
	return nil
}

// checkRunning checks the records of a running member, and their counts.
func (m *member) checkRunning() (contents, error) {
	all, err := m.get(&etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	if err != nil {
		return contents{}, errors.Join(errStopping, err)
	}
	c := contents{applied: m.appliedAtStart}
	for _, record := range all.Kvs {
		if _, err := unseal(record.Key, record.Value); err != nil {
			return contents{}, err
		}
		c.add(record)
	}
	return c, c.checkCounts()
}

// keepChecking returns the first damage that it finds before ctx ends. A leader
// must find its own, or it would go on sending copies that are refused.
func (q *Quorum) keepChecking(ctx context.Context, m *member) error {
	for stalled := 0; sleep.For(ctx, checkInterval); {
		if _, err := m.checkRunning(); err != nil && !errors.Is(err, errStopping) {
			return err
		}
		if !q.Leads() || !slices.ContainsFunc(q.freshHellos(), func(h hello) bool { return !h.Serving }) {
			stalled = 0
		} else if stalled++; stalled%stalledChecks == 0 {
			if err := q.checkOwnCopy(m); errors.Is(err, errDamaged) {
				return err
			}
		}
	}
	return nil
}

// checkOwnCopy checks what a copy of the database would hold, as a peer would. If one peer refuses the leader's
// copies, the other cannot start, and so cannot take the lead. It writes nothing, since the disk may have no room.
func (q *Quorum) checkOwnCopy(m *member) error {
	term := m.Server.Term()
	f, err := os.Open(datadir.ToBackendFileName(q.etcdDir()))
	if err != nil {
		return err
	}
	defer f.Close()
	err = m.read(func() error {
		// Until it is closed, none of its pages in the file is written again.
		snapshot := m.Server.Backend().Snapshot()
		defer snapshot.Close()
		tx := snapshot.(interface{ Cursor() *bbolt.Cursor }).Cursor().Bucket().Tx()
		return asDamage(func() error { return q.checkPages(new(contents), f, tx) })
	})
	if !q.Leads() || m.Server.Term() != term {
		return nil // Another leader's copy may have taken the file's place.
	}
	return err
}

// checkSkipped is for a member whose database began ahead of its log's last commit, as a crash can leave it.
// It has passed over entries as they came, and that was right only if it had their writes.
func (q *Quorum) checkSkipped(m *member) error {
	c, err := m.checkRunning()
	if errors.Is(err, errStopping) {
		return nil
	} else if err != nil {
		return err
	}
	if err := q.checkLastWrites(c); !errors.Is(err, fs.ErrNotExist) { // etcd may have dropped an old file meanwhile.
		return err
	}
	return nil
}

// receiveCopy lets etcd have a leader's database only if that passes the checks of a start.
// The leader may have been damaged since its own.
func (q *Quorum) receiveCopy(m *member, w http.ResponseWriter, r *http.Request) error {
	if !q.receiving.TryLock() {
		return errors.New("another copy is being received")
	}
	defer q.receiving.Unlock()
	// A sender that has vanished must not keep the next one out.
	body := patientReader{r.Body, http.NewResponseController(w)}
	envelope, index, err := readEnvelope(body)
	if err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(q.cfg.Dir, incomingName))
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	size, err := io.Copy(f, body)
	if err != nil {
		return err
	}
	c, err := q.checkFile(f.Name())
	if errors.Is(err, errDamaged) {
		q.askForAnotherLeader(r.Context(), m)
	}
	if err != nil {
		return err
	}
	if c.applied.Index != index {
		return fmt.Errorf("it stands for the log up to %d, but has applied it up to %d", index, c.applied.Index)
	}
	if err := replaceFile(filepath.Join(q.etcdDir(), copiedName), seal([]byte(copiedName), fmt.Append(nil, index, c.revision()))); err != nil {
		return err
	}
	checked := r.Clone(r.Context())
	checked.Body = io.NopCloser(io.MultiReader(bytes.NewReader(envelope), io.NewSectionReader(f, 0, size)))
	m.peerHandler.ServeHTTP(w, checked)
	return nil
}

// askForAnotherLeader has the third node take the lead, and so send the next copy. A running
// leader mostly checks only its records, and a copy shows damage to any part of its database.
func (q *Quorum) askForAnotherLeader(ctx context.Context, m *member) {
	for _, peer := range q.others() {
		if memberAt(m.Server, peer) != m.Server.Lead() && q.hearing(peer).fresh() && time.Since(m.askedForLeader) > leaderPause {
			m.askedForLeader = time.Now()
			_ = passLead(ctx, m.Server, peer, passOnTimeout) // If it fails, another damaged copy will come.
		}
	}
}

// A patientReader gives each read of a request's body postTimeout.
type patientReader struct {
	body io.Reader
	conn *http.ResponseController
}

func (p patientReader) Read(b []byte) (int, error) {
	if err := p.conn.SetReadDeadline(time.Now().Add(postTimeout)); err != nil {
		return 0, err
	}
	return p.body.Read(b)
}

// readEnvelope reads the message that precedes a copy, with its length, and returns the log index that it names.
func readEnvelope(r io.Reader) (envelope []byte, index uint64, err error) {
	envelope = make([]byte, lengthBytes)
	if _, err := io.ReadFull(r, envelope); err != nil {
		return nil, 0, err
	}
	length := binary.BigEndian.Uint64(envelope)
	if length > maxEnvelopeBytes {
		return nil, 0, fmt.Errorf("its message has %d bytes", length)
	}
	envelope = append(envelope, make([]byte, length)...)
	if _, err := io.ReadFull(r, envelope[lengthBytes:]); err != nil {
		return nil, 0, err
	}
	var message raftpb.Message
	err = proto.Unmarshal(envelope[lengthBytes:], &message)
	return envelope, message.GetSnapshot().GetMetadata().GetIndex(), err
}
