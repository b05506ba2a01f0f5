//go:build !linux

package transport

import (
	"io"
	"net"
)

func withFewerAcks(conn net.Conn) io.Reader { return conn }
