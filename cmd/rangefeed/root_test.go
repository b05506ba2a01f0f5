package main

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// runLine runs a command line whose words have no spaces.
func runLine(t *testing.T, line string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	code = Run(t.Context(), strings.Fields(line), strings.NewReader(""), &out, &errs)
	return code, out.String(), errs.String()
}

func TestExitCodesTellUsageFromFailure(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, want := range map[string]int{
		"--version":                      exitOK,
		"completion bash":                exitOK,
		"cert --help":                    exitOK,
		"cert admin ada":                 exitFailure, // There is no authority.
		"":                               exitUsage,
		"nonsense":                       exitUsage,
		"cert":                           exitUsage,
		"cert nonsense":                  exitUsage,
		"cert ca extra":                  exitUsage,
		"cert ca --nonsense":             exitUsage,
		"cert ca --valid-for 0s":         exitUsage,
		"cert node n":                    exitUsage,
		"cert node n --hosts 10.0.0.1:1": exitUsage,
		"cert admin ../ada":              exitUsage,
	} {
		code, stdout, stderr := runLine(t, line)
		if code != want || (code == exitOK) != (stdout != "") || (code == exitOK) != (stderr == "") {
			t.Errorf("rangefeed %s: exit %d, want %d\nstdout: %s\nstderr: %s", line, code, want, stdout, stderr)
		}
	}
}

func TestFlagsHaveEnvironmentTwins(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("RANGEFEED_CA", filepath.Join(dir, "ca"))
	t.Setenv("RANGEFEED_PREFIX", "twin/")
	for _, line := range []string{"cert ca", "cert consumer a", "cert consumer b --prefix flag/"} {
		if code, _, stderr := runLine(t, line); code != exitOK {
			t.Fatalf("%s: %s", line, stderr)
		}
	}
	for name, want := range map[string]string{"a": `"twin/"`, "b": `"flag/"`} {
		_, shown, _ := runLine(t, "cert show "+filepath.Join(dir, "consumer-"+name))
		if !strings.Contains(shown, want) || strings.Count(shown, "prefix") != 1 {
			t.Errorf("want the one prefix %s in:\n%s", want, shown)
		}
	}
	t.Setenv("RANGEFEED_VALID_FOR", "long")
	if code, _, stderr := runLine(t, "cert admin ada"); code != exitUsage || !strings.Contains(stderr, "RANGEFEED_VALID_FOR") {
		t.Errorf("exit %d: %s", code, stderr)
	}
}

func TestEveryVerbHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if !cmd.Hidden && !cmd.HasSubCommands() && (cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath())) {
			t.Errorf("%s needs a Short, and an Example that shows it", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRoot(nil))
}
