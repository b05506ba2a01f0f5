package version

import (
	"errors"
	"fmt"
	"strings"
)

// Header carries a Handshake in each gRPC call and HTTP upgrade between nodes.
const Header = "rangefeed-caller-version"

const handshakeFormat = "%d/%d-%d"

// StopAll is the way forward for a cluster whose version is older than this binary supports.
const StopAll = "A cluster that old cannot be upgraded one node at a time: stop all nodes, and start them with the new binary"

// ErrBehind refuses a caller that already uses a version which this node supports but has yet to sync. The caller should try again.
var ErrBehind = errors.New("this node has yet to hear of that version from control, or the caller's directory is from a later state of the cluster")

var errUnversioned = errors.New("one of the two nodes runs a release from before cluster versions, which cannot work with a later one: " +
	"stop all nodes, and run the same release on each")

// A Handshake is what a node says of its versions. The zero value is that of a node from before cluster versions.
type Handshake struct {
	Active   Cluster `json:"active"`
	Supports Range   `json:"supports"`
}

// String returns the value of Header.
func (h Handshake) String() string {
	return fmt.Sprintf(handshakeFormat, h.Active, h.Supports.Oldest, h.Supports.Newest)
}

// Check returns an error unless both nodes support the version that their cluster has, as far as either knows.
func (h Handshake) Check(theirs Handshake) error {
	if theirs.Supports.Oldest == None {
		return errUnversioned
	}
	v := max(h.Active, theirs.Active, min(h.Supports.Oldest, theirs.Supports.Oldest))
	for _, r := range []Range{h.Supports, theirs.Supports} {
		if err := r.Admit("one of the two nodes", v); err != nil {
			return err
		}
	}
	return nil
}

// Accept returns an error unless the node may serve a caller that has sent the given value of Header.
// Only after ErrBehind can it help to try again.
func (h Handshake) Accept(header string) error {
	if header == h.String() {
		return nil
	}
	var theirs Handshake
	if header != "" {
		_, err := fmt.Sscanf(header, handshakeFormat, &theirs.Active, &theirs.Supports.Oldest, &theirs.Supports.Newest)
		if err != nil {
			return fmt.Errorf("%.40q is not a valid %s", header, Header)
		}
	}
	if err := h.Check(theirs); err != nil {
		return err
	}
	// A node that has yet to sync its oldest version has not been admitted. It serves nothing, and gives a better reason itself.
	if theirs.Active > max(h.Active, h.Supports.Oldest) {
		return fmt.Errorf("the caller uses cluster version %d: %w", theirs.Active, ErrBehind)
	}
	return nil
}

// Admit returns an error unless the named node, which supports r, can run in a cluster of version v.
func (r Range) Admit(node string, v Cluster) error {
	if r.Has(v) {
		return nil
	} else if v < r.Oldest {
		return fmt.Errorf("the cluster has version %d, but %s supports only %s. %s", v, node, r, StopAll)
	}
	return fmt.Errorf("the cluster has version %d, but %s supports only %s: run a release that supports version %d on it", v, node, r, v)
}

// Explain adds the way forward to a refusal of this node, which supports r, by one of an earlier release that is in too old a version.
func (r Range) Explain(refusal string) string {
	for v := First; v < r.Oldest; v++ {
		if strings.HasSuffix(refusal, fmt.Sprintf("supports only %s: run a release that supports version %d on it", r, v)) {
			return refusal + ". " + StopAll
		}
	}
	return refusal
}
