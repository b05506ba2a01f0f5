package main

import (
	"context"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/node"
)

func TestANodeThatABrokenInodeEndsSaysWhatToDo(t *testing.T) {
	for errno, corrupt := range map[syscall.Errno]bool{syscall.EBADMSG: true, syscall.EIO: false} {
		cmd := &cobra.Command{Use: "store"}
		cmd.SetContext(t.Context())
		cfg := nodeFlags(cmd)
		cfg.Data, cfg.Listen = t.TempDir(), "127.0.0.1:0"
		err := runNode(cmd, cfg, func(context.Context, *node.Node) error { return &fs.PathError{Op: "open", Path: "cluster", Err: errno} })
		if err == nil || !strings.HasPrefix(err.Error(), "open cluster") || strings.Contains(err.Error(), "fsck") != corrupt {
			t.Errorf("after %q it ended with %v", errno, err)
		}
	}
}
