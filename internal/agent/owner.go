package agent

import (
	"bytes"
	"crypto/rand"
	"strings"
)

// ownerPrefix sets an owner's tag apart from those that programs set for TiKV, which may change within a transaction.
const ownerPrefix = "rangefeed-owner/"

// NewOwnerTag returns a secret that a writer sends as the resource_group_tag of each prewrite's and
// commit's context. A store then lets only a request with the same tag commit the transaction.
func NewOwnerTag() []byte { return []byte(ownerPrefix + rand.Text()) }

// IsOwnerTag reports whether a resource_group_tag is such a secret.
func IsOwnerTag(tag []byte) bool { return bytes.HasPrefix(tag, []byte(ownerPrefix)) }

// OwnerSource returns the request_source that goes with a secret. Its name is that of the writer's first certificate, and
// a store takes it in place of the connection's. So a writer remains one owner if its certificate gets another name.
// See journal/the-owner-of-a-transaction.md.
func OwnerSource(name string) string { return ownerPrefix + name }

// OwnerName undoes [OwnerSource].
func OwnerName(source string) (name string, ok bool) { return strings.CutPrefix(source, ownerPrefix) }
