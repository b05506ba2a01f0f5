package node

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/version"
)

func TestOnlyNodesAreAskedForTheirVersion(t *testing.T) {
	n := start(t, Config{Versions: version.Range{Oldest: 1, Newest: 2}})
	for name, c := range map[string]struct {
		headers []string
		want    codes.Code
		words   string
	}{
		"a consumer":                   {},
		"a node of the release before": {headers: []string{version.Header, "1/1-1"}},
		"a node without versions":      {[]string{callerStampKey, "0-0"}, codes.FailedPrecondition, "before cluster versions"},
		"a node two releases later":    {[]string{version.Header, "0/3-4"}, codes.FailedPrecondition, "only cluster versions 3 to 4"},
		"a node that has heard more":   {[]string{version.Header, "2/1-2"}, codes.Unavailable, "yet to hear"},
	} {
		for _, agent := range []string{"rangefeed-wire/1", "rangefeed-wire/99"} {
			err := checkHealth(metadata.AppendToOutgoingContext(t.Context(), c.headers...), dial(t, n, nil, grpc.WithUserAgent(agent)))
			if got := status.Convert(err); got.Code() != c.want || !strings.Contains(got.Message(), c.words) {
				t.Errorf("%s gets %v", name, err)
			}
		}
	}
}

func TestADirectoryGoesBackToAnEarlierReleaseOnlyUntilItsVersionRises(t *testing.T) {
	dir, earlier, later := t.TempDir(), version.Range{Oldest: 1, Newest: 1}, version.Range{Oldest: 1, Newest: 2}
	for _, v := range []version.Cluster{1, 2} {
		state, err := claimDir(dir, "store", later)
		if err != nil || state.Active() != v-1 {
			t.Fatalf("before version %d: %v, %v", v, state, err)
		}
		if err := state.Raise(v); err != nil {
			t.Fatal(err)
		}
		if _, err := claimDir(dir, "store", earlier); (err == nil) != earlier.Has(v) {
			t.Errorf("at version %d the earlier release gets %v", v, err)
		}
	}
}
