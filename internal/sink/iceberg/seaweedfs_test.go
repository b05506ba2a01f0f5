package iceberg

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyASeaweedFSThatKeepsRacingTagsIsTaken(t *testing.T) {
	t.Parallel()
	const seaweed, other = "s3://lake/a/kv/metadata/v3.metadata.json", "s3://lake/a/kv/metadata/00003-a1b2.metadata.json"
	for _, test := range []struct {
		metadata, server string
		status           int
		want             string
		fatal            bool
	}{
		{seaweed, "SeaweedFS 30GB 4.18", http.StatusForbidden, "upgrade it", true},
		{seaweed, "SeaweedFS 8000GB 3.99", http.StatusOK, "upgrade it", true},
		{seaweed, "SeaweedFS 30GB 4.41", http.StatusForbidden, "upgrade it", true},
		{seaweed, "SeaweedFS 30GB 4.42", http.StatusForbidden, "<nil>", false},
		{seaweed, "SeaweedFS 8000GB 5.01", http.StatusForbidden, "<nil>", false},
		{seaweed, "nginx/5.22.1", http.StatusForbidden, "pass on the header Server", true},
		{seaweed, "nginx", http.StatusBadGateway, "502", false},
		{other, "SeaweedFS 30GB 4.18", http.StatusForbidden, "<nil>", false},
	} {
		s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Server", test.server)
			w.WriteHeader(test.status)
		}))
		c := &catalog{cfg: Config{S3Endpoint: s3.URL}, properties: map[string]string{}}
		err := c.checkRelease(t.Context(), &loaded{MetadataLocation: test.metadata})
		if s3.Close(); !strings.Contains(fmt.Sprint(err), test.want) || (err != nil && isFatal(err)) != test.fatal {
			t.Errorf("%+v gives %v", test, err)
		}
	}
}
