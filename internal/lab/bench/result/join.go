package result

import "fmt"

const differencesMetric = "rangefeed_capture_join_differences_total"

// checkJoins fails a run in which a capture node's join disagreed with the stores. In shadow no consumer could tell.
func checkJoins(parts []*Part) error {
	for _, p := range parts {
		for _, u := range p.Usage {
			if u.Counters[differencesMetric] > 0 {
				reason := fmt.Sprintf("by second %d, its join differed from what the stores sent; read the file broken-promises in its directory", u.Second)
				return &BrokenError{"(a capture node)", reason}
			}
		}
	}
	return nil
}
