package quorum

import (
	"fmt"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

func (q *Quorum) peerTLS() transport.TLSInfo {
	if q.cfg.Certs == nil {
		return transport.TLSInfo{}
	}
	ca, cert, key := q.cfg.Certs.Files()
	return transport.TLSInfo{TrustedCAFile: ca, CertFile: cert, KeyFile: key}
}

// checkCerts returns the contents of the certificates' files, if etcd can start with them. It reads
// them itself, and would fail amid a renewal, which must not be taken for damage to its data.
func (q *Quorum) checkCerts() (files [3]string, err error) {
	info := q.peerTLS()
	if info.Empty() {
		return files, nil
	}
	for i, path := range []string{info.TrustedCAFile, info.CertFile, info.KeyFile} {
		data, _ := os.ReadFile(path) // etcd says what is missing.
		files[i] = string(data)
	}
	if _, err := info.ClientConfig(); err != nil {
		return [3]string{}, fmt.Errorf("etcd cannot use the files in --certs, so it waits until they fit together: %w", err)
	}
	return files, nil
}
