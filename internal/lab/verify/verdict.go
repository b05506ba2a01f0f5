package verify

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/check"
	"github.com/rangefeed/rangefeed/internal/lab/history"
)

const searchTimeout = 30 * time.Second

// A Verdict is a check's report, with what the run went through.
type Verdict struct {
	check.Report
	Faults map[string]int `json:"faults"`
	// Commits counts by kind the transactions whose client saw them commit.
	Commits map[string]int `json:"commits"`
	Usage   []Usage        `json:"usage,omitzero"`
	Kept    string         `json:"kept,omitzero"`   // The directory with the history and logs.
	Repeat  string         `json:"repeat,omitzero"` // The command that repeats the run.
}

// Judge checks the histories of one run.
func Judge(histories ...*history.History) Verdict {
	v := Verdict{Report: check.Run(check.Options{SearchTimeout: searchTimeout, Workers: runtime.GOMAXPROCS(0)}, histories...),
		Faults: map[string]int{}, Commits: map[string]int{}}
	for _, h := range histories {
		for _, f := range h.Faults {
			v.Faults[f.Kind]++
		}
		for _, t := range h.Txns {
			if t.Outcome == history.Committed {
				v.Commits[t.Kind]++
			}
		}
	}
	return v
}

// Err is nil only for a pass. A search that timed out is not one.
func (v Verdict) Err() error {
	err := v.Report.Err()
	for _, r := range v.Results {
		if r.Timeouts > 0 {
			err = errors.Join(err, fmt.Errorf("%s is undecided: %d searches timed out", r.Name, r.Timeouts))
		}
	}
	return err
}

func (v Verdict) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "faults:  %s\ncommits: %s\n%s", tally(v.Faults), tally(v.Commits), v.Report)
	if len(v.Usage) > 0 {
		fmt.Fprintf(&b, "\n%-9s %-17s %14s %14s\n", "node", "median use of", "second quarter", "last quarter")
	}
	for _, u := range v.Usage {
		fmt.Fprintf(&b, "%-9s %-17s %14.0f %14.0f\n", u.Node, u.Resource, u.Early, u.Late)
	}
	if v.Kept != "" {
		fmt.Fprintf(&b, "\nThe history and the nodes' logs are in %s\nTo repeat the run: %s\n", v.Kept, v.Repeat)
	}
	return b.String()
}

func tally(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}
