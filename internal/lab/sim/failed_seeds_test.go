package sim

import "testing"

// A seed that has failed stays here, if it lies beyond those that its test runs anyway.
func TestSeedsThatOnceFailed(t *testing.T) {
	for _, family := range []struct {
		name  string
		run   func(uint64, func(string, ...any)) Result
		seeds []uint64
	}{
		{"TestSeeds", Run, []uint64{285704, 3002520, 4009883, 9016189}},
		{"TestAmongManyStores", RunAmongManyStores, []uint64{25, 65, 306}},
	} {
		for _, seed := range family.seeds {
			if err := family.run(seed, nil).Err; err != nil {
				t.Errorf("seed %d of %s: %v", seed, family.name, err)
			}
		}
	}
}
