package quorum

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// etcd takes a sector of zeros for its log's end, and erases the rest. The database is written only now and then, so it may not show the loss.
func TestALoneNodeWithAGapInItsLogNeverServesAndChangesNothing(t *testing.T) {
	t.Parallel()
	for _, databaseIsOlder := range []bool{false, true} {
		n := newNode(t, "", nil)
		startAll(n)
		n.writeHold()
		n.stop()
		older, err := os.ReadFile(n.database())
		check(t, err)
		log, err := os.ReadFile(n.logFile())
		check(t, err)
		const sectorBytes = 512
		gap := (len(bytes.TrimRight(log, "\x00"))/sectorBytes + 2) * sectorBytes
		startAll(n)
		for i := range 30 {
			check(t, n.record().Update(bounded(t), func(v *wrapperspb.StringValue) error { v.Value = fmt.Sprint(hold, i); return nil }))
		}
		n.stop()
		if databaseIsOlder {
			check(t, os.WriteFile(n.database(), older, 0o600))
		}
		log, err = os.ReadFile(n.logFile())
		check(t, err)
		clear(log[gap : gap+sectorBytes])
		check(t, os.WriteFile(n.logFile(), log, 0o600))

		for range 2 {
			q, err := Open(n.cfg)
			check(t, err)
			ctx, cancel := context.WithCancel(bounded(t))
			go func() { _ = q.Sync(ctx); cancel() }()
			err = q.Run(ctx)
			if cancel(); err == nil || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("with an older database: %t, the node has served, and ends with %v", databaseIsOlder, err)
			}
			if after, err := os.ReadFile(n.logFile()); err != nil || !bytes.Equal(after, log) {
				t.Fatalf("with an older database: %t, the node has changed its log: %v", databaseIsOlder, err)
			}
		}
	}
}

// etcd's own repair needs room for a copy of the file, and the node would call itself damaged for want of that.
func TestARecordThatAFullDiskCutOffAtTheFilesEndIsDroppedInPlace(t *testing.T) {
	t.Parallel()
	n := newNode(t, "", nil)
	startAll(n)
	n.writeHold()
	n.stop()
	endOfLog := func() (int64, error) {
		f, err := os.Open(n.logFile())
		check(t, err)
		defer f.Close()
		return endOfRecords(f)
	}
	end, _ := endOfLog()
	log, err := os.ReadFile(n.logFile())
	check(t, err)
	log = log[:end:end]

	// A length that is damaged may also point beyond the end.
	spoilt := bytes.Clone(log)
	spoilt[2] ^= 1
	check(t, errors.Join(os.WriteFile(n.logFile(), spoilt, 0o600), settleFiles(n.etcdDir())))
	if after, err := os.ReadFile(n.logFile()); err != nil || !bytes.Equal(after, spoilt) {
		t.Fatalf("the records after a damaged length were dropped: %v", err)
	}

	torn := append(binary.LittleEndian.AppendUint64(log, 40_000), bytes.Repeat([]byte("x"), 4096)...)
	check(t, errors.Join(os.WriteFile(n.logFile(), torn, 0o600), settleFiles(n.etcdDir())))
	if after, err := endOfLog(); after != end || !errors.Is(err, io.EOF) {
		t.Fatalf("the log ends at %d with %v, and its whole records at %d", after, err, end)
	}
	startAll(n)
	n.checkHold()
}

func TestANodeWithAPeersDataRejoinsAsItself(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	nodes[0].writeHold()
	stopAll(nodes...)
	check(t, errors.Join(os.RemoveAll(nodes[0].etcdDir()), os.CopyFS(nodes[0].etcdDir(), os.DirFS(nodes[1].etcdDir()))))
	if _, err := nodes[0].checkDatabase(); !errors.Is(err, errDamaged) {
		t.Fatalf("a peer's data is checked with %v", err)
	}
	startAll(nodes...)
	for _, n := range nodes {
		n.checkHold()
	}
}

func TestANodeSaysThatItsPeerRunsAnotherRelease(t *testing.T) {
	t.Parallel()
	earlier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"format":%d,"peer":%q}`, earlierFormat, r.Host)
	}))
	defer earlier.Close()
	self := freeAddress()
	n := newNode(t, self, []string{self, earlier.Listener.Addr().String(), freeAddress()})
	n.start()
	for ctx := bounded(t); !strings.Contains(n.Waiting(), "run the same release"); {
		if !sleep.For(ctx, retryPause) {
			t.Fatalf("it says: %s", n.Waiting())
		}
	}
}
