package demo

import (
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangefeed/rangefeed/client"
)

// Terminal styles.
const (
	bold   = "1"
	dim    = "2"
	red    = "31"
	green  = "32"
	yellow = "33"
	cyan   = "36"
)

const (
	maxKeyWidth = 32
	maxBarWidth = 28
)

// A screen writes whole lines, one after another, so that a log file reads as well as a terminal.
type screen struct {
	mu     sync.Mutex
	out    io.Writer
	colour bool
}

func (s *screen) style(code, text string) string {
	if !s.colour {
		return text
	}
	return "\x1b[" + code + "m" + text + "\x1b[0m"
}

func (s *screen) line(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintln(s.out, strings.TrimRight(text, " "))
}

func (s *screen) heading(format string, args ...any) {
	s.line("\n" + s.style(bold, "▶ "+fmt.Sprintf(format, args...)))
}

func (s *screen) say(format string, args ...any) { s.line("  " + fmt.Sprintf(format, args...)) }

func (s *screen) success(text string) { s.line("  " + s.style(green, "✓ "+text)) }

func (s *screen) change(c client.Change) {
	op, key := "put", string(c.Key)
	if c.Delete {
		op = "delete"
	}
	if len(key) > maxKeyWidth {
		key = key[:maxKeyWidth-1] + "…"
	}
	value, _, cut := strings.Cut(string(c.Value), `,"note"`)
	if cut {
		value += ",…}"
	}
	s.say("%s     %s  %-6s %-*s %s", s.style(cyan, "change"), clock(c.TS), op, maxKeyWidth, key, s.style(dim, value))
}

// pulse shows a checkpoint, with a bar that grows as the square root of the lag.
func (s *screen) pulse(ts client.Timestamp, changes uint64, lag time.Duration) {
	colour := green
	switch {
	case lag > time.Second:
		colour = red
	case lag > 250*time.Millisecond:
		colour = yellow
	}
	bar := strings.Repeat("█", min(1+int(math.Sqrt(float64(max(lag.Milliseconds(), 0)))/2), maxBarWidth))
	s.say("%s %s  %7s changes   lag %4d ms %s", s.style(dim, "checkpoint"), clock(ts), count(changes), lag.Milliseconds(), s.style(colour, bar))
}

func clock(ts client.Timestamp) string { return ts.Time().Format("15:04:05.000") }

func count(n uint64) string { return humanize.Comma(int64(n)) }
