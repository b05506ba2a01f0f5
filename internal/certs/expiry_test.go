package certs_test

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
)

func TestACertificateExpiresWithItsAuthority(t *testing.T) {
	t.Parallel()
	ca, err := certs.NewAuthority(t.TempDir(), 2*time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	for validFor, want := range map[time.Duration]time.Duration{time.Hour: time.Hour, 100 * time.Hour: 2 * time.Hour} {
		path := t.TempDir()
		if err := ca.Issue(path, certs.Identity{Role: certs.Admin, Name: "ada"}, validFor); err != nil {
			t.Fatal(err)
		}
		dir, err := certs.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if left := time.Until(dir.Expiry()).Round(time.Hour); left != want {
			t.Errorf("a certificate for %s has %s left, not %s", validFor, left, want)
		}
	}
}

func TestAnAuthorityThatHasExpiredRenewsNothing(t *testing.T) {
	t.Parallel()
	ca, err := certs.NewAuthority(t.TempDir(), -time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	if ca.Issue(t.TempDir(), certs.Identity{Role: certs.Admin, Name: "ada"}, time.Hour) == nil {
		t.Error("it has issued a certificate that nobody accepts")
	}
}
