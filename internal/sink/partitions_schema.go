package sink

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// checkOwn refuses this partition's progress unless this instance's settings and tables file continue it.
func (s *partitions) checkOwn(stored Progress) error {
	s.dropped = stored.Dropped
	if s.hasOtherSecret(stored) {
		if s.needs.SharedSchema {
			return Fatal(tables.ErrOtherSecret)
		}
		s.correctsSecret = true
	}
	return s.checkSettings(stored, !s.loads.adopted)
}

func (s *partitions) hasOtherSecret(p Progress) bool {
	return p.Fingerprint != "" && s.schema.Fingerprint != "" && p.Fingerprint != s.schema.Fingerprint
}

// checkSibling is Session.CheckSibling. A sibling that still has the file that it had when this instance started has
// made no edit since, and may only be waiting for its own restart.
func (s *partitions) checkSibling(partition uint32, theirs Progress) error {
	s.noteSibling(partition, theirs)
	s.noteBeginning(partition, theirs)
	if s.isNew && !s.owner.claimed && s.differs != nil { // The destination is looking again, within the first commit.
		return Fatal(s.differs)
	}
	known := slices.ContainsFunc(s.firstSchemas, theirs.Equal)
	if !known && !s.loads.adopted {
		s.firstSchemas = append(s.firstSchemas, theirs.Schema)
	}
	mayCorrect := known || !s.loads.adopted
	if s.isNew && !s.needs.SharedSchema { // Of two that begin together, the later one's file counts, whichever sees the other first.
		mayCorrect = theirs.OwnerStarted < s.owner.started || mayCorrect && (s.loads.adopted || theirs.OwnerStarted == s.owner.started)
	}
	if err := cmp.Or(s.checkSettings(theirs, mayCorrect), s.checkLeftBehind(partition, theirs), s.checkProofs(partition, theirs)); err != nil {
		return err
	}
	if replaced := s.schema.corrects(theirs.Schema); len(replaced) > 0 && !s.loads.adopted { // This partition may never have had those rules itself.
		s.schema.Corrected = slices.Concat(except(s.schema.Corrected, replaced), replaced)
	}
	if _, err := openHistory(s.needs.Tables.Secret, theirs.History); err != nil { // Partitions check each other's positions and sums.
		return err
	}
	// Partitions that start together may each have stored a fingerprint. Until one of them has sealed a position, any may yield.
	if s.hasOtherSecret(theirs) && !s.correctsSecret {
		return Fatal(fmt.Errorf("partition %d: %w", partition, tables.ErrOtherSecret))
	}
	if len(s.found) < int(s.cfg.Keys.Partition.Of)-1 {
		return nil
	}
	return s.checkDrops()
}

// checkProofs fails if this partition and another are about to fix different rules for a table.
func (s *partitions) checkProofs(partition uint32, theirs Progress) error {
	own := s.stored.Load()
	for _, table := range theirs.Proving {
		if own != nil && slices.Contains(own.Proving, table) && own.Tables[table] != theirs.Tables[table] {
			return Fatal(fmt.Errorf("partition %d was about to begin the table %s with [%s], and this one with [%s]; no value has been sent: "+
				"start each partition with the newest tables file, and first those that had another", partition, table, theirs.Tables[table], own.Tables[table]))
		}
	}
	return nil
}

