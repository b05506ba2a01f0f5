//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// Go 1.26 gives all timers of a bubble of synctest one state in the race detector. Any goroutine may fire a timer that is
// due, and two that do so at once corrupt that state, which crashes the test (golang.org/issue/78156).
// With this change only the bubble's root uses it, which fires timers with no curg. The others use their processor's, as outside a bubble.
var mendTimers = strings.NewReplacer(
	"if bubble == nil {\n\t\t\ttsLocal = ", "if bubble == nil || gp.m.curg != nil {\n\t\t\ttsLocal = ",
	"if bubble == nil {\n\t\t\tgp.racectx = ", "if bubble == nil || gp.m.curg != nil {\n\t\t\tgp.racectx = ",
)

// mendDetector writes a mended copy of the runtime's timers into dir, and returns the flag that compiles with it.
func mendDetector(ctx context.Context, dir string) (flag string, err error) {
	root, err := unit.goTool(ctx, "env", "GOROOT")
	if err != nil {
		return "", err
	}
	original, mended := filepath.Join(strings.TrimSpace(root), "src/runtime/time.go"), filepath.Join(dir, "time.go")
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: mended}})
	file := filepath.Join(dir, "overlay.json")
	return "-overlay=" + file, errors.Join(err, os.MkdirAll(dir, 0o700),
		os.WriteFile(mended, []byte(mendTimers.Replace(string(source))), 0o600), os.WriteFile(file, overlay, 0o600))
}
