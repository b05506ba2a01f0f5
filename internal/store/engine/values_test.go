package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Most keys of each file of values are deleted and some are not, so Pebble must rewrite the files.
func TestValuesKeptApartSurviveTheRemovalOfTheirNeighboursAndTheSpaceComesBack(t *testing.T) {
	const keys, rounds = 2000, 3
	e, random, want := open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{}), map[string][]byte{}
	rng := rand.New(random)
	for round := range rounds {
		for i := range keys {
			key, value := fmt.Sprint("k", i, "/", round), make([]byte, minSeparateValueBytes+rng.IntN(4000))
			_, _ = random.Read(value)
			e.Set([]byte(key), value)
			want[key] = value
		}
		e.Commit()
		check(t, e.DB().Flush())
		for key := range want {
			if rng.IntN(10) > 0 {
				e.Delete([]byte(key))
				delete(want, key)
			}
		}
		e.Commit()
		e.Compact(t.Context())
		live := uint64(0)
		for _, value := range want {
			live += uint64(len(value))
		}
		for deadline := time.Now().Add(time.Minute); e.TableBytes() > 2*live; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d bytes are live, and %d on disk", live, e.TableBytes())
			}
		}
		if apart := e.DB().Metrics().BlobFiles.LiveSize; apart < live || e.TableBytes() < live {
			t.Fatalf("of %d live bytes, %d are kept apart and %d are counted", live, apart, e.TableBytes())
		}
		for key, value := range want {
			if got, err := Get(e, []byte(key)); err != nil || !bytes.Equal(got, value) {
				t.Fatalf("round %d: %s has another value: %v", round, key, err)
			}
		}
	}
}
