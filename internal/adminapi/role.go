package adminapi

import (
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The roles of a cluster. Only a primary commits.
const (
	RolePrimary   = "primary"
	RoleRestoring = "restoring"
	RoleStandby   = "standby"
	RoleDemoted   = "demoted"
)

// A ClusterRole says whether a cluster serves, and if not, why.
type ClusterRole struct {
	Role    string   `json:"role"`
	Standby *Standby `json:"standby,omitempty"`
	// DemotedAt is where a demoted cluster's history ends.
	DemotedAt timestamp.TS `json:"demoted_at,omitempty"`
}

// Standby says how far a cluster has followed another's log.
type Standby struct {
	Of uint64 `json:"of,string"`
	// It has every change up to Reached, and has counted those up to Proven again. Both are 0 while it loads the backup.
	Reached timestamp.TS `json:"reached"`
	Proven  timestamp.TS `json:"proven"`
	// LagSeconds is the age of Reached, or else of the backup.
	LagSeconds float64 `json:"lag_seconds"`
	// Obstacle says why it has stopped following, if that is known.
	Obstacle string `json:"obstacle,omitempty"`
}

// DescribeRole returns "" unless the cluster is a standby, or demoted.
func (r ClusterRole) DescribeRole() string {
	s := r.Standby
	switch {
	case r.DemotedAt != 0:
		return fmt.Sprintf("demoted at %s: it commits nothing, and its feeds stand still there", r.DemotedAt.Time().Format(time.RFC3339))
	case s == nil:
		return ""
	case s.Reached == 0:
		return fmt.Sprintf("standby of cluster %d, and has yet to load its backup", s.Of)
	case s.Obstacle != "":
		return fmt.Sprintf("standby of cluster %d, %.1f s behind, and STOPPED because %s", s.Of, s.LagSeconds, s.Obstacle)
	}
	return fmt.Sprintf("standby of cluster %d, %.1f s behind", s.Of, s.LagSeconds)
}
