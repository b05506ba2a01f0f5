package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/disk"
)

// A run of a node lasts through any crashes, until the node is told to stop. A permit is for one
// run, so that a crash does not use it up while its holder has yet to stop the node.

// runFile has the number of the present run.
const runFile = "rangefeed.run"

// UnendedRun returns the run that a node would resume if it started from dir, or 0.
func UnendedRun(dir string) uint64 {
	text, _ := os.ReadFile(filepath.Join(dir, runFile)) // Without a number, a new run begins.
	run, _ := strconv.ParseUint(string(text), 10, 64)
	return run
}

// resumeRun sets Run. It never fails, since a node must be able to start on a full disk.
func (n *Node) resumeRun() {
	if n.Run = UnendedRun(n.Dir); n.Run != 0 {
		return
	}
	n.Run = rand.Uint64()
	f, err := os.Create(filepath.Join(n.Dir, runFile))
	if err == nil {
		_, err = fmt.Fprint(f, n.Run)
		err = errors.Join(err, f.Sync(), f.Close(), disk.SyncDir(n.Dir))
	}
	if err != nil {
		n.Log.Warn("cannot record this start, so a crash would use up a permit", "error", err)
	}
}

// EndRun records that the node has been told to stop.
func (n *Node) EndRun() {
	if err := errors.Join(os.RemoveAll(filepath.Join(n.Dir, runFile)), disk.SyncDir(n.Dir)); err != nil {
		n.Log.Warn("cannot record this stop, so release the node's permit if it has one", "error", err)
	}
}
