package horizon

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Doubt is the end of the last disaster that may have lost names or set them back, or 0 if there has been none.
//
// Only a recorded act ends the doubt about a name. The acts are kept among the deleted names, under a spelling
// that has the Doubt in it. So a later disaster voids them, and if one is forgotten the name is only refused again.
type Doubt timestamp.TS

func (d Doubt) spell(name string) string { return fmt.Sprintf("%s\x00%d", name, uint64(d)) }

// IsNew reports whether a name that does not exist is known not to have been lost: it has been deleted since, or all have been declared back.
func (d Doubt) IsNew(r *pb.HorizonRecord, name string) bool {
	return WasDeleted(r, d.spell(name)) || WasDeleted(r, d.spell(pb.RecoveryHold))
}

// Covers reports whether a reader may have gone on from the hold into what the disaster has lost, so that the hold is no place to resume from.
func (d Doubt) Covers(r *pb.HorizonRecord, h *pb.Hold) bool {
	return h != nil && h.Ts < uint64(d) && !WasDeleted(r, d.spell(h.Name))
}

// End records that somebody has deleted a name since the disaster, or has said where it stands.
func (d Doubt) End(r *pb.HorizonRecord, name string) {
	if d == 0 {
		return
	}
	rememberDeleted(r, d.spell(name))
	if all := d.spell(pb.RecoveryHold); WasDeleted(r, all) {
		rememberDeleted(r, all) // It stays among the latest.
	}
}
