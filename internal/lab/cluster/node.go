package cluster

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	stopGrace    = 10 * time.Second // After this, Stop kills.
	logTailBytes = 4 << 10
)

// A Node is one process of a cluster, running or not. Changes to its fields
// take effect at its next start.
type Node struct {
	Role  Role
	Index int    // Among the nodes of its role, from 0.
	Name  string // Such as "store2".
	Dir   string // Its data directory.
	Log   string // The file that collects its output, across restarts.

	Binary                    string // Replaces the cluster's, unless it is empty.
	Listen, Advertise         string
	PeerListen, PeerAdvertise string   // Only with several control nodes.
	Control                   []string // Replaces the control nodes' advertised addresses for this node.
	Zone, Rack, Shard         string
	Args                      []string // Extra flags.
	Env                       []string // Extra NAME=value pairs.
	// Confine, if set, runs on the thread that starts the process, which inherits
	// its restrictions. The thread is used for nothing else.
	Confine func() error

	cluster *Cluster
	mu      sync.Mutex
	process *process // The latest, or nil.
}

type process struct {
	cmd    *exec.Cmd
	told   atomic.Bool // Whether we asked it to exit.
	exited chan struct{}

	pausing sync.Mutex
	paused  bool
	// exitedAt may be read once exited is closed.
	exitedAt time.Time
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// signal ignores the one possible error, which says that the process is gone.
func (p *process) signal(s syscall.Signal) {
	if p != nil {
		_ = p.cmd.Process.Signal(s)
	}
}

// Addr returns the address that other nodes dial.
func (n *Node) Addr() string { return cmp.Or(n.Advertise, n.Listen) }

func (n *Node) peerAddr() string { return cmp.Or(n.PeerAdvertise, n.PeerListen) }

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.current().running() }

// PID returns the id of the node's process, or 0 if it has none.
func (n *Node) PID() int {
	if p := n.current(); p.running() {
		return p.cmd.Process.Pid
	}
	return 0
}

// CommandLine returns the arguments that start n, the same at every restart.
func (n *Node) CommandLine() []string {
	args := []string{string(n.Role)}
	flag := func(name, value string) {
		if value != "" {
			args = append(args, name, value)
		}
	}
	flag("--data", n.Dir)
	flag("--listen", n.Listen)
	flag("--advertise", n.Advertise)
	flag("--zone", n.Zone)
	flag("--rack", n.Rack)
	flag("--shard", n.Shard)
	switch {
	case n.Role != Control && n.Control != nil:
		flag("--control", strings.Join(n.Control, ","))
	case n.Role != Control:
		flag("--control", strings.Join(addrs(n.cluster.Controls, (*Node).Addr), ","))
	case n.PeerListen != "":
		flag("--peer-listen", n.PeerListen)
		flag("--peer-advertise", n.PeerAdvertise)
		flag("--peers", strings.Join(addrs(n.cluster.Controls, (*Node).peerAddr), ","))
	}
	return append(args, n.Args...)
}

// Start starts the node's process, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return nil
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(n.Binary, n.cluster.cfg.Binary), n.CommandLine()...)
	cmd.Stdout, cmd.Stderr = log, log
	// Certificates that were exported for another cluster would make the node refuse this one's clients.
	cmd.Env = slices.Concat(os.Environ(), []string{"RANGEFEED_CERTS="}, n.Env)
	cmd.SysProcAttr = childAttributes()
	p := &process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that forked it ends, so
		// that thread is kept for as long as the child lives.
		runtime.LockOSThread()
		defer close(p.exited)
		var err error
		if n.Confine == nil {
			defer runtime.UnlockOSThread()
		} else {
			err = n.Confine()
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait() // Crashed reports the exit status.
			p.exitedAt = time.Now()
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = p
	return nil
}

// Stop asks the node to stop, as a planned restart does, and waits until it has.
func (n *Node) Stop() { n.end(syscall.SIGTERM) }

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() { n.end(syscall.SIGKILL) }

func (n *Node) end(s syscall.Signal) {
	p := n.current()
	if !p.running() {
		return
	}
	p.told.Store(true)
	p.signal(s)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopGrace):
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
}

// Restart stops the node in the planned way and starts it again.
func (n *Node) Restart() error {
	n.Stop()
	return n.Start()
}

// Pause freezes the node, and waits until all of its threads have stopped. Its connections stay open and fall silent.
func (n *Node) Pause() {
	n.BeginPause()
	for p, began := n.current(), time.Now(); p.running() && !stopped(p.cmd.Process.Pid) && time.Since(began) < stopGrace; {
		time.Sleep(time.Millisecond)
	}
}

// BeginPause does not wait, so that several nodes can be frozen in one moment.
// The node runs on until one of its threads has taken the signal, which on a busy machine can take long.
func (n *Node) BeginPause() { n.current().pause(true, syscall.SIGSTOP) }

// Resume wakes a paused node.
func (n *Node) Resume() { n.current().pause(false, syscall.SIGCONT) }

func (p *process) pause(paused bool, s syscall.Signal) {
	if p != nil {
		p.pausing.Lock()
		defer p.pausing.Unlock()
		p.paused = paused
		p.signal(s)
	}
}

// Crashed returns an error if the node's latest process exited without being told to.
func (n *Node) Crashed() error {
	p := n.current()
	if p == nil || p.running() || p.told.Load() {
		return nil
	}
	return fmt.Errorf("%s ended by itself (%s); %s ends with:\n%s", n.Name, p.cmd.ProcessState, n.Log, n.lastWords())
}

// ExitedAt returns when the node's latest process ended, or zero if it has not.
func (n *Node) ExitedAt() time.Time {
	if p := n.current(); p != nil && !p.running() {
		return p.exitedAt
	}
	return time.Time{}
}

// brokenPromise looks in a capture node's log, which outlasts its restarts and the loss of its directory.
func (n *Node) brokenPromise() error {
	if n.Role != Capture {
		return nil
	}
	log, _ := os.ReadFile(n.Log) // A node that has never run has none.
	for line := range bytes.Lines(log) {
		if bytes.Contains(line, []byte("broken promise: ")) {
			return fmt.Errorf("%s has found a broken promise; %s says:\n%s", n.Name, n.Log, line)
		}
	}
	return nil
}

// lastWords is LogTail, but shows the beginning of a crash, which the stacks of all goroutines follow.
func (n *Node) lastWords() string {
	log, _ := os.ReadFile(n.Log) // LogTail reports a failure.
	crash := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if crash < 0 || bytes.Contains(log[crash:], []byte("starting")) {
		return n.LogTail()
	}
	return strings.TrimSpace(string(log[crash:min(crash+logTailBytes, len(log))]))
}

// LogTail returns the last few kilobytes of the node's log.
func (n *Node) LogTail() string {
	f, err := os.Open(n.Log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-logTailBytes, io.SeekEnd) // A shorter log is read from its start.
	tail, err := io.ReadAll(f)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}
