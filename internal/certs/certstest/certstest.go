// Package certstest gives a test its own authority.
package certstest

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
)

// An Authority issues certificates into directories that the test removes.
type Authority struct {
	*certs.Authority
	t testing.TB
}

// New makes an authority.
func New(t testing.TB) Authority {
	t.Helper()
	ca, err := certs.NewAuthority(t.TempDir(), 24*time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return Authority{ca, t}
}

// Path issues a certificate and returns its directory. A node's is for loopback.
func (a Authority) Path(role certs.Role, name string, prefixes ...string) string {
	a.t.Helper()
	dir := a.t.TempDir()
	if err := a.Issue(dir, certs.Identity{Role: role, Name: name, Prefixes: prefixes}, time.Hour, "127.0.0.1"); err != nil {
		a.t.Fatal(err)
	}
	return dir
}

// Dir is Path, loaded.
func (a Authority) Dir(role certs.Role, name string, prefixes ...string) *certs.Dir {
	a.t.Helper()
	dir, err := certs.Open(a.Path(role, name, prefixes...))
	if err != nil {
		a.t.Fatal(err)
	}
	return dir
}
