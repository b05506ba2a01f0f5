package objects

import (
	"cmp"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

func TestServiceThatIgnoresAConditionIsRefused(t *testing.T) {
	for _, ignored := range []string{"If-None-Match", "If-Match"} {
		honoured.Clear() // An earlier service may have had the same port.
		service := s3mem.New()
		must(t, service.CreateBucket("lake"))
		fake := gofakes3.New(service).Server()
		b := bucketOn(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del(ignored)
			fake.ServeHTTP(w, r)
		}))
		err := b.Write(t.Context(), "file", []byte("first"))
		if err := b.Write(t.Context(), "file", []byte("stale")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("without %s, a second write of a file gives %v", ignored, err)
		}
		err = cmp.Or(err, b.Write(t.Context(), "staged", []byte("second")), b.Move(t.Context(), "staged", "file", "manifest"))
		if !errors.As(err, new(RefusedError)) || !strings.Contains(err.Error(), "ignores "+ignored) {
			t.Errorf("a service that ignores %s gives %v", ignored, err)
		}
	}
}
