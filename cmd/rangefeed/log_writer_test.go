package main

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"
)

func TestALineIsInTheLogOnceItsWriteHasReturned(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	w := &logWriter{to: &log, wait: time.Hour}
	if _, err := io.WriteString(w, "first\n"); err != nil || log.String() != "first\n" {
		t.Errorf("the log has %q, and the error is %v", &log, err)
	}
}

func TestALogThatNobodyReadsHoldsNothingUpAndKeepsItsFirstLines(t *testing.T) {
	t.Parallel()
	reader, pipe := io.Pipe()
	defer reader.Close()
	w, line := &logWriter{to: pipe, wait: time.Millisecond}, strings.Repeat("x", 1<<10)+"\n"
	for _, text := range []string{"first\n", "second\n"} {
		_, _ = io.WriteString(w, text)
	}
	for range 2 * maxLogBacklogBytes / len(line) {
		_, _ = io.WriteString(w, line)
	}
	w.mu.Lock()
	if len(w.backlog) > maxLogBacklogBytes {
		t.Errorf("%d bytes are kept", len(w.backlog))
	}
	w.dropped = 0 // Their count would go to the log of whichever test has last set one.
	w.mu.Unlock()
	want := "first\nsecond\n" + line
	got := make([]byte, len(want))
	if _, err := io.ReadFull(reader, got); err != nil || string(got) != want {
		t.Errorf("the log begins with %.40q, and the error is %v", got, err)
	}
}

func TestANodeThatFailsEndsThoughNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	reader, pipe := io.Pipe()
	defer reader.Close()
	ended := make(chan int, 1)
	go func() { ended <- Run(t.Context(), []string{"store", "--no-such-flag"}, nil, io.Discard, pipe) }()
	select {
	case code := <-ended:
		if code != exitUsage {
			t.Errorf("the exit code is %d", code)
		}
	case <-time.After(time.Minute):
		t.Error("it waits for its log, so its supervisor would never start it again")
	}
}
