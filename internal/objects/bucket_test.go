package objects

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// A slowService has read what it is to store, and calls during before it stores it.
type slowService struct {
	gofakes3.Backend
	during atomic.Pointer[func()]
}

func (s *slowService) PutObject(bucket, key string, meta map[string]string, input io.Reader, size int64, conditions *gofakes3.PutConditions) (gofakes3.PutObjectResult, error) {
	if during := s.during.Swap(nil); during != nil {
		(*during)()
	}
	return s.Backend.PutObject(bucket, key, meta, input, size, conditions)
}

func (s *slowService) CopyObject(fromBucket, from, toBucket, to string, meta map[string]string) (gofakes3.CopyObjectResult, error) {
	return gofakes3.CopyObject(s, fromBucket, from, toBucket, to, meta)
}

func TestTheImageHasADirectoryToSpoolIn(t *testing.T) {
	recipe, err := os.ReadFile("../../deploy/Dockerfile")
	must(t, err)
	found := regexp.MustCompile(`(?s)FROM scratch\n.*--chown=(\S+) \S+ /tmp\n.*USER (\S+)`).FindSubmatch(recipe)
	if found == nil || string(found[1]) != string(found[2]) {
		t.Error("the image has no /tmp that belongs to its user")
	}
}

func TestMoveThatLandsLateInS3ReplacesNothing(t *testing.T) {
	service := &slowService{Backend: s3mem.New()}
	b := bucketOn(t, gofakes3.New(service).Server())
	must(t, service.CreateBucket("lake"))
	stage := func(name string) {
		spooled, err := b.Spool("test")
		must(t, err)
		defer spooled.Close()
		_, err = spooled.WriteString(name)
		must(t, err, b.Create(t.Context(), name, spooled))
	}
	// The first round's stale move is of a new file, and the second's of a rewritten one.
	for _, round := range []string{"1", "2"} {
		stale, later := "stale"+round, "later"+round
		stage(stale)
		stage(later)
		successor := make(chan error, 2)
		service.during.Store(new(func() {
			successor <- b.Move(t.Context(), stale, "file", "manifest")
			successor <- b.Move(t.Context(), later, "file", "manifest")
		}))
		// It may fail, since that copy has been replaced.
		if err := b.Move(t.Context(), stale, "file", "manifest"); len(successor) < 2 {
			t.Fatalf("the move stored nothing: %v", err)
		}
		got, err := b.Read(t.Context(), "file")
		must(t, <-successor, <-successor, err)
		if string(got) != later {
			t.Errorf("the file is %s, want %s", got, later)
		}
	}
}

// The service never reads the upload, which is how a connection looks that a firewall has forgotten.
func TestUploadToS3IsGivenUpOnceItHasStalled(t *testing.T) {
	ended := make(chan struct{})
	b := bucketOn(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ended }))
	defer close(ended)
	b.stallTimeout = 200 * time.Millisecond
	spooled, err := b.Spool("test")
	must(t, err)
	defer spooled.Close()
	must(t, spooled.Truncate(64<<20))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := b.Create(ctx, "file", spooled); !errors.Is(err, errStalled) {
		t.Errorf("the upload has ended with %v", err)
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
