package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// launched is the instant that every time ago counts back from.
var launched = time.Now()

// timeAgo reads a negative duration, such as -5m. It returns zero for anything else.
func timeAgo(text string) time.Duration {
	d, _ := time.ParseDuration(text)
	return min(d, 0)
}

// An optionalTimestamp is a flag that is nil until it is given. It reads a time ago by this
// machine's clock alone, so it is for verbs that cannot ask the cluster whose history they mean.
type optionalTimestamp struct{ ts **client.Timestamp }

func (optionalTimestamp) Type() string { return "TIMESTAMP" }

func (o optionalTimestamp) String() string {
	if *o.ts == nil {
		return ""
	}
	return (*o.ts).String()
}

func (o optionalTimestamp) Set(text string) error {
	if ago := timeAgo(text); ago != 0 {
		*o.ts = new(client.LastBefore(launched.Add(ago)))
		return nil
	}
	ts, err := client.ParseTimestamp(text)
	*o.ts = &ts
	return err
}

// A clusterTime is an optionalTimestamp of a verb that calls settleTimes. The cluster's timestamps may be ahead of this machine's clock,
// or behind it. So a time ago takes the reading that gives or keeps more: the later for an interval's end, and otherwise the earlier.
type clusterTime struct {
	optionalTimestamp
	isEnd bool
	ago   time.Duration
}

func earlyTime(ts **client.Timestamp) *clusterTime {
	return &clusterTime{optionalTimestamp: optionalTimestamp{ts}}
}

func lateTime(ts **client.Timestamp) *clusterTime {
	return &clusterTime{optionalTimestamp: optionalTimestamp{ts}, isEnd: true}
}

// time lets settleTimes find c inside a flag that takes other values too.
func (c *clusterTime) time() *clusterTime { return c }

// Set leaves a time ago at the widest bound, so that no interval is refused before it is known.
func (c *clusterTime) Set(text string) error {
	switch c.ago = timeAgo(text); {
	case c.ago == 0:
		return c.optionalTimestamp.Set(text)
	case c.isEnd:
		*c.ts = new(timestamp.Max)
	default:
		*c.ts = new(client.Timestamp(0))
	}
	return nil
}

// settleTimes gives each time ago among a verb's flags its value. It asks for the cluster's present only if there is one.
func settleTimes(cmd *cobra.Command, present func(context.Context) (client.Timestamp, error)) error {
	var times []*clusterTime
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if v, ok := f.Value.(interface{ time() *clusterTime }); ok && v.time().ago != 0 {
			c := v.time()
			times, **c.ts = append(times, c), client.LastBefore(launched.Add(c.ago))
		}
	})
	if len(times) == 0 {
		return nil
	}
	now, err := present(cmd.Context())
	if err != nil {
		return err
	}
	waited := time.Since(launched) // The cluster's present at the launch was at most this far before now.
	for _, c := range times {
		if c.isEnd {
			**c.ts = max(**c.ts, client.LastBefore(now.Time().Add(c.ago)))
		} else {
			**c.ts = min(**c.ts, client.LastBefore(now.Time().Add(c.ago).Add(-waited)))
		}
	}
	return nil
}

// presentOf asks control for the present. An earlier release cannot say, which leaves only this machine's clock.
func presentOf(admin *client.Admin) func(context.Context) (client.Timestamp, error) {
	return func(ctx context.Context) (client.Timestamp, error) {
		now, err := admin.Clock(ctx)
		if refusal, ok := errors.AsType[*client.AdminError](err); ok && refusal.Status == http.StatusNotFound {
			return timestamp.At(time.Now()), nil
		}
		return now, err
	}
}
