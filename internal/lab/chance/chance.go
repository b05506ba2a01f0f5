// Package chance gives a test random choices that can be made again.
//
// Each test has a seed of its own and logs it, so a failure shows it. Under "make test" the seed
// follows from the test's name alone, so no edit of the code can draw a failing seed away.
// Under "go test" each run draws a new one. With a number in RANGEFEED_SEED, every test takes that one.
// A seed fixes the choices, but not the timing of goroutines and processes.
package chance

import (
	"hash/fnv"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/note"
)

// The command takes the first for its own --seed, so only a number may be given there.
const variable, namesVariable = "RANGEFEED_SEED", "RANGEFEED_TEST_SEEDS_BY_NAME"

// ByName is the entry for the tests' environment that makes each seed follow from its test's name.
const ByName = namesVariable + "=1"

type draw struct {
	seed   uint64
	shared *rand.Rand
}

// draws has one for each run of a test, by its context, which a struct that embeds the test shares.
var draws sync.Map

// Of returns the test's generator, which is safe for concurrent use. Call it first before the test has ended.
func Of(t testing.TB) *rand.Rand { return drawOf(t).shared }

// Stream returns a generator for one goroutine. Its choices depend only on the test's seed and the name.
func Stream(t testing.TB, name string) *rand.Rand {
	return rand.New(rand.NewPCG(drawOf(t).seed, hashOf(name)))
}

func hashOf(text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text)) // It never fails.
	return hash.Sum64()
}

func drawOf(t testing.TB) draw {
	if d, ok := draws.Load(t.Context()); ok {
		return d.(draw)
	}
	seed := rand.Uint64()
	if os.Getenv(namesVariable) != "" {
		seed = hashOf(t.Name())
	}
	if given := os.Getenv(variable); given != "" {
		var err error
		if seed, err = strconv.ParseUint(given, 10, 64); err != nil {
			t.Errorf("%s must be a number: %v", variable, err)
		}
	}
	d, late := draws.LoadOrStore(t.Context(), draw{seed, rand.New(&lockedSource{source: rand.NewPCG(seed, 0)})})
	if !late {
		note.Printf(t, "%s=%d", variable, seed)
	}
	return d.(draw)
}

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
