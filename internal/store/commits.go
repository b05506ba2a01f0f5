package store

import (
	"net/http"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store/transport"
)

func (p *process) serveCommits(w http.ResponseWriter, r *http.Request) error {
	s, err := p.running()
	if err != nil {
		return httpapi.Unavailable("this store is starting or stopping")
	}
	return p.writers.ServeCommits(w, r, s, node.Unmeter)
}

// Receiver implements tikv.CommitStore.
func (s *store) Receiver() *transport.Receiver { return s.receiver }
