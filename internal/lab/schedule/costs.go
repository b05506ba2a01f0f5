//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// A cost is what a test took when it was last recorded.
type cost struct {
	seconds float64
	cores   float64 // The mean, over all of its processes.
}

// brief is the cost of a test that the file does not list. A test is listed once it takes longer.
var brief = cost{seconds: 2, cores: 1}

// costs are by a test's key. They decide only when a test runs, so an entry that is stale or missing drops no test.
type costs map[string]cost

const costsHeader = "# Seconds and cores that each longer test takes. \"make test-costs\" writes this file.\n"

func readCosts(file string) (costs, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeader)) {
		var t test
		var c cost
		if _, err := fmt.Sscan(line, &t.suite, &t.dir, &t.name, &c.seconds, &c.cores); err != nil {
			return nil, fmt.Errorf("%s has the line %q: %w", file, line, err)
		}
		all[t.key()] = c
	}
	return all, nil
}

func (all costs) of(t test) cost {
	if c, ok := all[t.key()]; ok {
		return c
	}
	return brief
}

// update returns the costs with those of the tests that have passed.
func (all costs) update(results []result) costs {
	all = maps.Clone(all)
	for _, r := range results {
		switch {
		case r.err != nil:
		case r.seconds > brief.seconds:
			all[r.key()] = r.cost
		default:
			delete(all, r.key())
		}
	}
	return all
}

func (all costs) write(file string) error {
	text := []byte(costsHeader)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		text = fmt.Appendf(text, "%s %.0f %.1f\n", key, all[key].seconds, all[key].cores)
	}
	return os.WriteFile(file, text, 0o600)
}
