package certs_test

import (
	"crypto/x509"
	"net/url"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/internal/span"
)

func TestIdentitySurvivesItsCertificate(t *testing.T) {
	want := certs.Identity{Role: certs.Consumer, Name: "search", Prefixes: []string{"load/", "a&prefix=b;#", "\xff\x00"}}
	got, err := certs.Identify(certstest.New(t).Dir(want.Role, want.Name, want.Prefixes...).Leaf())
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %#v, %v; want %#v", got, err, want)
	}
}

func identify(uri string) (certs.Identity, error) {
	u, err := url.Parse(uri)
	if err != nil {
		return certs.Identity{}, err
	}
	return certs.Identify(&x509.Certificate{URIs: []*url.URL{u}})
}

func TestDoubtfulIdentitiesAreRefused(t *testing.T) {
	for _, uri := range []string{
		"spiffe://admin/ada", "rangefeed://root/ada", "rangefeed:///ada", "rangefeed://admin/",
		"rangefeed://consumer/a.b?prefix=", "rangefeed://consumer/search", "rangefeed://writer/w?prefix=a", "rangefeed://consumer/search?prefix=a&until=5",
	} {
		if id, err := identify(uri); err == nil {
			t.Errorf("%s passed as %v", uri, id)
		}
	}
	if _, err := certs.Identify(&x509.Certificate{}); err == nil {
		t.Error("a certificate with no URI passed")
	}
}

// The zero Identity may do anything, so no certificate may yield it.
func FuzzIdentify(f *testing.F) {
	f.Add("rangefeed://consumer/search?prefix=load%2F")
	f.Add("rangefeed:node")
	f.Fuzz(func(t *testing.T, uri string) {
		if id, err := identify(uri); err == nil && (id.Role == "" || id.Name == "") {
			t.Fatalf("%q passed as %#v", uri, id)
		}
	})
}

func TestConsumerReadsOnlyWithinOnePrefix(t *testing.T) {
	id := certs.Identity{Role: certs.Consumer, Name: "search", Prefixes: []string{"bid/", "load/"}}
	for _, c := range []struct {
		start, end string
		want       bool
	}{
		{"load/", "load0", true}, {"load/1", "load/2", true}, {"bid/", "bid0", true},
		{"load", "load0", false}, {"load/", "load0\x00", false}, {"load/", "", false}, {"bid/", "load0", false}, {"", "", false},
	} {
		if keys := (span.Span{Start: []byte(c.start), End: []byte(c.end)}); id.MayRead(keys) != c.want {
			t.Errorf("MayRead(%s) = %v", keys, !c.want)
		}
	}
}

func TestHalfReplacedFilesKeepThePreviousCertificate(t *testing.T) {
	ca := certstest.New(t)
	dir, next := ca.Dir(certs.Admin, "old"), ca.Dir(certs.Admin, "new")
	_, cert, key := dir.Files()
	_, nextCert, nextKey := next.Files()
	for _, step := range []struct{ from, to, want string }{{nextCert, cert, "old"}, {nextKey, key, "new"}} {
		if err := os.Rename(step.from, step.to); err != nil {
			t.Fatal(err)
		}
		if id, _ := certs.Identify(dir.Leaf()); id.Name != step.want {
			t.Fatalf("after replacing %s the holder is %q, want %q", step.to, id.Name, step.want)
		}
	}
}

func TestAnAuthorityIsNeverOverwritten(t *testing.T) {
	dir := t.TempDir()
	if _, err := certs.NewAuthority(dir, time.Hour); err != nil {
		t.Fatal(err)
	}
	if _, err := certs.NewAuthority(dir, time.Hour); err == nil {
		t.Fatal("made a second authority over the first")
	}
}
