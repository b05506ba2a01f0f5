package control

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/httpapi"
)

// postReplaceControl gives a control node's place to another peer address.
func (s *server) postReplaceControl(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	p.Require("from", "to")
	from, _ := p.String("from")
	to, given := p.String("to")
	if given && !dialable(to) {
		p.Fail(`"to" must be a peer address that the other control nodes can dial, of the form HOST:PORT`)
	}
	if err := p.Err(); err != nil {
		return err
	}
	if err := s.serving(); err != nil {
		return answer(w, nil, err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 3*quorumWait)
	defer cancel()
	peers, err := s.quorum.Replace(ctx, from, to)
	return answer(w, adminapi.Peers{Peers: peers}, err)
}

func dialable(address string) bool {
	u, err := url.Parse("//" + address)
	if err != nil || u.Host != address || len(address) > maxNameBytes {
		return false
	}
	port, err := strconv.ParseUint(u.Port(), 10, 16)
	return err == nil && port != 0 && u.Hostname() != "" && !net.ParseIP(u.Hostname()).IsUnspecified()
}
