//go:build !linux

package transport

import "github.com/rangefeed/rangefeed/internal/rpc"

func paceAcks(*rpc.Socket, int) {}
