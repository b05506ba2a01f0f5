package chance

import (
	"io"
	"strings"
	"testing"
)

type overheard struct {
	testing.TB
	logged strings.Builder
}

func (o *overheard) Output() io.Writer { return &o.logged }

func TestTheLoggedSeedMakesTheSameChoicesAgain(t *testing.T) {
	run := func(given string) (choices [4]uint64, seed string) {
		t.Run("with "+given, func(t *testing.T) {
			t.Setenv(variable, given)
			o := &overheard{TB: t}
			choices = [...]uint64{Of(o).Uint64(), Of(o).Uint64(), Stream(o, "a").Uint64(), Stream(o, "b").Uint64()}
			if strings.Count(o.logged.String(), "\n") != 1 || choices[0] == choices[1] || choices[2] == choices[3] {
				t.Fatalf("it logged %q, and chose %v", o.logged.String(), choices)
			}
			_, seed, _ = strings.Cut(strings.TrimSpace(o.logged.String()), variable+"=")
		})
		return choices, seed
	}
	first, seed := run("")
	if again, _ := run(seed); again != first {
		t.Errorf("seed %s chose %v, and then %v", seed, first, again)
	}
	if other, _ := run(""); other == first {
		t.Errorf("two runs without a seed both chose %v", first)
	}
}

// A namesake is another run of the test with some name.
type namesake struct {
	testing.TB
	name string
}

func (n namesake) Name() string { return n.name }

func TestTheSeedFollowsFromTheNameAlone(t *testing.T) {
	key, value, _ := strings.Cut(ByName, "=")
	t.Setenv(key, value)
	t.Setenv(variable, "")
	choose := func(name string) (choice uint64) {
		t.Run("", func(t *testing.T) { choice = Of(namesake{t, name}).Uint64() })
		return choice
	}
	if first := choose("TestA"); choose("TestA") != first || choose("TestB") == first {
		t.Error("one name gave two seeds, or two names gave one")
	}
}
