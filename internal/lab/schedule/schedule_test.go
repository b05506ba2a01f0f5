//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/chance"
)

// A turn is when the queue ran a test.
type turn struct {
	test
	began, ended time.Time
}

func (a turn) meets(b turn) bool { return a.began.Before(b.ended) && b.began.Before(a.ended) }

func TestTheQueueRunsEachTestOnceWithinTheCores(t *testing.T) {
	for _, size := range []int{1, 2, 15, 32} {
		synctest.Test(t, func(t *testing.T) {
			random, all := chance.Of(t), costs{}
			var tests []test
			for i := range 300 {
				one := test{name: fmt.Sprint(i), needs: needs{timed: i%50 == 0, quiet: i%25 == 1}}
				tests, all[one.key()] = append(tests, one), cost{float64(1 + random.IntN(100)), 40 * random.Float64() * random.Float64() * random.Float64()}
			}
			var mu sync.Mutex
			var turns []turn
			runQueue(t.Context(), tests, all, size, func(one test) {
				began := time.Now()
				time.Sleep(time.Duration(all.of(one).seconds) * time.Second)
				mu.Lock()
				defer mu.Unlock()
				turns = append(turns, turn{one, began, time.Now()})
			})

			// A test that would use more than the whole pool books all of it.
			ran := map[string]bool{}
			for _, a := range turns {
				most, tooBusy := float64(size)*bookable/wholeCore, 0.8*float64(size)
				if a.quiet {
					most, tooBusy = float64(size)*bookableWhenQuiet/wholeCore, 0.3*float64(size)
				}
				ran[a.name] = true
				busy := 0.0
				for _, b := range turns {
					if a.name != b.name && a.meets(b) && (a.timed || a.quiet != b.quiet) {
						t.Errorf("on %d cores, the timed test %s ran beside %s", size, a.name, b.name)
					}
					if a.meets(b) && !b.began.After(a.began) {
						busy += min(all.of(b.test).cores, most)
					}
					if !a.timed && !b.timed && a.quiet == b.quiet && a.began.Before(b.began) && all.of(a.test).seconds < all.of(b.test).seconds {
						t.Errorf("on %d cores, %s began before the longer %s", size, a.name, b.name)
					}
				}
				if busy > tooBusy && !a.timed || busy > 0.8*float64(size) {
					t.Errorf("%s began with %.1f of %d cores in use", a.name, busy, size)
				}
			}
			if len(turns) != len(tests) || len(ran) != len(tests) {
				t.Errorf("on %d cores, %d of %d tests ran in %d turns", size, len(ran), len(tests), len(turns))
			}
		})
	}
}

func TestASubtestWithARuleRunsOnceAndByItself(t *testing.T) {
	found := []test{{suite: unit.name, dir: "./a", name: "TestA"}, {suite: unit.name, dir: "./b", name: "TestA"}}
	tests, err := applyRules(found, []rule{{unit, "./a", "TestA/slow", needs{timed: true}}, {unit, "./a", "TestA/big", needs{}}}, []suite{unit}, true)
	got := fmt.Sprint(err)
	for _, one := range tests {
		got += fmt.Sprint(", ", one.key(), " ", one.timed, " ", one.apart)
	}
	if want := "<nil>, unit ./a TestA false [^TestA$/^slow$ ^TestA$/^big$], unit ./b TestA false [], unit ./a TestA/slow true [], unit ./a TestA/big false []"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestARuleForATestThatIsGoneIsRefused(t *testing.T) {
	gone := []rule{{unit, "./a", "TestRenamed", needs{timed: true}}}
	if _, err := applyRules(nil, gone, []suite{unit}, true); err == nil || !strings.Contains(err.Error(), "TestRenamed") {
		t.Errorf("got %v", err)
	}
	if _, err := applyRules(nil, gone, []suite{race}, true); err != nil {
		t.Errorf("another suite got %v", err)
	}
}

func TestRecordedCostsAreThoseOfTheLongerTestsThatPassed(t *testing.T) {
	named := func(name string) test { return test{suite: unit.name, dir: ".", name: name} }
	before := costs{named("Faster").key(): {9, 1}, named("Failed").key(): {8, 1}, named("NotRun").key(): {7, 1}}
	file := filepath.Join(t.TempDir(), "costs.txt")
	err := before.update([]result{
		{test: named("Faster"), cost: cost{1, 1}},
		{test: named("Failed"), cost: cost{600, 1}, err: errors.New("timed out")},
		{test: named("New"), cost: cost{30, 2.5}},
	}).write(file)
	got, readErr := readCosts(file)
	want := costs{named("New").key(): {30, 2.5}, named("Failed").key(): {8, 1}, named("NotRun").key(): {7, 1}}
	if err != nil || readErr != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v and %v", got, err, readErr)
	}
}

