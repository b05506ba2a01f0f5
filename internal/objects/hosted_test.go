package objects

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucketOn returns the bucket "lake" of a service.
func bucketOn(t *testing.T, service http.Handler) *bucket {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1"} {
		t.Setenv(name, value)
	}
	server := httptest.NewServer(service)
	t.Cleanup(server.Close)
	b, err := newBucket("lake/kv", server.URL)
	must(t, err)
	return b
}

func TestSlowTransferHasNoDeadlineWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.New("s3.invalid", &minio.Options{Region: "us-east-1", Transport: slowLink{}, Creds: credentials.NewStaticV4("test", "test", "")})
		must(t, err)
		b, began := &bucket{client: client, name: "lake", stallTimeout: stallTimeout}, time.Now()
		honoured.Store(condition{client.EndpointURL().String(), b.name, "If-None-Match"}, nil) // This service keeps nothing.
		must(t, b.Write(t.Context(), "file", make([]byte, slowFileBytes)))
		uploaded := time.Now()
		data, err := b.Read(t.Context(), "file")
		if up, down := uploaded.Sub(began), time.Since(uploaded); err != nil || len(data) != slowFileBytes || min(up, down) < time.Hour {
			t.Errorf("the upload took %s, and the download of %d bytes %s: %v", up, len(data), down, err)
		}
	})
}

const slowFileBytes = 8 << 20

// A slowLink stands for a service that is reached at two kilobytes a second.
type slowLink struct{ io.Reader }

func (l slowLink) Read(piece []byte) (int, error) {
	n, err := l.Reader.Read(piece)
	time.Sleep(time.Duration(n) * time.Second / 2000)
	return n, err
}

func (slowLink) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	answer := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Header: http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}}
	if r.Method == http.MethodPut {
		_, err = io.Copy(io.Discard, slowLink{r.Body})
	} else {
		answer.Body = io.NopCloser(io.MultiReader(slowLink{bytes.NewReader(make([]byte, slowFileBytes))}, endOf{r}))
	}
	return answer, cmp.Or(err, r.Context().Err())
}

// endOf ends a body with an error if its request has been given up.
type endOf struct{ *http.Request }

func (e endOf) Read([]byte) (int, error) { return 0, cmp.Or(e.Context().Err(), io.EOF) }

func TestMoveLeavesNoVersionOfTheStagedFile(t *testing.T) {
	for _, forbidden := range []bool{false, true} {
		service := s3mem.New()
		must(t, service.CreateBucket("lake"), service.SetVersioningConfiguration("lake", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
		fake := gofakes3.New(service).Server()
		b := bucketOn(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if forbidden && r.URL.Query().Has("versionId") {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			fake.ServeHTTP(w, r)
		}))
		must(t, b.Write(t.Context(), "staged", []byte("rows")), b.Move(t.Context(), "staged", "file", "manifest"))
		names, err := b.List(t.Context(), "", "")
		must(t, err)
		all, err := service.ListBucketVersions("lake", nil, nil)
		must(t, err)
		if !slices.Equal(names, []string{"file"}) || !forbidden && len(all.Versions) != 1 {
			t.Errorf("with deleting a version forbidden: %t, the bucket has %v in %d versions", forbidden, names, len(all.Versions))
		}
	}
}

func TestKeysThatCannotBeRenewedAreWaitedFor(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	keys := keysFrom(&credentials.FileAWSCredentials{Filename: file, Profile: "default"})
	if got, err := keys.GetWithContext(nil); err != nil || !got.SignerType.IsAnonymous() {
		t.Fatalf("a service that needs no keys cannot be used: %v", err)
	}
	for _, id := range []string{"first", "second"} {
		must(t, os.WriteFile(file, []byte("[default]\naws_secret_access_key=secret\naws_access_key_id="+id), 0o600))
		if got, err := keys.GetWithContext(nil); err != nil || got.AccessKeyID != id {
			t.Fatalf("the key is %q, want %s: %v", got.AccessKeyID, id, err)
		}
		must(t, os.Remove(file))
		keys.Expire()
		if _, err := keys.GetWithContext(nil); err == nil || errors.As(err, new(RefusedError)) {
			t.Fatalf("without keys to renew, a request must fail and be tried again, but got %v", err)
		}
	}
}

func TestLocationThatCannotWorkIsRefusedAtOnce(t *testing.T) {
	for _, c := range []struct {
		location, endpoint string
		works              bool
	}{
		{"s3://lake/kv", "http://127.0.0.1:1/", true},
		{"s3://lake/kv", "http://127.0.0.1:1/lake", true},
		{"s3://lake/kv", "http://127.0.0.1:1/storage/v1/s3", false},
		{"s3://lake--usw2-az1--x-s3/kv", "http://127.0.0.1:1", false},
	} {
		if _, _, err := Open(c.location, c.endpoint); (err == nil) != c.works {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestOnlyAnAnswerThatNeedsAPersonIsARefusal(t *testing.T) {
	for code, want := range map[string]bool{
		"AuthorizationHeaderMalformed": true, "PermanentRedirect": true, "KeyTooLongError": true, "KMS.DisabledException": true, "AllAccessDisabled": true, "InvalidArgument": true,
		"InvalidRequest": true, "UnsupportedSignature": true, "NoSuchAccessPoint": true, "RequestTimeTooSkewed": false, "ConditionalRequestConflict": false, "BadDigest": false, "IncompleteBody": false,
	} {
		b := bucketOn(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusBadRequest)
		}))
		if err := b.Write(t.Context(), "file", nil); err == nil || errors.As(err, new(RefusedError)) != want {
			t.Errorf("%s gives %v, and should be a refusal: %t", code, err, want)
		}
	}
	if _, err := newBucket("my lake/kv", "http://127.0.0.1"); err == nil {
		t.Error("a name that no request can have is taken for a bucket's")
	}
}

func TestAProxysAnswerIsJudgedByItsStatus(t *testing.T) {
	judged := func(status int) error { return new(bucket).classify("file", minio.ErrorResponse{StatusCode: status}) }
	for status, lasts := range map[int]bool{301: true, 405: true, 407: true, 411: true, 501: true, 307: false, 429: false, 502: false, 504: false} {
		if errors.As(judged(status), new(RefusedError)) != lasts {
			t.Errorf("%d should be a refusal: %t", status, lasts)
		}
	}
	if !errors.Is(judged(http.StatusGatewayTimeout), ErrTooSlow) {
		t.Error("a proxy's timeout is no reason for smaller files")
	}
}
