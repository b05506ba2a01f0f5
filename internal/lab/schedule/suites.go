//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const module = "github.com/rangefeed/rangefeed"

// A suite is one way to compile the tests.
type suite struct {
	name  string
	flags []string
	cgo   bool
}

var (
	unit = suite{name: "unit"}
	// integration has the tests that exist only under its build tags.
	integration = suite{name: "integration", flags: []string{"-tags=integration,overload"}}
	race        = suite{name: "race", flags: []string{"-race"}, cgo: true}
)

func suitesNamed(names []string) (suites []suite, err error) {
	all := map[string]suite{unit.name: unit, integration.name: integration, race.name: race}
	for _, name := range names {
		s, ok := all[name]
		if !ok {
			return nil, fmt.Errorf("there is no suite %q: give unit, integration or race", name)
		}
		suites = append(suites, s)
	}
	return suites, nil
}

// A test is one process to run.
type test struct {
	suite  string
	dir    string // Of its package, from the root of the repository.
	name   string
	binary string
	apart  []string // The patterns of its subtests that are processes of their own.
	needs
}

func (t test) key() string { return t.suite + " " + t.dir + " " + t.name }

func (s suite) goTool(ctx context.Context, verb string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{verb}, s.flags, args)...)
	if cmd.Stderr = os.Stderr; s.cgo {
		cmd.Env = append(os.Environ(), "CGO_ENABLED=1")
	}
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s for the suite %s: %w\n%s", verb, s.name, err, out)
	}
	return string(out), nil
}

// testFiles returns the files of tests in each package that has any.
func (s suite) testFiles(ctx context.Context, patterns []string) (map[string][]string, error) {
	out, err := s.goTool(ctx, "list", append([]string{"-e", "-f", `{{.ImportPath}} {{join .TestGoFiles " "}} {{join .XTestGoFiles " "}}`}, patterns...)...)
	files := map[string][]string{}
	for line := range strings.Lines(out) {
		if words := strings.Fields(line); len(words) > 1 {
			files["."+strings.TrimPrefix(words[0], module)] = words[1:]
		}
	}
	return files, err
}

// testFunction finds what "go test" would run.
var testFunction = regexp.MustCompile(`^(Test|Fuzz|Example)`)

// findTests compiles the suites into a directory, and lists their tests.
func findTests(ctx context.Context, suites []suite, patterns []string, into string) (all []test, err error) {
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	untagged, err := unit.testFiles(ctx, patterns)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	for _, s := range suites {
		if s.name == race.name {
			mended, err := mendDetector(ctx, into)
			if err != nil {
				return nil, err
			}
			s.flags = append([]string{mended}, s.flags...)
		}
		files, err := s.testFiles(ctx, patterns)
		if err != nil {
			return nil, err
		}
		var dirs []string
		for dir := range files {
			if s.has(dir, !slices.Equal(files[dir], untagged[dir])) {
				dirs = append(dirs, dir)
			}
		}
		if len(dirs) == 0 {
			continue
		}
		// One call compiles each shared package once. The calls below then only link.
		if _, err := s.goTool(ctx, "list", append([]string{"-export", "-test", "-deps"}, dirs...)...); err != nil {
			return nil, err
		}
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(runtime.NumCPU())
		for i, dir := range dirs {
			g.Go(func() error {
				tests, err := s.link(ctx, dir, filepath.Join(into, fmt.Sprintf("%s-%d", s.name, i), filepath.Base(dir)+".test"), untagged[dir])
				mu.Lock()
				defer mu.Unlock()
				all = append(all, tests...)
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// has reports whether a package is in the suite, given whether the suite's tags change its tests.
func (s suite) has(dir string, tagged bool) bool {
	switch s.name {
	case integration.name:
		return tagged
	case race.name:
		return !startsClusters.MatchString(dir)
	}
	return true
}

// link writes a package's binary and returns its tests. The integration suite leaves out those of the untagged files.
func (s suite) link(ctx context.Context, dir, binary string, untagged []string) (tests []test, err error) {
	if _, err := s.goTool(ctx, "test", "-c", "-vet=off", "-ldflags=-w", "-o", binary, dir); err != nil {
		return nil, err
	}
	list := exec.CommandContext(ctx, binary, "-test.list="+testFunction.String())
	list.Dir, list.Stderr = dir, os.Stderr
	names, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("list the tests of %s: %w", dir, err)
	}
	var inUnit strings.Builder
	if s.name == integration.name {
		for _, file := range untagged {
			source, err := os.ReadFile(filepath.Join(dir, file))
			if err != nil {
				return nil, err
			}
			inUnit.Write(source)
		}
	}
	for name := range strings.FieldsSeq(string(names)) {
		t := test{suite: s.name, dir: dir, name: name, binary: binary}
		if hasRule(t) || !strings.Contains(inUnit.String(), "\nfunc "+name+"(") {
			tests = append(tests, t)
		}
	}
	return tests, nil
}
