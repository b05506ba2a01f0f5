package bench

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/lab/affinity"
)

// divideCores moves this process onto the last few of its cores. It returns what moves
// the calling thread onto the others, for the nodes to be started from.
func divideCores(own int) (confine func() error, err error) {
	all, err := affinity.Allowed()
	if err != nil {
		return nil, err
	}
	if own >= len(all) {
		return nil, fmt.Errorf("--own-cores %d leaves the nodes none of the %d cores", own, len(all))
	}
	nodes, ours := all[:len(all)-own], all[len(all)-own:]
	return func() error { return affinity.Confine(0, nodes) }, affinity.ConfineProcess(ours)
}
