package horizon

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A crew deals out its slots by the rules of a group, but has no hold. The workers of a sink share its partitions so.
// Nothing in it need last: a worker that finds its crew gone begins another, and the others join that.

// forgetCrewAfter is how long all of a crew's workers may be silent, as they are while control is away.
const forgetCrewAfter = time.Minute

func reportToCrew(r *pb.HorizonRecord, report *pb.GroupReport, now timestamp.TS) (*pb.GroupAssignment, error) {
	living := slices.DeleteFunc(slices.Clone(r.Crews), func(c *pb.Crew) bool { return now.Sub(timestamp.TS(c.Group.Heard)) > forgetCrewAfter })
	i := slices.IndexFunc(living, func(c *pb.Crew) bool { return c.Name == report.Group && len(c.Group.Done) == int(report.CrewSize) })
	if i < 0 {
		if err := roomForCrew(living, report.Group); err != nil {
			return nil, err
		}
		i, living = len(living), append(living, &pb.Crew{Name: report.Group, Group: &pb.GroupRecord{Done: make([]uint64, report.CrewSize)}})
	}
	assignment := group{&pb.Hold{}, living[i].Group}.report(report, now)
	r.Crews = slices.DeleteFunc(living, func(c *pb.Crew) bool { return len(c.Group.Workers) == 0 })
	return assignment, nil
}

func roomForCrew(crews []*pb.Crew, name string) error {
	family, _, _ := strings.Cut(name, ".")
	related := 0
	for _, c := range crews {
		if strings.HasPrefix(c.Name+".", family+".") {
			related++
		}
	}
	if len(crews) >= maxGroups || related >= maxFamilyGroups {
		return fmt.Errorf("%w: at most %d sinks or other crews can have workers at once, and %d may share the part of the name before a dot; stop the workers of one",
			ErrGroupLimit, maxGroups, maxFamilyGroups)
	}
	return nil
}
