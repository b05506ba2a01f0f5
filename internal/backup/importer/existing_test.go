package importer

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/imported"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

// A site is a cluster without a capture node, which no import needs.
type site struct {
	*testing.T
	db    *kv.DB
	admin *client.Admin
}

// atWriting is a log that calls itself when an import has made its plan, and begins to write.
type atWriting func()

func (do atWriting) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=importing") {
		do()
	}
	return len(line), nil
}

// run imports a row for each letter of ids, and calls meanwhile between the plan and the first write.
func (s site) run(ids, existing string, want Result, wantErr error, meanwhile ...func()) {
	s.Helper()
	f, err := open(s.T, "id\n"+strings.Join(strings.Split(ids, ""), "\n"), Options{Format: CSV, Existing: existing})
	must(s.T, err)
	for _, do := range meanwhile {
		f.meter.Log = slog.New(slog.NewTextHandler(atWriting(sync.OnceFunc(do)), nil))
	}
	if got, err := f.Write(s.Context(), s.db, s.admin); got != want || !errors.Is(err, wantErr) {
		s.Fatalf("importing %s with %q gave %+v and %v, not %+v and %v", ids, existing, got, err, want, wantErr)
	}
}

// write does w to the key of each letter of ids.
func (s site) write(ids string, w kv.Write) {
	for _, id := range ids {
		w.Key = []byte("p/" + string(id))
		s.until(func() error {
			_, err := s.db.Write(s.Context(), w)
			return err
		})
	}
}

// forget raises the horizon to the present.
func (s site) forget() {
	var now *kv.Txn
	s.until(func() (err error) {
		now, err = s.db.Begin(s.Context())
		return err
	})
	s.until(func() error {
		_, err := s.admin.ForceGC(s.Context(), now.Start())
		return err
	})
}

func (s site) until(step func() error) {
	s.Helper()
	f := File{options: Options{Log: slog.New(slog.DiscardHandler)}}
	must(s.T, f.retry(s.Context(), step))
}

func connect(t *testing.T) (*kv.DB, *client.Admin) {
	return connectTo(t, clustertest.Start(t, cluster.Config{}))
}

func connectTo(t *testing.T, c *cluster.Cluster) (*kv.DB, *client.Admin) {
	db, err := kv.Connect(t.Context(), kv.Config{Control: c.ControlAddrs()})
	must(t, err)
	t.Cleanup(func() { db.Close() })
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	must(t, err)
	t.Cleanup(func() { admin.Close() })
	return db, admin
}

func TestAnExtractOfAnEarlierFilePutsBackNoDeletedRow(t *testing.T) {
	t.Parallel()
	db, admin := connect(t)
	s := site{t, db, admin}
	f, err := open(t, "id\na\nb\nc\nd\ne", Options{Format: CSV, Existing: Overwrite})
	must(t, err)
	must(t, f.plan(t.Context(), db, admin)) // This leaves as little as rows whose deletions have been collected.
	s.forget()
	for _, id := range "abcde" {
		s.run(string(id), "", Result{}, ErrUndecided)
	}
}

func TestAnExtractOfAnUnrecordedFilePutsBackNoDeletedRow(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	db, admin := connectTo(t, c)
	s := site{t, db, admin}
	conn, err := rpc.Dial(c.ControlAddrs()[0], nil)
	must(t, err)
	defer conn.Close()
	lookUpAsThatImport := func() error {
		_, err := pdpb.NewPDClient(conn).GetRegion(metadata.AppendToOutgoingContext(t.Context(), "rangefeed-at-once", "1"), &pdpb.GetRegionRequest{})
		return err
	}
	s.until(lookUpAsThatImport)
	s.write("a", kv.Write{Value: []byte(`{"id":"a"}`)}) // That is all that such an import leaves.
	s.write("a", kv.Write{Delete: true})
	s.until(func() error {
		s.forget()
		txn, err := db.Begin(t.Context())
		if err != nil {
			return err
		}
		changes, err := oldestChanges(t.Context(), db, txn.Start(), []row{{key: []byte("p/a")}})
		if len(changes) > 0 {
			return errors.New("the deletion has not been collected")
		}
		return err
	})
	s.run("a", "", Result{}, ErrUndecided)

	s.until(func() error { return admin.TrustImports(t.Context()) })
	s.until(lookUpAsThatImport) // So does any program with an earlier Go client.
	s.forget()
	s.run("b", "", Result{Rows: 1, Written: 1}, nil)
}

func TestOnlyKeysThatAnEarlierFileMayHaveHadAreInDoubt(t *testing.T) {
	t.Parallel()
	db, admin := connect(t)
	s := site{t, db, admin}
	plan := func(prefix, rows, existing string) error {
		f, err := open(t, "id\n"+prefix+strings.Join(strings.Fields(rows), "\n"+prefix), Options{Format: CSV, Existing: existing})
		must(t, err)
		return f.plan(t.Context(), db, admin)
	}
	var large strings.Builder
	for id := range imported.MaxHashes + 1 {
		fmt.Fprintln(&large, id)
	}
	must(t, plan("large/", large.String(), Overwrite))
	must(t, plan("small/", "1 3 5", Overwrite))
	for _, c := range []struct {
		prefix, rows string
		want         error
	}{
		{"large/", "17 50001", ErrUndecided}, {"large/", "50001 100000", nil}, // The refusal has recorded nothing.
		{"small/", "2 3", ErrUndecided}, {"small/", "2 4", nil}, {"small/", "4", ErrUndecided}, {"other/", "17", nil},
	} {
		s.forget()
		if err := plan(c.prefix, c.rows, ""); !errors.Is(err, c.want) {
			t.Errorf("the keys %s under %s gave %v, not %v", c.rows, c.prefix, err, c.want)
		}
	}
}

