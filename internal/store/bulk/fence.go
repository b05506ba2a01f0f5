package bulk

import (
	"path"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Fence limits the locations that callers can make a store use. A nil one allows all.
type Fence struct {
	// Root is an absolute path or s3://BUCKET/PREFIX, within which a location must lie. If it is empty, none does.
	Root       string
	S3Endpoint string
}

func (f *Fence) check(location *pb.Location) error {
	url := location.GetUrl()
	if f == nil || f.holds(url) && (location.GetS3Endpoint() == f.S3Endpoint || !strings.HasPrefix(url, "s3://")) {
		return nil
	}
	return status.Errorf(codes.Aborted, "it may not use %s: start every store with a --backups that holds that location, and with the same --s3-endpoint", url)
}

func (f *Fence) holds(url string) bool {
	return f.Root != "" && !slices.Contains(strings.Split(url, "/"), "..") &&
		strings.HasPrefix(path.Clean(url)+"/", strings.TrimSuffix(path.Clean(f.Root), "/")+"/")
}