// checkSettings refuses progress, of this partition or another, that this instance's command line or file does not continue.
// With mayCorrect, the file may differ in the columns of a table that has never been complete.
func (s *partitions) checkSettings(stored Progress, mayCorrect bool) error {
	switch {
	case stored.Version == 0:
		return nil
	case !stored.isKnown():
		return Fatal(fmt.Errorf("the destination was written in format %s, and this binary knows format %d; use the binary that wrote it, or load a new destination",
			strings.Join(append([]string{strconv.Itoa(stored.Version)}, stored.Requires...), " with "), ProgressVersion))
	case stored.Loading != (len(stored.Loads) > 0):
		return Fatal(errors.New("the sink's progress is damaged; restore it, or load a new destination"))
	case stored.Settings != s.settings:
		return Fatal(fmt.Errorf("the destination was loaded with [%s], not [%s]; use the old settings, or load a new destination", stored.Settings, s.settings))
	}
	stored.Tables = maps.Clone(stored.Tables)
	for table, settings := range s.schema.Tables {
		if s.orders.permit(stored, table, settings) {
			stored.Tables[table] = settings
		}
	}
	for _, table := range stored.Unproved { // It has sent no value, so its rules can still be corrected.
		if slices.Contains(stored.Corrected, s.schema.Tables[table]) && !slices.Contains(s.cfg.Resend, table) {
			return Fatal(fmt.Errorf("the table %s has been corrected from [%s] to [%s]; %s; to go back, start each partition once with --resend %[1]s",
				table, s.schema.Tables[table], stored.Tables[table], olderFile))
		}
		if mayCorrect && s.schema.has(table) && tables.DifferOnlyInRules(stored.Tables[table], s.schema.Tables[table]) {
			if s.cfg.relieves && stored.Tables[table] != s.schema.Tables[table] { // Nobody has chosen this moment, so its file need not be the newer.
				return Fatal(fmt.Errorf("the table %s has [%s], and a standby does not correct that to [%s]; %s; otherwise start it once without --standby, or stop all its workers and start them again",
					table, stored.Tables[table], s.schema.Tables[table], olderFile))
			}
			stored.Tables[table] = s.schema.Tables[table]
		}
	}
	for _, column := range slices.Sorted(maps.Keys(s.schema.Columns)) {
		corrected := slices.Contains(stored.Corrected, s.schema.sourceOf(column)) || slices.Contains(stored.Corrected, s.schema.definitionOf(column))
		if table, _, _ := strings.Cut(column, "."); corrected && stored.Unanswered(table) && !slices.Contains(s.cfg.Resend, table) {
			return Fatal(fmt.Errorf("the column %s has been corrected; %s; to go back, start each partition once with --resend %s", s.schema.definitionOf(column), olderFile, table))
		}
	}
	stored.Columns = maps.Clone(stored.Columns) // Another partition may have yet to drop what this one has.
	maps.DeleteFunc(stored.Columns, func(column, _ string) bool { return slices.Contains(s.dropped, column) })
	err := s.schema.checkEdit(stored.Schema, func(table string) bool {
		if slices.Contains(s.cfg.Drop, table) { // No period has counted a change of such a table.
			uncounted := stored.Unused(table) || s.needs.FollowerSuffix == "" && stored.Unanswered(table)
			return uncounted || s.mayDropRetired(stored, table) || slices.Contains(stored.Blank, table) || slices.Contains(stored.Empty, table) || s.putOffDrop(table)
		}
		// An instance that is only connecting again has no edit to make. If it took back
		// one that another partition has just made, the two would take turns for ever. Nor need a standby's file be the newer.
		return mayCorrect && !s.cfg.relieves && (stored.Unused(table) || s.needs.RefillsChanges && stored.Unanswered(table))
	})
	if err = cmp.Or(err, s.checkStrays(stored)); err != nil {
		return Fatal(err)
	}
	return nil
}

// putOffDrop reports whether checkDrops will judge the drop of a table that has records, once all partitions have been read.
func (s *partitions) putOffDrop(table string) bool {
	if s.needs.SharedSchema || s.cfg.Keys.Partition.Of == 1 {
		return false
	}
	if !slices.Contains(s.doubtfulDrops, table) {
		s.doubtfulDrops = append(s.doubtfulDrops, table)
	}
	return true
}

// checkDrops lets a table that has records go only if some partition has already dropped it. That partition found no
// records, and cannot undo the drop. So if the others could not follow, no tables file would start the sink again.
func (s *partitions) checkDrops() error {
	dropped := slices.Clone(s.dropped)
	if own := s.stored.Load(); own != nil {
		dropped = append(dropped, own.Dropped...)
	}
	for _, theirs := range s.found {
		dropped = append(dropped, theirs.Dropped...)
	}
	if kept := except(s.doubtfulDrops, dropped); len(kept) > 0 {
		return Fatal(fmt.Errorf("the destination has the table %s, which this sink lacks and would leave stale; %s; otherwise put it back; %s", kept[0], olderFile, DropRemedy(kept[0])))
	}
	return nil
}
