package tikv

import (
	"net"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/agent"
)

type connFrom struct {
	net.Conn
	address net.TCPAddr
}

func (c *connFrom) RemoteAddr() net.Addr { return &c.address }

func TestWritersAreToldApartByCertificateAndHostOrElseByConnection(t *testing.T) {
	from := func(host byte, port int) net.Conn {
		return &connFrom{address: net.TCPAddr{IP: net.IPv4(10, 0, 0, host), Port: port}}
	}
	first, second, reopened, elsewhere := from(1, 1), from(1, 2), from(1, 1), from(2, 1)
	if writerOf(first, "billing") != writerOf(second, "billing") {
		t.Error("two connections of one process are two writers")
	}
	if billing := writerOf(first, "billing"); billing == writerOf(second, "loads") || billing == writerOf(elsewhere, "billing") {
		t.Error("another certificate or host is the same writer")
	}
	if plain := writerOf(first, ""); plain != writerOf(first, "") || plain == writerOf(second, "") || plain == writerOf(reopened, "") {
		t.Error("without certificates, a writer is not a connection")
	}
}

func TestAnOriginIsAHostWhateverTheConnectionAndCertificate(t *testing.T) {
	from := func(host byte, port int, caller string) sender {
		return senderOf(&connFrom{address: net.TCPAddr{IP: net.IPv4(10, 0, 0, host), Port: port}}, caller)
	}
	if first := from(1, 1, "").origin; first == 0 || first != from(1, 2, "billing").origin || first == from(2, 1, "").origin {
		t.Error("an origin is not a host")
	}
}

func TestOnlyAWriterWithASecretKeepsItsFirstName(t *testing.T) {
	before, after := sender{owner: ownerOf("first")}, sender{owner: ownerOf("second")}
	secret, source := agent.NewOwnerTag(), agent.OwnerSource("first")
	// Stores that ignore the source compute this one, and may share a cluster with ours.
	owner := before.ownerWith(&kvrpcpb.Context{ResourceGroupTag: secret})
	if own := (&kvrpcpb.Context{ResourceGroupTag: secret, RequestSource: source}); before.ownerWith(own) != owner || after.ownerWith(own) != owner {
		t.Error("one writer is two owners")
	}
	for _, tag := range [][]byte{nil, agent.NewOwnerTag()} {
		if got := after.ownerWith(&kvrpcpb.Context{ResourceGroupTag: tag, RequestSource: source}); got == owner || got == before.ownerWith(nil) {
			t.Errorf("with the tag %q, a writer passes for another", tag)
		}
	}
}
