package stall

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"
)

const (
	// probeVariable turns a test's binary into the probe.
	probeVariable = "RANGEFEED_STALL_PROBE"
	// The probe sleeps for a tick at a time, and syncs a file after ticksPerSync. A step that is a tick late is a stall.
	tick, ticksPerSync = 10 * time.Millisecond, 10
)

func init() {
	if os.Getenv(probeVariable) != "" {
		p := probe{due: time.Now()}
		go func() { panic(p.run()) }()
		for asks := bufio.NewScanner(os.Stdin); asks.Scan(); { // The input ends with the test's process.
			fmt.Println(int64(p.read()))
		}
		os.Exit(0)
	}
}

type probe struct {
	mu    sync.Mutex
	total time.Duration
	due   time.Time // When the present step should end.
}

func (p *probe) run() error {
	file, err := os.CreateTemp("", "stall")
	if err == nil {
		err = os.Remove(file.Name())
	}
	for err == nil {
		for range ticksPerSync {
			p.step(tick)
			time.Sleep(tick)
		}
		p.step(0)
		if _, err = file.WriteAt([]byte{1}, 0); err == nil {
			err = file.Sync()
		}
	}
	return err
}

func (p *probe) step(takes time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total, p.due = p.readLocked(), time.Now().Add(takes)
}

func (p *probe) read() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.readLocked()
}

func (p *probe) readLocked() time.Duration {
	if late := time.Since(p.due); late > tick {
		return p.total + late
	}
	return p.total
}

// A line leads to the probe.
type line struct {
	sync.Mutex
	cmd     *exec.Cmd
	asks    io.Writer
	answers *bufio.Reader
}

var startProbe = sync.OnceValues(func() (*line, error) {
	self, errSelf := os.Executable()
	cmd := exec.Command(self)
	cmd.Env = append(os.Environ(), probeVariable+"=1")
	asks, errIn := cmd.StdinPipe()
	answers, errOut := cmd.StdoutPipe()
	return &line{cmd: cmd, asks: asks, answers: bufio.NewReader(answers)}, errors.Join(errSelf, errIn, errOut, cmd.Start())
})

// askProbe returns the sum of the stalls since this process first asked.
func askProbe() (total time.Duration, _ error) {
	l, err := startProbe()
	if err != nil {
		return 0, err
	}
	l.Lock()
	defer l.Unlock()
	if _, err = fmt.Fprintln(l.asks); err == nil {
		_, err = fmt.Fscanln(l.answers, &total)
	}
	return total, err
}
