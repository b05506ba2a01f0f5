package rpc

import (
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

func TestAPoolClosesItsConnectionsToAddressesThatHaveLeft(t *testing.T) {
	const lasting = "127.0.0.1:1"
	var newest string
	dial := func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) { return Dial(address, nil) }
	pool := NewPool(dial, func() []string { return []string{lasting, newest} })
	defer pool.Close()
	seen := map[*grpc.ClientConn]bool{}
	for port := 2; port < 50; port++ {
		newest = fmt.Sprint("127.0.0.1:", port)
		for _, address := range []string{lasting, newest} {
			conn, err := pool.Get(address)
			if err != nil {
				t.Fatal(err)
			}
			seen[conn] = true
		}
	}
	for conn := range seen {
		target := conn.Target()
		wanted := target == "passthrough:///"+lasting || target == "passthrough:///"+newest
		if open := conn.GetState() != connectivity.Shutdown; open != wanted {
			t.Errorf("the connection to %s is %s", target, conn.GetState())
		}
	}
}
