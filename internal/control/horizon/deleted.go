package horizon

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxDeletedNames is how many deleted names the record remembers. Beyond that it forgets the oldest.
const maxDeletedNames = 4096

// WasDeleted reports whether a consumer of that name has been deleted, even if there is one again.
func WasDeleted(r *pb.HorizonRecord, name string) bool {
	return slices.Contains(r.Deleted, xxhash.Sum64String(name))
}

func rememberDeleted(r *pb.HorizonRecord, name string) {
	hash := xxhash.Sum64String(name)
	others := slices.DeleteFunc(r.Deleted, func(other uint64) bool { return other == hash })
	r.Deleted = append(slices.Delete(others, 0, max(len(others)+1-maxDeletedNames, 0)), hash)
}
