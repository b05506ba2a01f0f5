package quorum

import "golang.org/x/sys/unix"

// flowing reports whether a connection has just carried new data, in either direction.
func flowing(fd int) bool {
	const justMillis = 500
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits == 0 && min(info.Last_data_recv, info.Last_data_sent) < justMillis
}
