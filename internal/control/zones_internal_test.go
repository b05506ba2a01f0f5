package control

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func TestARiskSaysWhenNodesOnlyLackAZone(t *testing.T) {
	for _, c := range []struct {
		zones []string
		want  string
	}{{[]string{"a", "b", "c"}, ""}, {[]string{"", "", ""}, "no --zone"}, {[]string{"a", "a", "a"}, "other zone"}} {
		var controls []adminapi.Control
		var captures []adminapi.Capture
		for _, zone := range c.zones {
			controls, captures = append(controls, adminapi.Control{Up: true, Zone: zone}), append(captures, adminapi.Capture{Up: true, Shard: "0/1", Zone: zone})
		}
		for _, risk := range []string{riskToControl("a", controls, len(controls)), riskToFeed("a", captures)} {
			if !strings.Contains(risk, c.want) || (risk == "") != (c.want == "") {
				t.Errorf("in the zones %q, the risk is %q", c.zones, risk)
			}
		}
	}
}
