//go:build integration

package outside

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// S3 is gofakes3, in this process, with one bucket. It is a fake, but honours
// If-None-Match. Objects outlive a crash, as they would in the real service.
type S3 struct {
	Addr, Bucket string

	t       testing.TB
	handler http.Handler
	running *http.Server
}

// StartS3 starts the fake for the length of the test.
func StartS3(t testing.TB) *S3 {
	addr, _ := address(t)
	backend := s3mem.New()
	s := &S3{Addr: addr, Bucket: "warehouse", t: t, handler: gofakes3.New(backend).Server()}
	must(t, backend.CreateBucket(s.Bucket))
	s.Start()
	t.Cleanup(s.Crash)
	return s
}

// Start listens again after a Crash.
func (s *S3) Start() {
	l, err := net.Listen("tcp", s.Addr)
	must(s.t, err)
	running := &http.Server{Handler: s.handler, ReadHeaderTimeout: time.Minute}
	s.running = running
	go func() { _ = running.Serve(l) }()
}

// Crash cuts every connection, whatever it is in the middle of.
func (s *S3) Crash() { _ = s.running.Close() }
