package kv

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/tikv/client-go/v2/config"
)

var errOtherAuthority = errors.New("another client in this process trusts another authority, or only one of the two uses TLS; " +
	"TiKV's client checks the stores' health with one set of certificates for the whole process, " +
	"so close that client first, or use a process for each cluster")

// healthChecks are the stock client's. One that they cannot serve never trusts a store
// again once it has doubted it, and so hangs for good after its first slow request.
var healthChecks sharedSecurity

// A sharedSecurity keeps the global certificates those of a client that is open.
type sharedSecurity struct {
	mu   sync.Mutex
	open []*config.Security
}

// claim admits a client, until release.
func (s *sharedSecurity) claim(own config.Security) (release func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) > 0 {
		if err := sameAuthority(s.open[0].ClusterSSLCA, own.ClusterSSLCA); err != nil {
			return nil, err
		}
	}
	s.setLocked(append(s.open, &own))
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.setLocked(slices.DeleteFunc(s.open, func(open *config.Security) bool { return open == &own }))
	}, nil
}

func (s *sharedSecurity) setLocked(open []*config.Security) {
	if s.open = open; len(open) > 0 {
		config.UpdateGlobal(func(c *config.Config) { c.Security = *open[0] })
	}
}

// sameAuthority compares two files of certificates. An empty path means plaintext.
func sameAuthority(a, b string) error {
	switch {
	case a == b:
		return nil
	case a == "" || b == "":
		return errOtherAuthority
	}
	first, errA := os.ReadFile(a)
	second, errB := os.ReadFile(b)
	if err := errors.Join(errA, errB); err != nil {
		return fmt.Errorf("load certificates: %w", err)
	}
	if !bytes.Equal(first, second) {
		return errOtherAuthority
	}
	return nil
}
