// Mutants shows that the tests can fail. It plants the bugs of bugs.txt one at a
// time, and prints a table of which test caught each, and after how many seeds.
// It fails if a bug survives or no longer applies.
//
// No source file is touched: the go command is given an overlay. Run it from the
// root of the module, with the names of some bugs or with none for all.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const simulation = "./internal/lab/sim"

var (
	seeds = flag.Int("seeds", 2000, "how many seeds of the simulation a bug may survive")

	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed = regexp.MustCompile(`: seed (\d+): (?:([a-z-]+) is broken|(an? [a-z]+ is (?:false|not on disk))|(panic))?`)
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(names []string) error {
	bugs, err := chosen(names)
	if err != nil {
		return err
	}
	simulated, err := exec.Command("go", "list", "-deps", simulation).Output()
	if err != nil {
		return fmt.Errorf("list what the simulation runs: %w", err)
	}
	if err := passUnharmed(bugs); err != nil {
		return err
	}
	fmt.Println("| Bug | The rule that it undoes | Seeds until the simulation caught it | First other test that caught it |\n|---|---|---|---|")
	var problems []error
	for _, b := range bugs {
		if err := try(b, strings.Contains(string(simulated), filepath.Dir(b.file)+"\n")); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", b.name, err))
		}
	}
	return errors.Join(problems...)
}

// passUnharmed makes sure that a failure is the planted bug's doing.
func passUnharmed(bugs []bug) error {
	all := [][]string{simulationArgs()}
	for _, b := range bugs {
		if !slices.Equal(b.tests, all[len(all)-1]) {
			all = append(all, b.tests)
		}
	}
	for _, args := range all {
		if out, passed := test("", args); !passed {
			return fmt.Errorf("with no bug planted, go test %s fails:\n%s", strings.Join(args, " "), out)
		}
	}
	return nil
}

func simulationArgs() []string {
	return []string{simulation, "-run", "TestSeeds", "-failures", "1", "-seeds", strconv.Itoa(*seeds)}
}

// try prints the bug's row of the table.
func try(b bug, simulated bool) error {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := plant(b, dir)
	if err != nil {
		return err
	}
	bySeed, byTest, caught := "not simulated", "none", false
	if simulated {
		bySeed = fmt.Sprintf("not in %d", *seeds)
		out, passed := test(overlay, simulationArgs())
		if failures := failedSeed.FindAllStringSubmatch(out, -1); failures != nil {
			// Seeds are begun in order, so every seed below the least has passed.
			first := slices.MinFunc(failures, func(a, b []string) int { return cmp.Or(len(a[1])-len(b[1]), cmp.Compare(a[1], b[1])) })
			bySeed, caught = fmt.Sprintf("%s (%s)", first[1], cmp.Or(cmp.Or(first[2:]...), "the audit")), true
		} else if !passed && !strings.Contains(out, "no seed reached") {
			return fmt.Errorf("the simulation gave no verdict:\n%s", out)
		}
	}
	out, passed := test(overlay, b.tests)
	if failure := failedTest.FindStringSubmatch(out); failure != nil {
		byTest, caught = "`"+failure[1]+"`", true
	} else if !passed {
		return fmt.Errorf("the tests gave no verdict:\n%.2000s", out)
	}
	bySeed = strings.Replace(bySeed, "panic", "an assertion", 1)
	fmt.Printf("| `%s` | %s | %s | %s |\n", b.name, b.rule, bySeed, byTest)
	if !caught {
		return errors.New("it survived: a test is missing")
	}
	return nil
}

// plant writes the bug's copy of its file to dir, and returns the overlay's path.
func plant(b bug, dir string) (overlay string, err error) {
	source, err := b.mutate()
	if err != nil {
		return "", err
	}
	original, err := filepath.Abs(b.file)
	if err != nil {
		return "", err
	}
	mutant, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	encoded, err := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
	return overlay, errors.Join(err, os.WriteFile(mutant, []byte(source), 0o600), os.WriteFile(overlay, encoded, 0o600))
}

// test passes the overlay in GOFLAGS, so that it reaches the binary that a test builds.
// The go command knows nothing of that binary, and would repeat the unharmed result but for -count.
func test(overlay string, args []string) (out string, passed bool) {
	cmd := exec.Command("go", append([]string{"test", "-vet=off", "-failfast"}, args...)...)
	if overlay != "" {
		cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -count=1 -overlay="+overlay)
	}
	output, err := cmd.CombinedOutput()
	return string(output), err == nil
}
