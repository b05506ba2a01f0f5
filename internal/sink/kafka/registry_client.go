package kafka

import (
	"net/http"
	"time"
)

const (
	// registryTimeout is how long a request, which may hold up a transaction and so its readers, waits for the registry.
	// Its connection is then given up, so one that has died in silence is replaced.
	registryTimeout = 30 * time.Second
	// quotaPause follows a request that was over the registry's quota, which hosted ones count by the second.
	quotaPause = time.Second
)

// RegistryClient returns the HTTP client for a Config.Registry.
func RegistryClient(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: withinQuota{transport}, Timeout: registryTimeout}
}

// withinQuota repeats a request that was over the quota. Failing would end the sink's connection, and the next would read every schema again.
type withinQuota struct{ http.RoundTripper }

func (q withinQuota) RoundTrip(request *http.Request) (*http.Response, error) {
	for {
		answer, err := q.RoundTripper.RoundTrip(request)
		if err != nil || answer.StatusCode != http.StatusTooManyRequests {
			return answer, err
		}
		if deadline, ok := request.Context().Deadline(); ok && time.Until(deadline) < 2*quotaPause {
			return answer, nil // So that the error names the cause.
		}
		_ = answer.Body.Close()
		select {
		case <-time.After(quotaPause):
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
		if request = request.Clone(request.Context()); request.GetBody != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}
