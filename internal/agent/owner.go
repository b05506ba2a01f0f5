package agent

import (
	"bytes"
	"crypto/rand"
)

// ownerPrefix sets an owner's tag apart from those that programs set for TiKV, which may change within a transaction.
const ownerPrefix = "rangefeed-owner/"

// NewOwnerTag returns a secret that a writer sends as the resource_group_tag of each prewrite's and
// commit's context. A store then lets only a request with the same tag commit the transaction.
func NewOwnerTag() []byte { return []byte(ownerPrefix + rand.Text()) }

// IsOwnerTag reports whether a resource_group_tag is such a secret.
func IsOwnerTag(tag []byte) bool { return bytes.HasPrefix(tag, []byte(ownerPrefix)) }
