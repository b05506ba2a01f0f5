package opensearch

import (
	"fmt"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// maxNameBytes is OpenSearch's limit for an index or an alias.
const maxNameBytes = 255

// CheckTables refuses tables whose indexes OpenSearch could not have.
func CheckTables(set *tables.Set) error {
	for _, t := range set.Tables {
		if strings.Trim(t.Index, ".") == "" || strings.ContainsAny(t.Index, `/\*?"<>|,#: `) || strings.ContainsAny(t.Index[:1], "_-+") || t.Index != strings.ToLower(t.Index) {
			return fmt.Errorf(`%q cannot name an index, which must have no capital, space or any of /\*?"<>|,#: and must not begin with _, - or +`, t.Index)
		}
		for _, other := range set.Tables {
			if t.Index == other.Index+StorageSuffix {
				return fmt.Errorf(`the sink keeps the documents of %s in the index %s, so give the table %s another with "index:"`, other.Name, t.Index, t.Name)
			}
		}
	}
	return nil
}

// checkLengths refuses a name that leaves no room for the aliases of all partitions.
func (d *Destination) checkLengths(s sink.Session) error {
	s.Partition.Index = s.Partition.Of - 1
	for _, t := range d.set.Tables {
		if excess := len(aliasPrefix(s, t)+d.token) - maxNameBytes; excess > 0 {
			return sink.Fatal(fmt.Errorf("the index of table %s may have a name of at most %d bytes, since the sink's aliases begin with it", t.Name, len(t.Index)-excess))
		}
	}
	return nil
}
