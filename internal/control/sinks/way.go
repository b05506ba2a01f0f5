package sinks

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A process that cannot get a commit in between those of an earlier one asks that one to stand still. No answer depends
// on it, since the destination fences. The request runs out by itself, so one from a process that dies does little harm.

// AskForWay keeps a request, unless a later run's is still in force.
func AskForWay(r *pb.SinksRecord, req *pb.AttendSinkRequest, now timestamp.TS) {
	if i, found := search(r, req.Run.Name); found && WayToGive(r, req.Run, now) == 0 {
		while := min(time.Duration(req.WantsWayMs)*time.Millisecond, pb.MaxSinkWay)
		r.Sinks[i].WayFor, r.Sinks[i].WayUntil = min(req.Run.Started, uint64(now)), uint64(now.Add(while))
	}
}

// WayToGive returns for how many more milliseconds a run is to commit nothing. One that has yet to own its destination gives no start, and no way.
func WayToGive(r *pb.SinksRecord, run *pb.SinkRun, now timestamp.TS) uint32 {
	i, found := search(r, run.Name)
	if !found || run.Started == 0 || run.Started >= r.Sinks[i].WayFor || uint64(now) >= r.Sinks[i].WayUntil {
		return 0
	}
	return uint32(min(timestamp.TS(r.Sinks[i].WayUntil).Sub(now), pb.MaxSinkWay).Milliseconds())
}
