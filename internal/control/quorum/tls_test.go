package quorum

import (
	"log/slog"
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
