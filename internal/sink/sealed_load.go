package sink

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A load's place has the last keys that it has read, whether or not a filter has left their rows out. So a Writer gets them encrypted.

// sealedLoads is in Progress.Requires if they are.
const sealedLoads = "sealed loads"

// withLoadSealed returns p as it may be stored.
func (p Progress) withLoadSealed(set *tables.Set) (Progress, error) {
	if !p.LoadBegun() || !slices.ContainsFunc(set.Tables, (*tables.Table).Filters) {
		return p, nil
	}
	cipher, err := set.Secret.KeyCipher()
	if err != nil {
		return p, Fatal(err)
	}
	p.Requires, p.LoadedThrough = append(slices.Clip(p.Requires), sealedLoads), cipher.Seal(nil, nil, p.LoadedThrough, nil)
	if p.LoadPlace != nil {
		at := *p.LoadPlace
		at.After, at.Resume = cipher.Seal(nil, nil, at.After, nil), base64.StdEncoding.EncodeToString(cipher.Seal(nil, nil, []byte(at.Resume), nil))
		p.LoadPlace = &at
	}
	return p, nil
}

// WithLoadOpened returns a stored progress with the keys of its load readable. The result must not be stored.
func (p Progress) WithLoadOpened(set *tables.Set) (Progress, error) {
	if !slices.Contains(p.Requires, sealedLoads) {
		return p, nil
	}
	cipher, err := set.Secret.KeyCipher()
	open := func(sealed []byte) (plain []byte) {
		if err == nil && sealed != nil { // It is nil if the load's table has been taken out since.
			plain, err = cipher.Open(nil, nil, sealed, nil)
		}
		return plain
	}
	p.Requires, p.LoadedThrough = except(p.Requires, []string{sealedLoads}), open(p.LoadedThrough)
	if p.LoadPlace != nil {
		at := *p.LoadPlace
		resume, malformed := base64.StdEncoding.DecodeString(at.Resume)
		at.After, at.Resume = open(at.After), string(open(resume))
		p.LoadPlace, err = &at, cmp.Or(err, malformed)
	}
	if err != nil {
		return p, Fatal(fmt.Errorf("read the stored place of the load: %w", tables.ErrOtherSecret))
	}
	return p, nil
}
