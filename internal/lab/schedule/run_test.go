//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyACrashOfTheRaceDetectorEarnsASecondRun(t *testing.T) {
	const check = "ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346"
	for _, c := range []struct {
		suite, output string
		onOneThread   int // The exit status.
		again, passes bool
	}{
		{race.name, check, 0, true, true},
		{race.name, "a line of a log\nSIGSEGV: segmentation violation\nPC=0x41bce9", 0, true, true},
		{race.name, check, 1, true, false},
		{race.name, "WARNING: DATA RACE\n" + check, 0, false, false},
		{race.name, "--- FAIL: TestA\n" + check, 0, false, false},
		{race.name, "panic: runtime error\n[signal SIGSEGV: segmentation violation code=0x1]", 0, false, false},
		{race.name, "signal: killed", 0, false, false},
		{unit.name, "SIGSEGV: segmentation violation", 0, false, false},
	} {
		binary := filepath.Join(t.TempDir(), "test")
		script := fmt.Sprintf("#!/bin/sh\n[ \"$GOMAXPROCS\" = 1 ] && exit %d\necho '%s'\nexit 66\n", c.onOneThread, c.output)
		if err := os.WriteFile(binary, []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
		one := test{suite: c.suite, dir: ".", name: "TestA", binary: binary}
		res := runner{scratch: scratch{memory: t.TempDir()}, env: []string{"GOMAXPROCS=2"}}.run(t.Context(), one)
		var out strings.Builder
		newReport(&out, []test{one}).add(res)
		if again := strings.Contains(out.String(), "run again on one thread"); again != c.again || (res.err == nil) != c.passes {
			t.Errorf("in the suite %s, %q ended with %v, and the report said:\n%s", c.suite, c.output, res.err, &out)
		}
	}
}
