package node

import (
	"net/http"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// To a plaintext address beyond loopback, a browser sends neither Origin nor Sec-Fetch-Site with the request for an image.
func TestAnImageOnAnotherSitesPageCannotCallAnInsecureNode(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "Another site's page can make a browser call a node that runs with `--insecure`") {
		return
	}
	n := start(t, Config{})
	image := []string{"Host", "10.9.0.1:7500", "User-Agent", "Mozilla/5.0", "Accept", "image/avif,image/webp,image/*,*/*;q=0.8"}
	for _, referer := range [][]string{{"Referer", "http://10.9.0.2:8000/"}, nil} { // The page may withhold it.
		if code, _ := get(n, nil, "/metrics", append(referer, image...)...); code != http.StatusForbidden {
			t.Errorf("with %q, the node answered %d", referer, code)
		}
	}
}
