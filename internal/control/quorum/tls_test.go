package quorum

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
)

// etcd derives its cluster's id from the founders' URLs, whose scheme says whether they had certificates.
func TestALoneNodeKeepsItsDataWhenItIsGivenCertificatesOrLosesThem(t *testing.T) {
	t.Parallel()
	secure := certstest.New(t).Dir(certs.Node, "control")
	for _, modes := range [][2]*certs.Dir{{nil, secure}, {secure, nil}} {
		n := &testNode{t: t, cfg: Config{
			Dir: t.TempDir(), Certs: modes[0], Log: slog.New(slog.DiscardHandler), Clock: time.Now,
			WatchDisk: func() func() { return func() {} }, Stuck: func() error { return nil },
		}}
		startAll(n)
		n.writeHold()
		n.stop()
		n.cfg.Certs = modes[1]
		startAll(n)
		n.checkHold()
	}
}

// The node itself passes over files that do not fit together, but etcd reads them too.
func TestAHalfCopiedSetOfCertificatesIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	authority := certstest.New(t)
	n := newNode(t, "", nil)
	n.cfg.Certs = authority.Dir(certs.Node, "control")
	startAll(n)
	n.writeHold()
	n.stop()
	_, cert, key := n.cfg.Certs.Files()
	_, newCert, newKey := authority.Dir(certs.Node, "renewed").Files()
	check(t, os.Rename(newKey, key))
	n.start()
	n.awaitWaiting("--certs")
	check(t, os.Rename(newCert, cert))
	check(t, n.Sync(bounded(t)))
	n.checkHold()
}
