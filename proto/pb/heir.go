package pb

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/version"
)

// KnownVersion returns the cluster's version, as far as a release that does not say it lets that be known, or 0.
func (r *SurveyResponse) KnownVersion() uint32 {
	return max(r.GetClusterVersion(), uint32(r.GetOrigin().leastVersion()))
}

func (o *ArchiveOrigin) leastVersion() version.Cluster {
	said := version.Cluster(o.GetCarried().GetClusterVersion())
	if o.GetSinkRecords() != nil {
		return max(said, version.Fourth)
	}
	return said
}

// CheckHeir says why a standby of that cluster version cannot take over all that o has, as the rest of a sentence about the standby.
// Zero stands for a release that does not say, and so may be at the oldest version that it supports.
func (o *ArchiveOrigin) CheckHeir(has uint32) error {
	needs := o.leastVersion()
	switch {
	case needs <= max(version.Cluster(has), version.Recorded):
		return nil
	case has == 0:
		return fmt.Errorf("does not say that it has its primary's cluster version %d: upgrade its nodes and its `rangefeed standby`, and run `rangefeed upgrade finalize` on it", needs)
	}
	return fmt.Errorf("has cluster version %d, and would drop its primary's records of version %d, such as the sinks' orders: run `rangefeed upgrade finalize` on it", has, needs)
}
