package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"
)

// An Output is what a command has printed and logged.
type Output struct {
	Stdout []byte
	// Logged has the time at which each message of its log first came.
	Logged map[string]time.Time
}

// RunVerb runs a verb against the cluster, as its operator would, and kills it when ctx ends. Its log is added to a file in the cluster's directory.
func (c *Cluster) RunVerb(ctx context.Context, args ...string) (Output, error) {
	file, err := os.OpenFile(filepath.Join(c.Dir, args[0]+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return Output{}, err
	}
	defer file.Close()
	var log bytes.Buffer
	cmd := exec.CommandContext(ctx, c.cfg.Binary, append([]string{"--log-json"}, args...)...)
	cmd.Stderr, cmd.SysProcAttr = io.MultiWriter(file, &log), childAttributes()
	cmd.Env = append(os.Environ(), "RANGEFEED_CERTS="+c.AdminCerts,
		"RANGEFEED_CONTROL="+strings.Join(Advertised(c.Controls), ","), "RANGEFEED_CAPTURE="+strings.Join(Advertised(c.Captures), ","))
	runtime.LockOSThread() // As in Node.Start.
	defer runtime.UnlockOSThread()
	out := Output{Logged: map[string]time.Time{}}
	out.Stdout, err = cmd.Output()
	var last []byte
	for last = range bytes.Lines(log.Bytes()) {
		var line struct {
			Time time.Time
			Msg  string
		}
		if json.Unmarshal(last, &line) == nil && out.Logged[line.Msg].IsZero() {
			out.Logged[line.Msg] = line.Time
		}
	}
	if err != nil {
		err = fmt.Errorf("rangefeed %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(last))
	}
	return out, err
}

// Advertised returns the addresses that others dial for some nodes.
func Advertised(nodes []*Node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.Addr())
	}
	return addrs
}
