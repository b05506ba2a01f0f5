package web

import (
	"fmt"
	"slices"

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
	if i := slices.IndexFunc(r.Zones, func(z adminapi.Zone) bool { return z.Down }); i >= 0 {
		return fmt.Sprintf("Zone %s is down.", r.Zones[i].Name)
	}
	if text := r.DescribeUnzoned(); text != "" {
		return "Zones are " + text + "."
	}
	if i := slices.IndexFunc(r.Zones, func(z adminapi.Zone) bool { return !z.LossSurvived }); i >= 0 {
		return fmt.Sprintf("The loss of zone %s would not be survived.", r.Zones[i].Name)
	}
	if text := r.Repair.Describe(); text != "" {
		return "Repair is " + text + "."
	}
	return ""
}
