package bulk

import (
	"errors"
	"net"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Fence limits the locations that callers can make a store use. A nil one allows all.
type Fence struct {
	// Root is an absolute path or s3://BUCKET/PREFIX, within which a location must lie. If it is empty, none does.
	Root       string
	S3Endpoint string
	// Users may name any location, over loopback. They are those who have the store's rights anyway.
	Users []int

	trusted atomic.Value // The last connection that was found to be of such a user.
}

func (f *Fence) check(conn net.Conn, location *pb.Location) error {
	url := location.GetUrl()
	if f == nil || f.holds(url) && (location.GetS3Endpoint() == f.S3Endpoint || !strings.HasPrefix(url, "s3://")) {
		return nil
	}
	const advice = "start every store with a --backups that holds that location, and with the same --s3-endpoint"
	if len(f.Users) == 0 {
		return status.Errorf(codes.Aborted, "it may not use %s: %s", url, advice)
	}
	if f.trusted.Load() == conn {
		return nil
	}
	switch user, err := userAt(conn); {
	case errors.Is(err, errUnlisted):
		return status.Error(codes.Unavailable, err.Error())
	case err != nil:
		return status.Errorf(codes.Aborted, "it may not use %s, since it cannot tell which user asks (%v): %s", url, err, advice)
	case !slices.Contains(f.Users, user):
		return status.Errorf(codes.Aborted, "it may not use %s for user %d: run this as the stores' own user, or %s", url, user, advice)
	}
	f.trusted.Store(conn)
	return nil
}

// errUnlisted may pass, since the kernel's list of sockets changes while it is read.
var errUnlisted = errors.New("the caller's socket is not among those of this machine")

// userAt returns the user who has opened the other end of a connection over loopback.
//
//nolint:staticcheck // The lists are deprecated for being slow, and are read once for each connection.
func userAt(conn net.Conn) (int, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	v4, err := proc.NetTCP()
	if err != nil {
		return 0, err
	}
	v6, _ := proc.NetTCP6() // A kernel may have none.
	address := func(ip net.IP, port uint64) string { return (&net.TCPAddr{IP: ip, Port: int(port)}).String() }
	for _, s := range slices.Concat(v4, v6) {
		// A socket that has been closed has no inode, and is listed as root's.
		if s.Inode != 0 && address(s.LocalAddr, s.LocalPort) == conn.RemoteAddr().String() && address(s.RemAddr, s.RemPort) == conn.LocalAddr().String() {
			return int(s.UID), nil
		}
	}
	return 0, errUnlisted
}

func (f *Fence) holds(url string) bool {
	return f.Root != "" && !slices.Contains(strings.Split(url, "/"), "..") &&
		strings.HasPrefix(path.Clean(url)+"/", strings.TrimSuffix(path.Clean(f.Root), "/")+"/")
}