func TestAnImportThatIsRunAgainUndoesNoLaterWrite(t *testing.T) {
	db, admin := connect(t)
	deletion, update := kv.Write{Delete: true}, kv.Write{Value: []byte("later")}
	for name, story := range map[string]func(site){
		"recent writes": func(s site) {
			s.run("123", "", Result{Rows: 3, Written: 3}, nil)
			s.write("1", update)
			s.write("2", deletion)
			s.run("1234", "", Result{Rows: 4, Written: 1, Unchanged: 1, Kept: 2}, ErrUndecided)
			s.run("1234", Keep, Result{Rows: 4, Unchanged: 2, Kept: 2}, nil)
			s.run("1234", Overwrite, Result{Rows: 4, Written: 2, Replaced: 1, Unchanged: 2}, nil)
		},
		"an empty value": func(s site) {
			s.write("a", kv.Write{})
			s.forget()
			s.run("ab", Keep, Result{Rows: 2, Written: 1, Kept: 1}, nil)
			s.run("ab", Overwrite, Result{Rows: 2, Written: 1, Replaced: 1, Unchanged: 1}, nil)
		},
		"an old row is deleted during the run": func(s site) {
			s.run("cd", "", Result{Rows: 2, Written: 2}, nil)
			s.forget()
			s.run("cd", "", Result{Rows: 2, Unchanged: 1, Kept: 1}, ErrUndecided, func() {
				s.write("c", deletion)
				s.forget()
			})
		},
		"a new row comes and goes during the run, as between two tries of a commit": func(s site) {
			s.run("ef", "", Result{Rows: 2, Written: 1, Kept: 1}, ErrUndecided, func() {
				s.write("e", update)
				s.write("e", deletion)
			})
		},
		"only the stores know that the updated rows are old": func(s site) {
			s.write("gi", update)
			s.forget()
			s.write("gi", update)
			s.run("ghi", "", Result{}, ErrUndecided)
			s.run("ghi", Keep, Result{Rows: 3, Written: 1, Kept: 2}, nil)
		},
		"only control knows of the earlier run": func(s site) {
			f, err := open(s.T, "id\nj\nk", Options{Format: CSV, Existing: Overwrite})
			must(s.T, err)
			must(s.T, f.plan(s.Context(), db, admin)) // This leaves as little as rows whose deletions have been collected.
			s.forget()
			s.run("lkj", "", Result{}, ErrUndecided)
			s.run("lkj", Keep, Result{Rows: 3, Written: 3}, nil)
		},
		"any one key has been corrected": func(s site) {
			f, err := open(s.T, "id\no\np", Options{Format: CSV, Existing: Overwrite})
			must(s.T, err)
			must(s.T, f.plan(s.Context(), db, admin))
			s.forget()
			s.run("oq", "", Result{}, ErrUndecided)
			s.run("rp", "", Result{}, ErrUndecided)
			s.run("rp", Overwrite, Result{Rows: 2, Written: 2}, nil)
		},
		"a new file outlasts the history": func(s site) {
			s.forget()
			s.run("mn", "", Result{Rows: 2, Written: 2}, nil, s.forget)
		},
	} {
		t.Run(name, func(t *testing.T) { story(site{t, db, admin}) })
	}
}

func TestAByteOrderMarkInAQuotedCellIsText(t *testing.T) {
	f, err := open(t, "id,v\n1,\"a\"\"\n\ufeffb\"\n\ufeff2,c", Options{Format: CSV, Quotes: QuotesEnclose})
	must(t, err)
	var got string
	must(t, f.each(t.Context(), func(uint64) {}, func(r row) error {
		got += string(r.value)
		return nil
	}))
	if want := `{"id":"1","v":"a\"\n` + byteOrderMark + `b"}{"id":"2","v":"c"}`; got != want {
		t.Errorf("got %+q, not %+q", got, want)
	}
}

func TestTheMarkOfAJoinedFileIsNoPartOfARow(t *testing.T) {
	for _, c := range []struct{ joined, quotes string }{{"2,b", ""}, {`"2",b`, ""}, {"2,b", QuotesAreText}, {"\r\n2,b", ""}, {"\r\n2,b", QuotesAreText}} {
		f, err := open(t, "\ufeffid,v\n1,a\n\ufeff"+c.joined, Options{Format: CSV, Quotes: c.quotes})
		must(t, err)
		var got string
		must(t, f.each(t.Context(), func(uint64) {}, func(r row) error {
			got += string(r.key) + string(r.value)
			return nil
		}))
		if got != `p/1{"id":"1","v":"a"}p/2{"id":"2","v":"b"}` {
			t.Errorf("%q gives %q", c, got)
		}
	}
}
