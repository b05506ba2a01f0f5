package node

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"
)

// CheckListen refuses an address that would expose an unprotected node by accident.
func (s Security) CheckListen(addr string) error {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if addr == "" || err != nil {
		return fmt.Errorf("cannot listen on %q: want HOST:PORT, with a host that resolves", addr)
	}
	if !tcp.IP.IsLoopback() && s.Certs == "" && !s.Insecure {
		return fmt.Errorf("%s is beyond loopback: pass --certs DIR for mutual TLS, "+
			"or --insecure to let anyone who can reach it read and change everything", addr)
	}
	return nil
}

// Listen binds the address that a flag has named. It waits a moment for a predecessor to release it.
func Listen(addr, flag string) (net.Listener, error) {
	for deadline := time.Now().Add(releaseWait); ; time.Sleep(releasePoll) {
		l, err := net.Listen("tcp", addr)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return l, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("address %s is already in use: stop what listens there, or choose another %s", addr, flag)
		}
	}
}

// advertised returns the address that others should dial.
func advertised(cfg Config, bound *net.TCPAddr) (string, error) {
	if cfg.Advertise != "" {
		host, port, err := net.SplitHostPort(cfg.Advertise)
		if err != nil || host == "" || port == "" {
			return "", fmt.Errorf("cannot advertise %q: want HOST:PORT", cfg.Advertise)
		}
		if net.ParseIP(host).IsUnspecified() {
			return "", fmt.Errorf("cannot advertise %q, which leads each node to itself: name an address of this machine, or leave out --advertise", cfg.Advertise)
		}
		return cfg.Advertise, nil
	}
	host, _, err := net.SplitHostPort(cfg.Listen)
	if bound.IP.IsUnspecified() {
		host = ownIP() // Nobody else can dial 0.0.0.0.
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port)), err
}

func ownIP() string {
	addrs, _ := net.InterfaceAddrs() // Without any, loopback is all there is.
	for _, a := range addrs {
		if ip, ok := a.(*net.IPNet); ok && ip.IP.IsGlobalUnicast() {
			return ip.IP.String()
		}
	}
	return "127.0.0.1"
}