const sample = `package sample

import (
	"fmt"
	"os"
	"testing"
)

func TestPasses(t *testing.T) {}
func TestFails(t *testing.T)  { t.Run("inside", func(t *testing.T) { t.Error("the reason") }) }
func TestSplit(t *testing.T) {
	t.Run("a", func(t *testing.T) { t.Fail() })
	t.Run("b", func(t *testing.T) { t.Fail() })
	t.Run("c", func(t *testing.T) {})
}
func TestExits(t *testing.T)  { os.Exit(0) }
func TestPanics(t *testing.T) { panic("boom") }
func FuzzSeed(f *testing.F)   { f.Add(1); f.Fuzz(func(t *testing.T, n int) { t.Fail() }) }
func Example() {
	fmt.Println(1)
	// Output: 2
}
`

func TestEveryKindOfTestIsFoundAndEveryFailureIsReported(t *testing.T) {
	t.Chdir(t.TempDir())
	tagged := "//go:build integration\n\npackage sample\n\nimport \"testing\"\n\nfunc TestTagged(t *testing.T) {}\n"
	for file, text := range map[string]string{"go.mod": "module " + module, "a_test.go": sample, "b_test.go": tagged} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	tests, err := findTests(t.Context(), []suite{unit, integration}, nil, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	tests, _ = applyRules(tests, []rule{{unit, ".", "TestSplit/a", needs{}}, {unit, ".", "TestSplit/b", needs{}}}, nil, false)
	gone := tests[0]
	gone.name = "TestGone"
	tests = append(tests, gone)

	var out strings.Builder
	report, r := newReport(&out, tests), runner{scratch: scratch{memory: t.TempDir()}}
	var passed []string
	for _, one := range tests {
		res := r.run(t.Context(), one)
		if report.add(res); res.err == nil {
			passed = append(passed, res.key())
		}
	}
	if want := []string{"unit . TestPasses", "unit . TestSplit", "integration . TestTagged"}; !slices.Equal(passed, want) {
		t.Errorf("these passed: %q", passed)
	}
	if err := report.finish(nil); err == nil || !strings.HasSuffix(out.String(), "\n3 passed, 8 failed\n") || !strings.Contains(out.String(), "the reason") {
		t.Errorf("the report gave %v, and:\n%s", err, &out)
	}
}

// With building and linting, which take about 200 s, a whole run then ends within 45 minutes.
func TestTheRecordedCostsFitIntoAWholeRun(t *testing.T) {
	const cores, most = 32, 2500 * time.Second
	all, err := readCosts(filepath.Base(costsFile))
	if err != nil {
		t.Fatal(err)
	}
	var tests []test
	for key := range all {
		if words := strings.Fields(key); !strings.Contains(words[2], "/") {
			tests = append(tests, test{suite: words[0], dir: words[1], name: words[2]})
		}
	}
	tests, _ = applyRules(tests, rules, nil, false)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		runQueue(t.Context(), tests, all, cores, func(one test) { time.Sleep(time.Duration(all.of(one).seconds) * time.Second) })
		if took := time.Since(began); took > most {
			t.Errorf("the recorded tests take %s on %d cores, where %s are allowed", took, cores, most)
		}
		t.Logf("the recorded tests take %s", time.Since(began))
	})
}
