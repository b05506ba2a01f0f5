package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/capture"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/node"
)

func init() { register(newCapture) }

func newCapture() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "capture",
		Short: "Run a capture node, which serves the feed",
		Long: `Run a capture node. It follows every store, puts their changes in order, and
serves the feed over HTTP and gRPC.

Its directory is only a cache: what is missing there is read from the stores.
Run two or more, and a consumer fails over by dialling another.`,
		Example: `  rangefeed capture --data /var/lib/capture --listen 127.0.0.1:7500 --control 127.0.0.1:7400

  # The first of four shards, with a longer log.
  rangefeed capture --data /var/lib/capture --listen 127.0.0.1:7500 --shard 0/4 --disk 200GiB`,
	}
	nodeCfg, control := nodeFlags(cmd), controlFlag(cmd)
	memory, disk, shard := byteSize(512<<20), byteSize(20<<30), shardFlag{Of: 1}
	cmd.Flags().Var(&memory, "memory", "the most memory to keep resident")
	cmd.Flags().Var(&disk, "disk", "the most disk for the log and for changes that wait")
	cmd.Flags().Var(&shard, "shard", "hold only the keys whose XXH64 mod N is I")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if least := byteSize(capture.MinMemory); memory < least {
			return usageErrorf("--memory %s is too little; give at least %s", &memory, &least)
		}
		if least := byteSize(capture.MinDisk); disk < least {
			return usageErrorf("--disk %s is too little; give at least %s", &disk, &least)
		}
		nodeCfg.ClientBytes = max(int64(memory)/2, capture.MinMemory)
		return runNode(cmd, nodeCfg, func(ctx context.Context, n *node.Node) error {
			capture.LimitMemory(int64(memory))
			return capture.Run(ctx, n, capture.Config{
				Control: *control, Memory: int64(memory), Disk: int64(disk), Shard: change.Partition(shard),
			})
		})
	}
	return cmd
}

// A shardFlag is a flag such as 0/4.
type shardFlag change.Partition

func (*shardFlag) Type() string     { return "I/N" }
func (s *shardFlag) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Of) }

func (s *shardFlag) Set(text string) error {
	before, after, _ := strings.Cut(text, "/")
	index, errIndex := strconv.ParseUint(before, 10, 32)
	of, errOf := strconv.ParseUint(after, 10, 32)
	if errIndex != nil || errOf != nil || index >= of {
		return fmt.Errorf("%q is not I/N with I from 0 to N-1, such as 0/4", text)
	}
	*s = shardFlag{Index: uint32(index), Of: uint32(of)}
	return nil
}
