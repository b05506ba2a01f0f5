package quorum

import (
	"crypto/tls"
	"fmt"
	"os"
	"reflect"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// peerTLS makes etcd present the last set of certificates that fitted together. It would read the files
// for each connection, and fail amid a renewal. Its only hook for that is not exported, and the
// alternative is a copy of the key in the data directory, and so in every backup.
func (q *Quorum) peerTLS() transport.TLSInfo {
	info := q.peerFiles()
	if info.Empty() {
		return info
	}
	current := func(_, _ []byte) (tls.Certificate, error) { return q.cfg.Certs.ClientConfig().Certificates[0], nil }
	hook := reflect.ValueOf(&info).Elem().FieldByName("parseFunc")
	reflect.NewAt(hook.Type(), hook.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(current))
	info.CertFile, info.KeyFile = os.DevNull, os.DevNull // It still reads these, and must not fail to.
	return info
}

func (q *Quorum) peerFiles() transport.TLSInfo {
	if q.cfg.Certs == nil {
		return transport.TLSInfo{}
	}
	ca, cert, key := q.cfg.Certs.Files()
	return transport.TLSInfo{TrustedCAFile: ca, CertFile: cert, KeyFile: key}
}

// checkCerts returns the contents of the certificates' files, if they fit together. etcd reads the
// authority itself as it starts, and would fail amid a renewal, which must not be taken for damage to its data.
func (q *Quorum) checkCerts() (files [3]string, err error) {
	info := q.peerFiles()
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
