package client

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"
)

// PauseRepair keeps control from beginning any move of a replica, until ResumeRepair or SlowRepair. Moves under way are finished.
func (a *Admin) PauseRepair(ctx context.Context) error {
	return a.repair(ctx, "pace", map[string]any{"paused": true})
}

// ResumeRepair ends a pause, and any limit that SlowRepair has set.
func (a *Admin) ResumeRepair(ctx context.Context) error {
	return a.repair(ctx, "pace", map[string]any{"paused": false})
}

// SlowRepair limits what control's own moves copy, on average and in the whole cluster.
func (a *Admin) SlowRepair(ctx context.Context, bytesPerSecond uint64) error {
	return a.repair(ctx, "pace", map[string]any{"paused": false, "bytes_per_second": bytesPerSecond})
}

// RepairWithoutZone has the replicas of a zone that is down replaced, even if that leaves their ranges in two zones.
// The order lasts until the zone returns, or until a call with end.
func (a *Admin) RepairWithoutZone(ctx context.Context, zone string, end bool) error {
	return a.repair(ctx, "without-zone", map[string]any{"zone": zone, "end": end})
}

func (a *Admin) repair(ctx context.Context, verb string, body map[string]any) error {
	return a.call(ctx, http.MethodPost, "/v1/repair/"+verb, body, &struct{}{})
}

// An Evacuation names one store, or all the stores of a zone.
type Evacuation struct {
	Store uint64 `json:"store,omitempty"`
	Zone  string `json:"zone,omitempty"`
	// End lets them lead again.
	End bool `json:"end,omitempty"`
}

// Evacuate has stores hand over their leaders, and keep their replicas. Status shows the progress.
func (a *Admin) Evacuate(ctx context.Context, e Evacuation) error {
	return a.call(ctx, http.MethodPost, "/v1/stores/evacuate", e, &struct{}{})
}

// LoseZone does LoseStore for each store of a zone that is down, and returns their ids. It may be repeated after an error.
func (a *Admin) LoseZone(ctx context.Context, zone string) (lost []uint64, err error) {
	const atOnce = 32 // Each call waits for the store's peers to report.
	status, err := a.Status(ctx)
	if err != nil {
		return nil, err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for _, s := range status.Stores {
		if s.Zone == zone && zone != "" && !s.Up && !s.CutOff {
			lost = append(lost, s.ID)
			g.Go(func() error { return a.LoseStore(ctx, s.ID) })
		}
	}
	if len(lost) == 0 {
		return nil, fmt.Errorf("no store of zone %q is down: `rangefeed status` lists the zones", zone)
	}
	return lost, g.Wait()
}
