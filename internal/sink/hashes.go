package sink

import (
	"errors"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// canonicalHashes is in Progress.Requires if the mask hash goes by a field's meaning. d2c6d7c4 went by its spelling, and a destination keeps the form that it has.
const canonicalHashes = "canonical hashes"

var errTwoHashForms = errors.New("this sink's partitions were begun by different releases, whose masks hash objects and numbers differently; load a new destination")

// chooseHashes comes before a connection reads any value. All partitions and tables of a destination have one form, so that they join.
func (s *partitions) chooseHashes(own Progress) error {
	var canonical, asWritten bool
	for _, p := range append(slices.Collect(maps.Values(s.found)), own) {
		if slices.Contains(p.Requires, canonicalHashes) {
			canonical = true
		} else if slices.ContainsFunc(s.needs.Tables.Tables, p.mayHaveHashes) {
			asWritten = true
		}
	}
	if canonical && asWritten {
		return Fatal(errTwoHashForms)
	}
	if asWritten && s.needs.Tables.HashesCanonically() {
		s.cfg.Log.Warn("this destination was begun by an earlier release, so its mask hash stays hash_as_written; load a new one if equal objects or numbers are spelt differently")
		s.needs.Tables.KeepHashesAsWritten()
	}
	return nil
}

func (p Progress) mayHaveHashes(t *tables.Table) bool {
	_, begun := p.Prefixes[t.Name]
	settings := p.Tables[t.Name]
	if was := p.Reloads[t.Name].Was; was != "" && p.Sweeps[t.Name].Order != p.Reloads[t.Name].Order { // Another partition may have stored the new rules for this one.
		settings = was
	}
	return begun && t.Hashes() && (settings == "" || tables.HasHashes(settings)) && !slices.Contains(p.Unproved, t.Name)
}

// withHashes returns p with the form of its hashes recorded.
func (p Progress) withHashes(set *tables.Set) Progress {
	if set.HashesCanonically() {
		p.Requires = append(except(p.Requires, []string{canonicalHashes}), canonicalHashes)
	}
	return p
}
