package node

import (
	"net/http"
	"testing"
)

// To a plaintext address beyond loopback, a browser sends neither Origin nor Sec-Fetch-Site with the request for an image.
func TestAnImageOnAnotherSitesPageCannotCallAnInsecureNode(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	image := []string{"Host", "10.9.0.1:7500", "User-Agent", "Mozilla/5.0", "Accept", "image/avif,image/webp,image/*,*/*;q=0.8"}
	for _, referer := range [][]string{{"Referer", "http://10.9.0.2:8000/"}, nil} { // The page may withhold it.
		if code, _ := get(n, nil, "/metrics", append(referer, image...)...); code != http.StatusForbidden {
			t.Errorf("with %q, the node answered %d", referer, code)
		}
	}
}

func TestAnInsecureNodeStillAnswersItsOwnPageAndPrograms(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	for _, headers := range [][]string{
		{"Host", "10.9.0.1:7500", "User-Agent", "Mozilla/5.0", "Referer", "http://10.9.0.1:7500/"},
		{"Host", "10.9.0.1:7500", "User-Agent", "curl/8"},
		{"Host", "localhost:7500", "User-Agent", "Mozilla/5.0 WindowsPowerShell"},
	} {
		if code, _ := get(n, nil, "/metrics", headers...); code != http.StatusOK {
			t.Errorf("with %q, the node answered %d", headers, code)
		}
	}
}
