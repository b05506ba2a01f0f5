package control

import (
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rangefeed/rangefeed/internal/control/placement"
)

// A footing is judged by the latest footingReadings, which are a hearsayInterval apart.
const footingReadings = 5

// A footingMeter has the latest readings of this node's machine, the oldest first.
type footingMeter []footingReading

type footingReading struct {
	at      time.Time
	nearest time.Duration
	// coreSeconds counts those that this process has used, and those in which the machine was idle. It is zero except on Linux.
	coreSeconds float64
	counting    time.Duration // See oracle.Oracle.Counting.
}

func (s *server) readFooting() footingReading {
	return footingReading{at: time.Now(), nearest: s.quorum.Nearest(), coreSeconds: coreSeconds(), counting: s.oracle.Counting()}
}

func coreSeconds() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	machine, err := proc.Stat()
	var own syscall.Rusage
	if err != nil || syscall.Getrusage(syscall.RUSAGE_SELF, &own) != nil {
		return 0
	}
	return machine.CPUTotal.Idle + machine.CPUTotal.Iowait + time.Duration(own.Utime.Nano()+own.Stime.Nano()).Seconds()
}

// add returns the node's footing, and the share of its time in which it has counted votes.
func (m *footingMeter) add(last footingReading) (f placement.Footing, busy float64) {
	if *m = append(*m, last); len(*m) > footingReadings {
		*m = slices.Delete(*m, 0, 1)
	} else {
		return f, 0
	}
	first := (*m)[0]
	seconds := last.at.Sub(first.at).Seconds()
	f.Nearest = last.nearest
	for _, r := range *m {
		f.Nearest = min(f.Nearest, r.nearest)
	}
	if first.coreSeconds > 0 {
		f.Cores = max(last.coreSeconds-first.coreSeconds, 0) / seconds
	}
	return f, (last.counting - first.counting).Seconds() / seconds
}

// peerOnBetterFooting returns the peer with most cores of those that would serve much better than this node, if it is the oracle.
func (s *server) peerOnBetterFooting(own placement.Footing, busy float64) (peer string) {
	if !s.oracle.Active() {
		return ""
	}
	most := -1.0
	for _, shown := range s.quorum.Shown() {
		if theirs := placement.Footing(shown.Footing); theirs.Cores > most && theirs.Betters(own, busy) && s.fitToLead(shown) {
			peer, most = shown.Peer, theirs.Cores
		}
	}
	return peer
}
