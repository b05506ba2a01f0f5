package main

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

//go:embed bugs.txt
var catalogue string

type bug struct {
	name, rule, file string
	tests            []string // Arguments of go test.
	old, new         []string
}

// chosen returns the named bugs, or all, having checked that each still applies.
func chosen(names []string) ([]bug, error) {
	bugs, err := parse(catalogue)
	if len(names) > 0 {
		if bugs = slices.DeleteFunc(bugs, func(b bug) bool { return !slices.Contains(names, b.name) }); len(bugs) != len(names) {
			return nil, fmt.Errorf("not all of %v are in bugs.txt", names)
		}
	}
	for _, b := range bugs {
		_, stale := b.mutate()
		err = errors.Join(err, stale)
	}
	return bugs, err
}

func parse(text string) (bugs []bug, err error) {
	var next bug
	for line := range strings.Lines(text) {
		word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		last := len(bugs) - 1
		switch {
		case word == "" || word == "#":
		case word == "try":
			next.tests = strings.Fields(rest)
		case word == "in":
			next.file = rest
		case word == "bug":
			next.name, next.rule, _ = strings.Cut(rest, ": ")
			bugs = append(bugs, next)
		case word == "-" && last >= 0:
			bugs[last].old = append(bugs[last].old, rest)
		case word == "+" && last >= 0:
			bugs[last].new = append(bugs[last].new, rest)
		default:
			return nil, fmt.Errorf("bugs.txt: cannot read %q", line)
		}
	}
	return bugs, nil
}

// mutate returns the bug's file with the bug in it.
func (b bug) mutate() (string, error) {
	contents, err := os.ReadFile(b.file)
	if err != nil {
		return "", fmt.Errorf("%s: %w", b.name, err)
	}
	if len(b.old) != len(b.new) {
		return "", fmt.Errorf("%s: each - line needs its + line", b.name)
	}
	source := string(contents)
	for i, old := range b.old {
		if n := strings.Count(source, old); n != 1 {
			return "", fmt.Errorf("%s no longer applies: %s has %q %d times; update bugs.txt", b.name, b.file, old, n)
		}
		source = strings.Replace(source, old, b.new[i], 1)
	}
	return source, nil
}
