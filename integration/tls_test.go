//go:build integration

package integration

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestStockJavaClientCommitsWithAWritersCertificate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true})
	dir, err := c.Issue(certs.Identity{Role: certs.Writer, Name: "java"})
	must(t, err)
	start(t, outside.Java("tikv", "-Dtikv.tls_enable=true", "-Dtikv.trust_cert_collection="+dir+"/ca.crt",
		"-Dtikv.key_cert_chain="+dir+"/tls.crt", "-Dtikv.key_file="+dir+"/tls.key",
		"Write", strings.Join(c.ControlAddrs(), ","), "java/a=1,java/z=2")).expectExit(t, 0, "java/a=1\njava/z=2\n")
}
