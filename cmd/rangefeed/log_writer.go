package main

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxLogWait is how long a line may hold up its writer. A node that waits for its log goes on answering its peers, and does no work.
	maxLogWait = time.Second
	// maxLastLogWait is how long a node that has failed waits to say why. Its supervisor starts it again only once it has ended.
	maxLastLogWait = 10 * time.Second
	// maxLogBacklogBytes bounds the lines that are kept meanwhile. Later ones are counted and dropped.
	maxLogBacklogBytes = 1 << 20
)

// A logWriter returns from a write once that is done, unless nobody reads the log. It then keeps the lines until somebody does.
type logWriter struct {
	to   io.Writer
	wait time.Duration

	mu      sync.Mutex
	backlog []byte
	dropped int
	drained chan struct{} // Nil unless drain is running.
	blocked bool          // A writer has given up on that run.
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.blocked && len(w.backlog)+len(line) > maxLogBacklogBytes {
		w.dropped++
	} else {
		w.backlog = append(w.backlog, line...)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	drained, blocked := w.drained, w.blocked
	w.mu.Unlock()
	if !blocked {
		select {
		case <-drained:
		case <-time.After(w.wait):
			w.mu.Lock()
			defer w.mu.Unlock()
			w.blocked = w.blocked || w.drained == drained
		}
	}
	return len(line), nil
}

func (w *logWriter) drain() {
	w.mu.Lock()
	for len(w.backlog) > 0 {
		lines := w.backlog
		w.backlog = nil
		w.mu.Unlock()
		for line := range bytes.Lines(lines) { // A pipe that several nodes share keeps only short writes whole.
			_, _ = w.to.Write(line) // There is nowhere to tell of a failure.
		}
		w.mu.Lock()
	}
	dropped := w.dropped
	close(w.drained)
	w.dropped, w.drained, w.blocked = 0, nil, false
	w.mu.Unlock()
	if dropped > 0 {
		slog.Warn("nobody read this log for a while, so some of its lines were dropped", "lines", dropped)
	}
}
