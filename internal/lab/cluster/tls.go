package cluster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
)

const certLifetime = 365 * 24 * time.Hour

type security struct {
	authority *certs.Authority
	nodeCerts string // Shared by all nodes.
	admin     *certs.Dir
}

func (c *Cluster) secure() (err error) {
	dir := filepath.Join(c.Dir, "certs", "ca")
	c.tls = &security{}
	if c.tls.authority, err = certs.OpenAuthority(dir); errors.Is(err, fs.ErrNotExist) {
		c.tls.authority, err = certs.NewAuthority(dir, certLifetime)
	}
	if err != nil {
		return err
	}
	if c.tls.nodeCerts, err = c.Issue(certs.Identity{Role: certs.Node, Name: "local"}); err != nil {
		return err
	}
	if c.AdminCerts, err = c.Issue(certs.Identity{Role: certs.Admin, Name: "local"}); err != nil {
		return err
	}
	c.tls.admin, err = certs.Open(c.AdminCerts)
	return err
}

// Issue makes or renews a certificate of a cluster with TLS, and returns its directory.
func (c *Cluster) Issue(id certs.Identity) (string, error) {
	dir := filepath.Join(c.Dir, "certs", string(id.Role)+"-"+id.Name)
	return dir, c.tls.authority.Issue(dir, id, certLifetime, "127.0.0.1", "localhost")
}

func (c *Cluster) admin() *certs.Dir {
	if c.tls == nil {
		return nil
	}
	return c.tls.admin
}
