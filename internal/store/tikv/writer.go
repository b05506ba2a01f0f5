package tikv

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"net"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/agent"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// writerSeed keeps clients from choosing names whose hashes collide.
var writerSeed = maphash.MakeSeed()

// A sender is all that a store knows of where a request came from.
type sender struct {
	writer txn.Writer
	owner  txn.Owner
	origin txn.Origin
}

func senderOf(conn net.Conn, caller string) sender {
	return sender{writerOf(conn, caller), ownerOf(caller), originOf(conn)}
}

func originOf(conn net.Conn) txn.Origin {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // Addresses that have no host are one origin.
	return txn.Origin(max(maphash.String(writerSeed, host), 1))
}

// writerOf tells writers apart by their certificate's name and their host, since TiKV's
// Go client spreads a transaction over several connections. Without certificates,
// nothing but the connection shows that two requests have one sender.
func writerOf(conn net.Conn, caller string) txn.Writer {
	who := struct {
		caller, address string
		conn            net.Conn
	}{caller, conn.RemoteAddr().String(), conn}
	if host, _, err := net.SplitHostPort(who.address); err == nil && caller != "" {
		who.address, who.conn = host, nil
	}
	return txn.Writer(max(maphash.Comparable(writerSeed, who), 1))
}

// ownerOf leaves the host out, since a client may reach two stores from different addresses.
func ownerOf(caller string) txn.Owner {
	if caller == "" {
		return 0
	}
	return hashOwner([]byte(caller))
}

// ownerWith returns the owner of a request. A secret in its context sets its
// writer apart from all others, so that writer may go by whichever name it likes.
func (s sender) ownerWith(context *kvrpcpb.Context) txn.Owner {
	tag := context.GetResourceGroupTag()
	if !agent.IsOwnerTag(tag) {
		return s.owner
	}
	if name, ok := agent.OwnerName(context.GetRequestSource()); ok {
		s.owner = ownerOf(name)
	}
	return hashOwner(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(s.owner)), tag...))
}

func hashOwner(name []byte) txn.Owner {
	sum := sha256.Sum256(name)
	return txn.Owner(max(binary.BigEndian.Uint64(sum[:]), 1))
}
