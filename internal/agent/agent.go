// Package agent tells which of TiKV's clients a call came from, as far as its user agent shows.
// That guards honest programs against their client's faults, and is no defence against anybody.
package agent

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"
)

// A Library is a client of TiKV's protocol.
type Library uint8

const (
	// Other is any whose answers need no care.
	Other Library = iota
	// Java is TiKV's Java client, and any program that uses its connections.
	Java
	// Rust is TiKV's Rust crate, and so its Python client from 0.0.4 on.
	Rust
	// OldRust is the crate under 0.0.3 and earlier.
	OldRust
)

// AllowHint ends the message of each refusal that depends on the library.
const AllowHint = ". An operator can allow it with --allow-unsafe-clients on every store"

// Of returns the library that made an incoming call.
func Of(ctx context.Context) Library {
	for _, name := range metadata.ValueFromIncomingContext(ctx, "user-agent") {
		switch {
		case strings.HasPrefix(name, "grpc-java"):
			return Java
		case strings.HasPrefix(name, "tonic/"):
			return Rust
		case strings.HasPrefix(name, "grpc-rust/"):
			return OldRust
		}
	}
	return Other
}

// IsRust reports whether l is any release of the crate.
func (l Library) IsRust() bool { return l == Rust || l == OldRust }
