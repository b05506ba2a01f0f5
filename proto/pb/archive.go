package pb

import (
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/span"
)

// Span returns the keys that r covers.
func (r *ArchiveRows) Span() span.Span { return span.Span{Start: r.GetStart(), End: r.GetEnd()} }

// Add adds the sum of a disjoint set, which may be nil.
func (s *ArchiveSum) Add(o *ArchiveSum) {
	s.Count, s.Digest, s.RawBytes = s.Count+o.GetCount(), s.Digest+o.GetDigest(), s.RawBytes+o.GetRawBytes()
}

// Matches reports whether two sums have the same count and digest.
func (s *ArchiveSum) Matches(o *ArchiveSum) bool {
	return s.GetCount() == o.GetCount() && s.GetDigest() == o.GetDigest()
}

// Describe spells the sum out, given what it counts.
func (s *ArchiveSum) Describe(noun string) string {
	return fmt.Sprintf("%d %s with digest %016x", s.GetCount(), noun, s.GetDigest())
}

// ErrRestoring refuses transactions and feeds while a restore is unfinished.
var ErrRestoring = errors.New("this cluster is being restored or is a standby, and serves once `rangefeed restore` or `rangefeed promote` has finished")

// ErrDemoted refuses transactions on a demoted cluster, and feeds and audits beyond the end of its history.
var ErrDemoted = errors.New("this cluster has been demoted: use the one that was promoted in its place, or see `rangefeed demote --help`")

// Unfinished reports whether a restore has begun, and the cluster does not serve yet.
func (r *RestoreRecord) Unfinished() bool { return r.GetParent() != nil && r.Finished == 0 }

// MayHaveServed reports whether a standby may have been set back to before a promotion of its own.
func (r *RestoreRecord) MayHaveServed() bool {
	return r.GetCopiedAt() != 0 && !r.Standby.GetNeverPromoted()
}

// BackupHoldPrefix begins the names of the holds of backups and restores that are under way.
const BackupHoldPrefix = "rangefeed-backup."

// BackupHoldName names the consumer that holds history for the backup at ts, or for a restore from it.
func BackupHoldName(ts uint64) string { return fmt.Sprint(BackupHoldPrefix, ts) }
