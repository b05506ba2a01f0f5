package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/node"
)

// Where `rangefeed up` puts its first control and capture nodes.
const (
	defaultControl = "127.0.0.1:7400"
	defaultCapture = "127.0.0.1:7500"
)

// zoneName is what Kubernetes allows in a label. A stray space or carriage return would make a zone of one node.
var zoneName = regexp.MustCompile(`^[\w.-]{0,63}$`)

// nodeFlags adds the flags of every node. The verb's name is the node's role.
func nodeFlags(cmd *cobra.Command) *node.Config {
	cfg := &node.Config{Role: cmd.Name()}
	f := cmd.Flags()
	f.StringVar(&cfg.Data, "data", "", "`DIR` for this node's data, created if missing (required)")
	f.StringVar(&cfg.Listen, "listen", "", "`HOST:PORT` to serve gRPC and HTTP on (required)")
	f.StringVar(&cfg.Advertise, "advertise", "", "`HOST:PORT` that others dial, if not the one listened on")
	f.StringVar(&cfg.Zone, "zone", "", "`NAME` of the availability zone; give it to every node or to none")
	f.StringVar(&cfg.Certs, "certs", "", "`DIR` with a node certificate, which turns on mutual TLS")
	f.BoolVar(&cfg.Insecure, "insecure", false, "allow plaintext beyond loopback")
	f.IntVar(&cfg.MaxConns, "max-connections", node.DefaultMaxConns, "most connections from clients at once")
	f.IntVar(&cfg.MaxConsumerConns, "max-consumer-connections", node.DefaultMaxConsumerConns, "most connections, and most gRPC calls, under one consumer's certificate")
	require(cmd, "data", "listen")
	return cfg
}

// runNode opens a node and runs its role until the process is told to stop.
func runNode(cmd *cobra.Command, cfg *node.Config, role func(context.Context, *node.Node) error) (err error) {
	defer func() {
		if disk.BrokenInode(err) { // Such a file can be neither deleted nor replaced.
			err = fmt.Errorf("%w; the file system calls that file corrupt: unmount the disk, repair it with fsck, and start the node again", err)
		}
	}()
	if err := cfg.CheckListen(cfg.Listen); err != nil {
		return exitError{err, exitUsage}
	}
	switch {
	case !zoneName.MatchString(cfg.Zone):
		return usageErrorf("--zone %q must be at most 63 letters, digits, dots, dashes and underscores", cfg.Zone)
	case cfg.MaxConns < 1 || cfg.MaxConsumerConns < 1:
		return usageErrorf("--max-connections and --max-consumer-connections must be above zero")
	case cfg.Certs == "":
		if err := refuseUnused(cmd, "without --certs, by which consumers are told apart", "max-consumer-connections"); err != nil {
			return err
		}
	case cfg.Insecure:
		warnOfUnused(cmd, "with --certs: this node serves only TLS", "insecure")
	}
	// To end by SIGABRT, Go first prints every goroutine. With thousands of connections that
	// takes seconds, in which the node answers nobody and yet has not hung up on them.
	debug.SetTraceback("single")
	n, err := node.Open(*cfg)
	if err != nil {
		return err
	}
	defer n.Close()
	n.Log.Info("starting", "role", cfg.Role, "address", n.Addr, "data", n.Dir, "version", fullVersion())
	stopped := make(chan struct{})
	defer close(stopped)
	go func() {
		if err := n.AwaitHungStop(cmd.Context(), stopped); err != nil {
			// The directory stays locked until the process is gone. Stderr may be on the disk that hangs.
			time.AfterFunc(time.Second, func() { os.Exit(exitFailure) })
			fmt.Fprintf(cmd.ErrOrStderr(), "%s: %v\n", cmd.CommandPath(), err)
			os.Exit(exitFailure)
		}
	}()
	endRun := sync.OnceFunc(n.EndRun)
	defer context.AfterFunc(cmd.Context(), endRun)() // At the signal, since a slow stop may end in a kill.
	if err = role(cmd.Context(), n); cmd.Context().Err() == nil {
		return err
	}
	if endRun(); errors.Is(err, cmd.Context().Err()) {
		return nil
	}
	return err
}

// require makes leaving out one of the named flags bad usage.
func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func controlFlag(cmd *cobra.Command) *[]string {
	addrs := []string{defaultControl}
	cmd.Flags().Var((*addressList)(&addrs), "control", "addresses of the control nodes")
	return &addrs
}

func captureFlag(cmd *cobra.Command) *[]string {
	addrs := []string{defaultCapture}
	cmd.Flags().Var((*addressList)(&addrs), "capture", "addresses of the capture nodes")
	return &addrs
}

// certsFlag is for clients; a node's is among nodeFlags.
func certsFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("certs", "", "`DIR` with a client certificate, for a cluster that uses TLS")
}

func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print JSON, whose form is stable")
}

// printJSON writes v to stdout as one line.
func printJSON(cmd *cobra.Command, v any) error {
	enc := json.NewEncoder(cmd.OutOrStdout())
	enc.SetEscapeHTML(false)
	return enc.Encode(v)
}

// An addressList is a flag of addresses with commas between them.
type addressList []string

func (*addressList) Type() string     { return "HOST:PORT,..." }
func (l *addressList) String() string { return strings.Join(*l, ",") }

func (l *addressList) Set(text string) error {
	*l = nil
	for addr := range strings.SplitSeq(text, ",") {
		addr = strings.TrimSpace(addr)
		_, port, _ := net.SplitHostPort(addr) // A failure leaves no port.
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("%q is not HOST:PORT", addr)
		}
		*l = append(*l, addr)
	}
	return nil
}

// A byteSize is a flag such as 512MiB.
type byteSize int64

func (*byteSize) Type() string     { return "SIZE" }
func (s *byteSize) String() string { return strings.ReplaceAll(humanize.IBytes(uint64(*s)), " ", "") }

func (s *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 20GiB", text)
	}
	*s = byteSize(n)
	return nil
}
