// Package docs_test holds the documentation to the truth.
//
// In a console block, a line that begins with "$ " is run, and the lines below
// it must appear in its output, in order. A command keeps running if it ends in
// "&" or in a comment about its terminal. A block without a command shows more
// of what those print.
//
// Commands that need an outside system are run only with the build tag
// integration, which starts those systems.
package docs_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

const (
	stepTimeout  = 2 * time.Minute
	stopTimeout  = 30 * time.Second
	pollInterval = 50 * time.Millisecond
)

// The README points to the demo, whose output is on the page about testing.
func TestTheCommandsOfTheREADMEPrintWhatItShows(t *testing.T) {
	follow(t, read(t, "../README.md")+read(t, "testing.md"), nil)
}

func TestTheCommandsOfTheTutorialPrintWhatItShows(t *testing.T) {
	follow(t, read(t, "tutorial.md"), startOutsideSystems(t))
}

func read(t *testing.T, file string) string {
	page, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")
	keepsRunning = regexp.MustCompile(` &$| +# .*terminal.*$`)
	needsOutside = regexp.MustCompile(`\$(DB|SEARCH|KAFKA)\b|duckdb`)
	// These show what happens a moment later: control notices a death, or a sink delivers.
	asksAgain = regexp.MustCompile(`^(rangefeed status$|psql |kcat |curl .*_search)`)
)

// A step is a command, or none, and the lines shown below it.
type step struct {
	command string
	shown   []string
}

// follow takes the steps of a page. outside is the environment that leads to the outside systems, if they run.
func follow(t *testing.T, page string, outside []string) {
	var steps []step
	for _, block := range consoleBlock.FindAllStringSubmatch(page, -1) {
		for i, line := range strings.Split(strings.TrimSpace(block[1]), "\n") {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				steps = append(steps, step{command: command})
			} else if i == 0 {
				steps = append(steps, step{shown: []string{line}})
			} else {
				steps[len(steps)-1].shown = append(steps[len(steps)-1].shown, line)
			}
		}
	}
	if len(steps) == 0 {
		t.Fatal("the page has no console blocks")
	}
	d := newDesk(t, outside)
	for _, s := range steps {
		if outside != nil || !needsOutside.MatchString(s.command) {
			d.take(s)
		}
	}
}

// A desk is the reader's machine: a directory with the binary, and free ports
// in place of the default ones.
type desk struct {
	*testing.T
	dir       string
	env       []string
	values    values
	terminals output // Of all the commands that keep running.
}

func newDesk(t *testing.T, outside []string) *desk {
	d := &desk{T: t, dir: t.TempDir(), values: values{}}
	bin := filepath.Dir(clustertest.Binary(t))
	makefile, err := filepath.Abs("../Makefile")
	d.must(err)
	d.must(os.Symlink(bin, filepath.Join(d.dir, "bin")))
	d.must(os.Symlink(makefile, filepath.Join(d.dir, "Makefile")))
	d.env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "TMPDIR="+d.dir, "EXAMPLES="+filepath.Join(filepath.Dir(makefile), "examples"))
	d.env = append(d.env, outside...)
	for shown, role := range map[string]string{"7400": "CONTROL", "7500": "CAPTURE"} {
		addr, release, err := cluster.ReserveAddress()
		d.must(err)
		t.Cleanup(release)
		_, d.values[shown], _ = net.SplitHostPort(addr)
		d.env = append(d.env, "RANGEFEED_"+role+"="+addr, "RANGEFEED_"+role+"_LISTEN="+addr)
	}
	return d
}

func (d *desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *desk) take(s step) {
	line := d.values.fill(keepsRunning.ReplaceAllString(s.command, ""))
	line = strings.Replace(line, "make ", "make --assume-old=build ", 1) // The binary is there.
	program, _, _ := strings.Cut(line, " ")
	if (program == "curl" || program == "make") && !clustertest.Has(d, program) {
		d.Logf("%s is not installed, so this is left out: %s", program, line)
		return
	}
	switch {
	case line == "":
		d.await(s, d.terminals.String)
	case keepsRunning.MatchString(s.command):
		cmd := d.start(line, &d.terminals)
		d.Cleanup(func() { _ = cmd.Wait() }) // It has been interrupted by then.
		d.await(s, d.terminals.String)
	case asksAgain.MatchString(line):
		d.await(s, func() string { return d.run(line) })
	default:
		if printed := d.run(line); !d.values.match(s.shown, printed) {
			d.differs(s, printed)
		}
	}
}

func (d *desk) start(line string, out *output) *exec.Cmd {
	cmd := exec.CommandContext(d.Context(), "bash", "-c", line)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = d.dir, d.env, out, out
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, stopTimeout
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	d.must(cmd.Start())
	return cmd
}

func (d *desk) run(line string) string {
	var out output
	cmd := d.start(line, &out)
	defer time.AfterFunc(stepTimeout, func() { _ = cmd.Cancel() }).Stop()
	if err := cmd.Wait(); err != nil {
		d.Fatalf("$ %s\n%s%v\nThe other terminals show:\n%s", line, &out, err, &d.terminals)
	}
	return out.String()
}

func (d *desk) await(s step, look func() string) {
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(pollInterval) {
		if printed := look(); d.values.match(s.shown, printed) {
			return
		} else if time.Now().After(deadline) {
			d.differs(s, printed)
		}
	}
}

func (d *desk) differs(s step, printed string) {
	d.Fatalf("$ %s\nThe page shows:\n%s\nBut this was printed:\n%s", s.command, d.values.fill(strings.Join(s.shown, "\n")), printed)
}

// An output can be read while commands write to it.
type output struct {
	mu   sync.Mutex
	text strings.Builder
}

func (o *output) Write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(b)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}
