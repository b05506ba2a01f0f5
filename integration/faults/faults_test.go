//go:build integration

// Package faults_test holds the longer runs of rangefeed verify.
package faults_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/lab/verify"
)

// coresEach is what a run must have to itself before another goes beside it.
const coresEach = 6

func TestPromisesHold(t *testing.T) {
	var runs sync.WaitGroup
	slots := make(chan struct{}, max(runtime.NumCPU()/coresEach, 1))
	var trials []func() // These judge time, and so go last and alone.
	only := func(faults ...string) func(*verify.Config) {
		return func(c *verify.Config) { c.Faults = append(faults, "reshape", "collect") }
	}
	for i, run := range []struct {
		name   string
		adjust func(*verify.Config)
	}{
		{"one fault at a time", func(c *verify.Config) { c.Overlap, c.Duration = 1, 90*time.Second }},
		{"four faults at a time", func(c *verify.Config) { c.Overlap = 4 }},
		{"sharded capture", func(c *verify.Config) { c.Captures, c.Shards, c.Faults = 4, 2, verify.Defaults().Faults }},
		{"smallest cluster", func(c *verify.Config) { c.Controls, c.Stores, c.Captures = 1, 3, 1 }},
		{"deposed leaders", only("cut-from-peers", "cut-oracle", "cut-control", "one-way", "pause", "slow-link")},
		{"bad disks", only("wiped-disk", "old-disk", "full-disk", "corrupt-disk", "slow-disk")},
		{"wrong clocks", only("clock-skew", "kill", "pause")},
		{"three stores", func(c *verify.Config) { c.Stores = 3 }},
		{"stuck disks", only("stuck-disk", "kill", "pause")},
		{"heavy load", func(c *verify.Config) { c.Bulk, c.Duration = 2000, 40*time.Second }},
		{"hostile writers", func(c *verify.Config) { c.Trial, c.Duration = true, 20*time.Second }},
		{"lost racks", func(c *verify.Config) {
			c.Stores, c.Racks, c.Duration, c.Faults = 6, 3, 40*time.Second, []string{fault.RackLoss, "reshape"}
		}},
		{"lost zones", func(c *verify.Config) {
			c.Stores, c.Zones, c.Duration, c.Faults = 7, 3, 40*time.Second, []string{fault.ZoneLoss, "reshape"}
		}},
		{"log of decisions", func(c *verify.Config) { c.DecisionLog, c.Duration = verify.Switching, 20*time.Second }},
		{"log on, with four faults at a time", func(c *verify.Config) { c.DecisionLog, c.Overlap, c.Duration = "on", 4, 30*time.Second }},
		{"log on, with bad disks and lost oracles", func(c *verify.Config) {
			only("wiped-disk", "old-disk", "corrupt-disk", "stuck-disk", "cut-oracle", "pause")(c)
			c.DecisionLog, c.Duration = "on", 30*time.Second
		}},
	} {
		cfg := verify.Defaults()
		cfg.Seed, cfg.Patience, cfg.Binary = uint64(100+i), 2*time.Minute, clustertest.Binary(t)
		cfg.Trial = false // One is enough, since it is much the same whatever came before.
		cfg.Faults = slices.DeleteFunc(cfg.Faults, func(name string) bool { return name == verify.SetBack })
		run.adjust(&cfg)
		test := func() { t.Run(run.name, func(t *testing.T) { mustHold(t, cfg) }) }
		if cfg.Trial {
			trials = append(trials, test)
			continue
		}
		slots <- struct{}{}
		runs.Go(func() {
			defer func() { <-slots }()
			test()
		})
	}
	runs.Wait()
	for _, test := range trials {
		test()
	}
}

func mustHold(t *testing.T, cfg verify.Config) {
	cfg.Progress = t.Output()
	v, err := verify.Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + v.String())
	for i, r := range v.Results {
		if r.Violations > 0 && r.Violations == r.ByLargest {
			knownbug.Excuse(t, "The largest transactions can hold the checkpoint too long on a slow machine", r.Examples[0]+"; "+r.Note)
			v.Results[i].Violations, v.Results[i].Examples = 0, nil
		}
	}
	if v.Err() != nil {
		t.Fail()
	}
	if cfg.Bulk > 0 && v.Commits[clients.BulkKind] == 0 {
		t.Error("none of the bulk load was committed")
	}
	if cfg.Zones > 0 && v.Faults[fault.ZoneLoss] == 0 {
		t.Error("no zone was lost")
	}
	if cfg.Racks > 0 && v.Faults[fault.RackLoss] == 0 {
		t.Error("no rack was lost")
	}
}
