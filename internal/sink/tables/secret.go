package tables

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
)

// A Secret is a sink's RANGEFEED_MASK_KEY, which no reader of its destination has.
type Secret string

// ErrOtherSecret says that a digest was not sealed with this secret.
var ErrOtherSecret = errors.New("this destination was written with another RANGEFEED_MASK_KEY; give every partition of the sink that one, or if it is lost, load a new destination under another --name")

func (s Secret) sign(text []byte) []byte {
	mac := hmac.New(sha256.New, []byte(s))
	mac.Write(text)
	return mac.Sum(nil)
}

// Fingerprint tells secrets apart, and may be stored.
func (s Secret) Fingerprint() string { return hex.EncodeToString(s.sign(nil)[:4]) }

// derive has a key of its own, since a writer can have any text signed by putting it in a field that is hashed.
func (s Secret) derive(purpose Secret, n uint64) uint64 {
	return binary.BigEndian.Uint64((purpose + s).sign(binary.BigEndian.AppendUint64(nil, n)))
}

// Seal encrypts a digest of whole values, by which a reader could otherwise confirm a guess at a withheld field.
// The tag is never 0. It both authenticates the digest and serves as the nonce, so equal digests give equal results.
func (s Secret) Seal(digest uint64) (sealed, tag uint64) {
	tag = s.derive("tag:", digest) | 1
	return digest ^ s.derive("pad:", tag), tag
}

// Open undoes Seal. A tag of 0 says that the digest was not sealed.
func (s Secret) Open(sealed, tag uint64) (uint64, error) {
	if tag == 0 {
		return sealed, nil
	}
	digest := sealed ^ s.derive("pad:", tag)
	if _, want := s.Seal(digest); tag != want {
		return 0, ErrOtherSecret
	}
	return digest, nil
}

// KeyCipher encrypts keys that may be those of withheld rows. It chooses its own nonces.
func (s Secret) KeyCipher() (cipher.AEAD, error) {
	block, err := aes.NewCipher(("keys:" + s).sign(nil))
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// SealKey encrypts one key with KeyCipher.
func (s Secret) SealKey(key []byte) ([]byte, error) {
	c, err := s.KeyCipher()
	if err != nil {
		return nil, err
	}
	return c.Seal(nil, nil, key, nil), nil
}

// OpenKey undoes SealKey.
func (s Secret) OpenKey(sealed []byte) (key []byte, _ error) {
	c, err := s.KeyCipher()
	if err == nil {
		key, err = c.Open(nil, nil, sealed, nil)
	}
	if err != nil {
		return nil, ErrOtherSecret
	}
	return key, nil
}
