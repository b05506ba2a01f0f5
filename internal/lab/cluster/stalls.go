package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// Stalls take time from nodes, as a cloud's other tenants do. Each node loses a fixed share of its
// time: a fifth at the median, half at the 90th percentile and 72% at the worst, as on the worst day that was measured.
// The zero value takes none.
type Stalls struct {
	Roles []Role
	// Median is the length of one stall. The lengths are log-normal, with a p99 ten times as long.
	Median time.Duration
	// Percent, unless it is zero, is the share that every node loses instead.
	Percent int
}

// String, Set and Type make Stalls a flag, such as store,capture=3ms or control=5ms/75%.
func (s Stalls) String() string {
	if len(s.Roles) == 0 {
		return ""
	}
	var names []string
	for _, role := range s.Roles {
		names = append(names, string(role))
	}
	text := strings.Join(names, ",") + "=" + s.Median.String()
	if s.Percent > 0 {
		text += fmt.Sprintf("/%d%%", s.Percent)
	}
	return text
}

// Set reads what String returns.
func (s *Stalls) Set(text string) error {
	names, length, _ := strings.Cut(text, "=")
	length, share, fixed := strings.Cut(length, "/")
	median, err := time.ParseDuration(length)
	percent, _ := strconv.Atoi(strings.TrimSuffix(share, "%"))
	if fixed && (percent < 1 || percent > 99) {
		return fmt.Errorf("%q is not a share from 1%% to 99%%, as in control=5ms/75%%", share)
	}
	*s = Stalls{Median: median, Percent: percent}
	for name := range strings.SplitSeq(names, ",") {
		if err != nil || median < time.Millisecond || !slices.Contains([]Role{Control, Store, Capture}, Role(name)) {
			return fmt.Errorf("%q is not roles and a length of 1ms or more, such as store=3ms or store,control,capture=30ms", text)
		}
		s.Roles = append(s.Roles, Role(name))
	}
	return nil
}

// Type names the flag's value.
func (*Stalls) Type() string { return "ROLES=LENGTH" }

// stolenShare returns the share of its time that a node loses, if so many of its role lose less.
func stolenShare(quantile float64) float64 {
	between := func(from, to, low, high float64) float64 { return low + (high-low)*(quantile-from)/(to-from) }
	switch {
	case quantile < 0.5:
		return between(0, 0.5, 0.01, 0.2)
	case quantile < 0.9:
		return between(0.5, 0.9, 0.2, 0.52)
	}
	return between(0.9, 1, 0.52, 0.72)
}

// Stall keeps stalling the nodes until ctx ends. The seed chooses which lose most.
func (c *Cluster) Stall(ctx context.Context, s Stalls, seed uint64) {
	var stalling sync.WaitGroup
	order := rand.New(rand.NewPCG(seed, 0))
	for _, role := range s.Roles {
		nodes := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *Node) bool { return n.Role != role })
		for rank, i := range order.Perm(len(nodes)) {
			share, dice := stolenShare((float64(rank)+0.5)/float64(len(nodes))), rand.New(rand.NewPCG(seed, order.Uint64()))
			share = cmp.Or(float64(s.Percent)/100, share)
			meanGap := float64(s.Median) * math.Exp(0.5) * (1 - share) / share
			stalling.Go(func() {
				for sleep.For(ctx, time.Duration(meanGap*dice.ExpFloat64())) {
					nodes[i].current().stall(ctx, time.Duration(float64(s.Median)*math.Exp(dice.NormFloat64())))
				}
			})
		}
	}
	stalling.Wait()
}

// stall stops the process for a while. It does not end a pause that has begun before or meanwhile.
func (p *process) stall(ctx context.Context, length time.Duration) {
	if p == nil {
		return
	}
	p.signal(syscall.SIGSTOP)
	sleep.For(ctx, length)
	p.pausing.Lock()
	defer p.pausing.Unlock()
	if !p.paused || p.told.Load() {
		p.signal(syscall.SIGCONT)
	}
}
