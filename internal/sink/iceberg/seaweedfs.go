package iceberg

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// isSeaweedFS knows that catalog by the location of a metadata file.
var isSeaweedFS = regexp.MustCompile(`/v[0-9]+\.metadata\.json$`).MatchString

// Before this release, SeaweedFS accepts two updates of a table that race, and keeps only one. The sink's log mends its own, but nothing shows a user's lost tag.
const safeMajor, safeMinor = 4, 42

var seaweedRelease = regexp.MustCompile(`^SeaweedFS .*\b([0-9]+)\.([0-9]+)\b`)

// checkRelease refuses a SeaweedFS that does not say that it is safe. Only its S3 service gives the release, which it does without keys.
func (c *catalog) checkRelease(ctx context.Context, t *loaded) error {
	endpoint := c.s3Endpoint(t)
	if c.cfg.NoTags || endpoint == "" || !isSeaweedFS(t.MetadataLocation) {
		return nil
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: catalogTimeout}).Do(r)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	server := response.Header.Get("Server")
	remedy := "have any proxy before its S3 service pass on the header Server"
	if parts := seaweedRelease.FindStringSubmatch(server); parts != nil {
		major, _ := strconv.Atoi(parts[1])
		minor, _ := strconv.Atoi(parts[2])
		if slices.Compare([]int{major, minor}, []int{safeMajor, safeMinor}) >= 0 {
			return nil
		}
		remedy = "upgrade it"
	} else if response.StatusCode >= http.StatusInternalServerError { // A proxy answers so while the service is down.
		return fmt.Errorf("the S3 service answers with %s", response.Status)
	}
	return sink.Fatal(fmt.Errorf("SeaweedFS before %d.%d can lose a tag or a branch that is made as the sink commits, and this one calls itself %q; "+
		"%s, or give the sink --no-tags if nobody will tag or branch its tables", safeMajor, safeMinor, server, remedy))
}
