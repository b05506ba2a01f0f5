package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"testing"
)

func FuzzAnyReplyIsReadAsAnErrorWithItsStatus(f *testing.F) {
	seed, err := io.ReadAll(Unavailable("no quorum").Response().Body)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add([]byte(`{"error":{"code":"resume_too_old","horizon":"9"}}`))
	f.Add([]byte("<html>a proxy's page"))
	f.Fuzz(func(t *testing.T, body []byte) {
		e := ReadError(&http.Response{StatusCode: http.StatusGone, Body: io.NopCloser(bytes.NewReader(body))})
		if e.Status != http.StatusGone {
			t.Fatalf("%q became %d: %v", body, e.Status, e)
		}
	})
}
