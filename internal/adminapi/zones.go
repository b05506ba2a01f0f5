package adminapi

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rangefeed/rangefeed/internal/version"
)

// A Zone is one zone's line of Status.
type Zone struct {
	Name     string `json:"name"`
	Stores   int    `json:"stores"`
	StoresUp int    `json:"stores_up"`
	Leaders  int    `json:"leaders"`
	// ToCopy is the sum of its stores'.
	ToCopy int `json:"to_copy,omitempty"`
	// Down says that fewer than half of its active stores are up. While it is Awaited, its replicas are not replaced.
	Down    bool `json:"down,omitempty"`
	Awaited bool `json:"awaited,omitempty"`
	// LossSurvived says that the ranges, control and the feed would all go on if the whole zone were lost now.
	// Otherwise Risks says what would not, or why that is not known.
	LossSurvived bool     `json:"loss_survived"`
	Risks        []string `json:"risks,omitempty"`
}

// Describe says how the zone is, and what its loss would do, as a person reads it.
func (z Zone) Describe() string {
	text := fmt.Sprintf("%d of %d stores up", z.StoresUp, z.Stores)
	if z.ToCopy > 0 {
		text += fmt.Sprintf(", and %s replicas too far behind to count", humanize.Comma(int64(z.ToCopy)))
	}
	switch {
	case z.Awaited:
		return "DOWN, with " + text + "; its replicas wait for it (see `rangefeed repair without-zone --help`)"
	case z.Down:
		return "DOWN, with " + text + "; its replicas are replaced in the other zones"
	case z.LossSurvived:
		return text + "; its loss would be survived"
	}
	return text + "; ITS LOSS WOULD NOT BE SURVIVED: " + strings.Join(z.Risks, "; ")
}

// Repair is what operators have said of the moves that control makes on its own.
type Repair struct {
	Paused bool `json:"paused,omitempty"`
	// BytesPerSecond is the limit for the whole cluster, or 0.
	BytesPerSecond uint64 `json:"bytes_per_second,omitempty"`
	// WithoutZones are down, and their replicas are replaced even in two zones.
	WithoutZones []string `json:"without_zones,omitempty"`
}

// Describe returns "" unless repair, which may be nil, is paused or slowed.
func (r *Repair) Describe() string {
	switch {
	case r == nil:
	case r.Paused:
		return "PAUSED: control moves no replica until `rangefeed repair resume`"
	case r.BytesPerSecond > 0:
		return fmt.Sprintf("SLOWED to %s a second, until `rangefeed repair resume`", humanize.IBytes(r.BytesPerSecond))
	}
	return ""
}

// DescribeUnzoned returns "" unless some stores have a zone and others lack one.
func (s *Status) DescribeUnzoned() string {
	const shown = 8
	if len(s.Unzoned) == 0 {
		return ""
	}
	advice := "restart %d with --zone, or remove them"
	if s.ClusterVersion < uint32(version.Fourth) {
		advice = "finalize the upgrade, which tells control the zones that %d may have been given already"
	}
	return fmt.Sprintf("NOT IN FORCE until every store has one: "+advice+", such as %v", len(s.Unzoned), s.Unzoned[:min(len(s.Unzoned), shown)])
}
