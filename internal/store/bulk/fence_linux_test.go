package bulk

import (
	"net"
	"os"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestOnlyTheStoresOwnUsersChooseItsLocations(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	check := func(users ...int) (err error) {
		for range 3 { // As a backup would.
			if err = (&Fence{Users: users}).check(conn, &pb.Location{Url: "/mnt/backups"}); status.Code(err) != codes.Unavailable {
				break
			}
		}
		return err
	}
	if err := check(os.Geteuid()); err != nil {
		t.Errorf("the store's own user is told: %v", err)
	}
	if err := check(os.Geteuid() + 1); status.Code(err) != codes.Aborted {
		t.Errorf("another user is told: %v", err)
	}
	if caller.Close(); check(0) == nil {
		t.Error("a caller that has hung up passes for root")
	}
}
