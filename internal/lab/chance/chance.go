// Package chance gives a test random choices that can be made again.
//
// Each test has a seed of its own and logs it, so a failure shows it. Under "make test" the
// seed follows from the Go sources and the test's name, so the same code makes the same choices.
// Under "go test" each run draws a new one. With RANGEFEED_SEED set, every test takes that one.
// A seed fixes the choices, but not the timing of goroutines and processes.
package chance

import (
	"fmt"
	"hash/fnv"
	"io/fs"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/note"
)

const variable, sourcesVariable = "RANGEFEED_SEED", "RANGEFEED_TEST_SOURCES"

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

// FromSources returns an entry for the tests' environment, which makes their seeds follow from the Go files in tree.
func FromSources(tree fs.FS) (string, error) {
	hash := fnv.New64a()
	err := fs.WalkDir(tree, ".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && file != "." && strings.HasPrefix(d.Name(), "."):
			return fs.SkipDir
		case !strings.HasSuffix(file, ".go"):
			return nil
		}
		source, err := fs.ReadFile(tree, file)
		_, _ = hash.Write(source)
		return err
	})
	return fmt.Sprintf("%s=%x", sourcesVariable, hash.Sum64()), err
}

func drawOf(t testing.TB) draw {
	if d, ok := draws.Load(t.Context()); ok {
		return d.(draw)
	}
	seed := rand.Uint64()
	if sources := os.Getenv(sourcesVariable); sources != "" {
		seed = hashOf(sources + t.Name())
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
