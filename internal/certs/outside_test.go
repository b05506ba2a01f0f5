package certs

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestRenewedAuthorityOfAnOutsideServerIsRead(t *testing.T) {
	t.Parallel()
	files := Outside{CA: filepath.Join(t.TempDir(), "trusted.crt")}
	client := &http.Client{Transport: files.Transport(&http.Transport{})}
	// serve starts a server under a new authority, and returns the function that makes that the only trusted one.
	serve := func(host string) (address string, trust func()) {
		dir := t.TempDir()
		authority, err := NewAuthority(filepath.Join(dir, "ca"), time.Hour)
		if err == nil {
			err = authority.Issue(filepath.Join(dir, "server"), Identity{Role: Node, Name: "server"}, time.Hour, host)
		}
		own, opening := Open(filepath.Join(dir, "server"))
		if err = errors.Join(err, opening); err != nil {
			t.Fatal(err)
		}
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: own.ClientConfig().Certificates}, log.New(io.Discard, "", 0)
		server.StartTLS()
		t.Cleanup(server.Close)
		return server.Listener.Addr().String(), func() {
			ca, _, _ := own.Files()
			if err := os.Rename(ca, files.CA); err != nil {
				t.Fatal(err)
			}
		}
	}
	expect := func(what, address string, trusted bool) {
		t.Helper()
		conn, dialing := files.Dial(t.Context(), "tcp", address)
		if dialing == nil {
			conn.Close()
		}
		response, asking := client.Get("https://" + address)
		if asking == nil {
			response.Body.Close()
		}
		for _, err := range []error{dialing, asking} {
			if trusted && err != nil || !trusted && !errors.As(err, new(*tls.CertificateVerificationError)) {
				t.Errorf("%s: %v", what, err)
			}
		}
	}
	old, trust := serve("127.0.0.1")
	trust()
	expect("the first authority", old, true)
	renewed, trust := serve("127.0.0.1")
	expect("an authority that is not in the file yet", renewed, false)
	trust()
	expect("the renewed authority", renewed, true)
	expect("an authority that has left the file", old, false)
	misnamed, trust := serve("elsewhere.invalid")
	trust()
	expect("a certificate for another host", misnamed, false)
}
