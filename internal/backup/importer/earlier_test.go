package importer

import (
	"errors"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestAnImportThatIsRunAgainUndoesNoLaterWrite(t *testing.T) {
	ctx, c := t.Context(), clustertest.Start(t, cluster.Config{Captures: 1})
	db, err := kv.Open(ctx, kv.Config{Control: c.ControlAddrs()})
	must(t, err)
	defer db.Close()
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	must(t, err)
	defer admin.Close()
	var f *File
	run := func(ids, existing string, want Result, wantErr error) {
		t.Helper()
		f, err = open(t, "id\n"+ids, Options{Format: CSV, Existing: existing})
		must(t, err)
		if got, err := f.Write(ctx, db, admin); got != want || !errors.Is(err, wantErr) {
			t.Fatalf("with %q: %+v, %v", existing, got, err)
		}
	}
	run("1\n2\n3", "", Result{Rows: 3, Written: 3}, nil)
	must(t, f.retry(ctx, func() error {
		txn, err := db.Begin()
		if err != nil {
			return err
		}
		return errors.Join(txn.Set([]byte("p/1"), []byte("later")), txn.Delete([]byte("p/2")), txn.Commit(ctx))
	}))
	run("1\n2\n3\n4", "", Result{Rows: 4, Written: 1, Unchanged: 1, Kept: 2}, ErrUndecided)
	run("1\n2\n3\n4", Keep, Result{Rows: 4, Unchanged: 2, Kept: 2}, nil)

	must(t, f.retry(ctx, func() error {
		status, err := admin.Status(ctx)
		if err == nil {
			_, err = admin.ForceGC(ctx, status.Now)
		}
		return err
	}))
	run("1\n2\n3\n4", "", Result{}, ErrUndecided)
	run("1\n2\n3\n4", Overwrite, Result{Rows: 4, Written: 2, Replaced: 1, Unchanged: 2}, nil)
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
