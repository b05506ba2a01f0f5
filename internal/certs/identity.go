package certs

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/span"
)

// A Role is a kind of certificate holder. It decides which endpoints answer.
type Role string

// The roles.
const (
	Node     Role = "node"     // Control, store and capture: everything.
	Admin    Role = "admin"    // Everything but the calls between nodes.
	Writer   Role = "writer"   // Transactions, on any key.
	Consumer Role = "consumer" // The feed, within its prefixes and under its name.
	Monitor  Role = "monitor"  // Metrics, status and the web page.
)

// Roles lists every role.
func Roles() []Role { return []Role{Node, Admin, Writer, Consumer, Monitor} }

const identityScheme = "rangefeed"

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// An Identity is what a certificate says of its holder, in a URI such as
// rangefeed://consumer/search?prefix=load%2F. The zero Identity is a caller on
// a plaintext cluster, which may do anything.
type Identity struct {
	Role Role
	Name string
	// Prefixes are the keys that a Consumer may read. The empty prefix is every key.
	Prefixes []string
}

func (id Identity) String() string { return fmt.Sprintf("%s %q", id.Role, id.Name) }

// Validate reports what keeps id from being put in a certificate.
func (id Identity) Validate() error {
	switch {
	case !slices.Contains(Roles(), id.Role):
		return fmt.Errorf("%q is not one of the roles %v", id.Role, Roles())
	case !validName.MatchString(id.Name):
		return fmt.Errorf("the name %q is not 1 to 128 letters, digits, dots, dashes and underscores", id.Name)
	case id.Role == Consumer && strings.Contains(id.Name, "."):
		return fmt.Errorf("the name %q has a dot, which would put it among another consumer's names", id.Name)
	case id.Role == Consumer && len(id.Prefixes) == 0:
		return errors.New("a consumer needs a prefix; the empty one is every key")
	case id.Role != Consumer && len(id.Prefixes) > 0:
		return fmt.Errorf("only a consumer can be limited to prefixes, not a %s", id.Role)
	}
	return nil
}

func (id Identity) uri() *url.URL {
	return &url.URL{Scheme: identityScheme, Host: string(id.Role), Path: "/" + id.Name, RawQuery: url.Values{"prefix": id.Prefixes}.Encode()}
}

// Identify reads the identity from a certificate that has been verified.
func Identify(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != identityScheme {
		return Identity{}, errors.New("the certificate needs exactly one URI, of the form rangefeed://ROLE/NAME")
	}
	u := cert.URIs[0]
	query, err := url.ParseQuery(u.RawQuery)
	id := Identity{Role: Role(u.Host), Name: strings.TrimPrefix(u.Path, "/"), Prefixes: query["prefix"]}
	// A limit that this release does not know must not be ignored.
	if delete(query, "prefix"); err != nil || len(query) > 0 {
		return Identity{}, fmt.Errorf("the certificate's URI %s has parameters other than prefix", u)
	}
	return id, id.Validate()
}

// MayRead reports whether one of the holder's prefixes covers all of keys.
func (id Identity) MayRead(keys span.Span) bool {
	return id.Role != Consumer || slices.ContainsFunc(id.Prefixes, func(p string) bool {
		return span.Prefix([]byte(p)).Covers(keys)
	})
}

// MayReadAnyKey reports whether the holder may read every key, and so be told the name of any.
func (id Identity) MayReadAnyKey() bool { return id.Role != Monitor && id.MayRead(span.Span{}) }

// MayActAs reports whether the holder may use or move the named consumer's checkpoint.
// A consumer has its own name and, for its partitions, those that add a dot and more.
func (id Identity) MayActAs(consumer string) bool {
	owner, _, _ := strings.Cut(consumer, ".")
	return id.Role != Consumer || id.Name == owner
}
