//go:build integration

package iceberg

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/iceberg"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// commitOnce connects and makes one commit, which has the table kv whole and empty.
func commitOnce(t *testing.T, c *outside.Iceberg, namespace string, through http.RoundTripper) error {
	d, err := iceberg.New(iceberg.Config{
		Catalog: c.Catalog, Prefix: outside.TableBucket, S3Endpoint: c.S3, Namespace: namespace, Tables: tables.Default("kv"),
		Retain: iceberg.DefaultRetain, MaxSnapshots: 2, Transport: through,
	})
	must(t, err)
	w, p, err := d.Open(t.Context(), sink.Session{Name: "once", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
	if err != nil {
		return err
	}
	defer w.Close()
	return w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Schema: d.Needs().Schema, Since: map[string]client.Timestamp{"kv": 0}, Checkpoint: p.Checkpoint + 1})
}

// commitOrStop tries again as a sink does, and returns the error that would end one.
func commitOrStop(t *testing.T, c *outside.Iceberg, namespace string) error {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := commitOnce(t, c, namespace, nil); err == nil || reflect.TypeOf(err) == reflect.TypeOf(sink.Fatal(err)) {
			return err
		} else if time.Now().After(deadline) {
			t.Fatal("the sink tries for ever: ", err)
		}
	}
}

func TestSeaweedFS(t *testing.T) {
	c := outside.StartIceberg(t)
	run := func(name string, story func(*testing.T, *outside.Iceberg)) {
		t.Run(name, func(t *testing.T) { story(t, c) })
	}
	run("FinishesWhatAKilledSinkHasAskedFor", hangUps)
	run("RefusesSomeNamesForGood", refusedNames)
	run("HasLeftANamespaceHalfMade", halfMadeNamespace)
}

func hangUps(t *testing.T, c *outside.Iceberg) {
	const tries = 60
	for i := range tries {
		target := []string{"/namespaces", "/namespaces", "/tables"}[i%3]
		_ = commitOnce(t, c, fmt.Sprint("killed", i), transportFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method != http.MethodPost || !strings.HasSuffix(r.URL.Path, target) {
				return http.DefaultTransport.RoundTrip(r)
			}
			conn, err := net.Dial("tcp", r.URL.Host)
			if err != nil {
				return nil, err
			}
			defer conn.Close()
			err = r.Write(conn)
			for sent := time.Now(); time.Since(sent) < time.Duration(i)*50*time.Microsecond; { // A sleep is too coarse.
			}
			return nil, errors.Join(errors.New("killed"), err)
		}))
	}
	for i := range tries {
		must(t, commitOrStop(t, c, fmt.Sprint("killed", i)))
	}
}

func refusedNames(t *testing.T, c *outside.Iceberg) {
	for _, namespace := range []string{"my-lake", "Lake", "myLake", "lake_", "aws_lake", "fine.not-so", strings.Repeat("n", 256)} {
		if err := commitOrStop(t, c, namespace); err == nil || !strings.Contains(err.Error(), "--namespace") {
			t.Errorf("the namespace %s gives %v", namespace, err)
		}
	}
}

// halfMadeNamespace makes the bare directory that a crash of SeaweedFS can leave, and follows the error's advice.
func halfMadeNamespace(t *testing.T, c *outside.Iceberg) {
	directory := "/buckets/" + outside.TableBucket + "/half"
	c.Shell(t, "fs.mkdir "+directory)
	if err := commitOrStop(t, c, "half"); err == nil || !strings.Contains(err.Error(), "fs.rm "+directory+" ") {
		t.Fatal("the sink gives ", err)
	}
	c.Shell(t, "fs.rm "+directory)
	must(t, commitOrStop(t, c, "half"))
}
