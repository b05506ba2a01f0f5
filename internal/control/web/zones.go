package web

import (
	"fmt"
	"strings"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

type zone struct {
	adminapi.Zone
	Text string `json:"text"`
}

func (r Reading) zones() []zone {
	zones := []zone{}
	for _, z := range r.Zones {
		zones = append(zones, zone{z, z.Describe()})
	}
	return zones
}

// warnOfZones returns the one thing about zones and repair that the verdict should not leave out, or "".
func (r Reading) warnOfZones() string {
	var down, needed []string
	for _, z := range r.Zones {
		if z.Down {
			down = append(down, fmt.Sprintf("Zone %s is down.", z.Name))
		} else if !z.LossSurvived {
			needed = append(needed, z.Name)
		}
	}
	if len(down) > 0 {
		return strings.Join(down, " ")
	}
	if text := r.DescribeUnzoned(); text != "" {
		return "Zones are " + text + "."
	}
	if len(needed) > 0 {
		return fmt.Sprintf("The loss of zone %s would not be survived.", strings.Join(needed, " or "))
	}
	if text := r.Repair.Describe(); text != "" {
		return "Repair is " + text + "."
	}
	return ""
}
