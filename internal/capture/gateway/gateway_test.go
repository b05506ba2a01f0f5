package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeUploadsThatStallDoNotHoldUpSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitted := make(chan int64, 16)
		stall := newGateway(nil, nil).bounded(func(_ http.ResponseWriter, r *http.Request, _ *place) error {
			admitted <- r.ContentLength
			<-r.Context().Done()
			return nil
		})
		for _, size := range []int64{maxBodyBytes, maxBodyBytes, maxBodyBytes, 100} {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/txn", nil)
			r.ContentLength = size
			go func() { _ = stall(httptest.NewRecorder(), r) }()
			synctest.Wait()
		}
		if len(admitted) != 3 || <-admitted+<-admitted+<-admitted != 2*maxBodyBytes+100 {
			t.Error("want two large requests and the small one under way")
		}
	})
}

func TestACallEndsInTimeThoughItsBodyComesSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, pieceBytes = 30, 2 << 10
		body, sender := io.Pipe()
		go func() {
			for range pieces {
				time.Sleep(time.Second)
				if _, err := sender.Write(make([]byte, pieceBytes)); err != nil {
					return
				}
			}
		}()
		r, began := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/txn", body), time.Now()
		r.ContentLength = pieces * pieceBytes
		err := newGateway(nil, nil).bounded(func(http.ResponseWriter, *http.Request, *place) error { return nil })(httptest.NewRecorder(), r)
		if took := time.Since(began); took > callTimeout+time.Second || err == nil {
			t.Errorf("the call has taken %s: %v", took, err)
		}
		_ = body.Close() // That ends the sender, after its next pause.
		time.Sleep(2 * time.Second)
	})
}

func TestUploadsThatStallDoNotHoldUpLargeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := bytes.Repeat([]byte("0123456789"), maxBodyBytes/10)
		g := newGateway(nil, nil)
		defer synctest.Wait()
		post := func(body io.Reader, length int64) error {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/txn", body)
			r.ContentLength = length
			return g.bounded(func(_ http.ResponseWriter, r *http.Request, _ *place) error {
				got, err := io.ReadAll(r.Body)
				if err == nil && !bytes.Equal(got, want) {
					t.Errorf("the handler has read another body, of %d bytes", len(got))
				}
				return err
			})(httptest.NewRecorder(), r)
		}
		// The last two leave too little to read the next request ahead.
		for _, sent := range []int{1, 1 << 20, 1 << 20, 11 << 20, 11 << 20} {
			body, sender := io.Pipe()
			defer sender.CloseWithError(io.ErrUnexpectedEOF)
			go func() { _, _ = sender.Write(want[:sent]) }()
			go func() {
				if err := post(body, int64(len(want))); !errors.Is(err, io.ErrUnexpectedEOF) {
					t.Errorf("an upload that broke off gives %v", err)
				}
			}()
			synctest.Wait()
			for _, length := range []int64{int64(len(want)), -1} {
				if err := post(bytes.NewReader(want), length); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
