package conformance

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/tikv/client-go/v2/metrics"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// This shows the cause. The collapse itself takes 20,000 callers and gigabytes, and comes only in some runs.
func TestCallersOfOurWriterThatMissTheSameRangeShareALookUp(t *testing.T) {
	if knownbug.Expected(t, "A surge that meets `client/kv` before it knows its ranges can make it commit nothing") {
		return
	}
	const callers = 2000
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("load/1", "booked")
	db, now := must(kv.Open(s.context(), kv.Config{Control: s.ControlAddrs()})), s.now()
	defer db.Close()
	ctx, cancel := context.WithTimeout(t.Context(), slowPatience)
	defer cancel()
	lookUps := func() float64 {
		var m dto.Metric
		s.must(metrics.RegionCacheCounterWithGetCacheMissOK.Write(&m))
		return m.GetCounter().GetValue()
	}
	before := lookUps()
	s.Controls[0].Pause() // So that all of them come before the first answer, however many cores there are.
	var surge sync.WaitGroup
	for i := range callers {
		surge.Go(func() { _, _ = db.GetSnapshot(uint64(now)).Get(ctx, fmt.Append(nil, "load/", i)) })
	}
	time.Sleep(500 * time.Millisecond)
	s.Controls[0].Resume()
	surge.Wait()
	if made := lookUps() - before; made > callers/10 {
		t.Errorf("%d callers looked the same range up %.0f times", callers, made)
	}
}
