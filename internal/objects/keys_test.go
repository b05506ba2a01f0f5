package objects

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const profiles = `
[default]
region = us-east-1
[profile own]
aws_access_key_id = own
aws_secret_access_key = secret
[profile role]
role_arn = arn:aws:iam::123456789012:role/lake
source_profile = own
[profile failing]
credential_process = false
`

func TestTheMachinesRoleDoesNotStandInForAProfile(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config")
	must(t, os.WriteFile(config, []byte(profiles), 0o600))
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", config)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", config+".absent")
	var signed atomic.Value
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		id, _, _ := strings.Cut(credential, "/")
		signed.Store(id)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer service.Close()
	for profile, want := range map[string]struct {
		id      string
		refused bool
	}{"": {id: "machine"}, "own": {id: "own"}, "role": {refused: true}, "misspelt": {refused: true}, "failing": {}} {
		t.Setenv("AWS_PROFILE", profile)
		signed.Store("")
		machine := &credentials.Static{Value: credentials.Value{AccessKeyID: "machine", SecretAccessKey: "secret", SignerType: credentials.SignatureV4}}
		b, err := newBucketWith("lake", service.URL, "us-east-1", ambientKeys(machine))
		must(t, err)
		err = b.removeVersion(t.Context(), "file", "")
		if signed.Load() != want.id || (err == nil) != (want.id != "") || errors.As(err, new(RefusedError)) != want.refused {
			t.Errorf("with the profile %q, it has signed as %q: %v", profile, signed.Load(), err)
		}
	}
}

func TestTheEndpointIsTheFlagsOrElseTheEnvironments(t *testing.T) {
	for _, c := range []struct{ flag, ofS3, ofAll, want string }{
		{"", "", "http://all.invalid", "all.invalid"},
		{"", "http://s3.invalid", "http://all.invalid", "s3.invalid"},
		{"http://flag.invalid", "http://s3.invalid", "", "flag.invalid"},
	} {
		t.Setenv("AWS_ENDPOINT_URL_S3", c.ofS3)
		t.Setenv("AWS_ENDPOINT_URL", c.ofAll)
		b, err := newBucketWith("lake", c.flag, "", credentials.NewStaticV4("test", "test", ""))
		if must(t, err); b.client.EndpointURL().Host != c.want {
			t.Errorf("%+v: it would ask %s", c, b.client.EndpointURL())
		}
	}
}
