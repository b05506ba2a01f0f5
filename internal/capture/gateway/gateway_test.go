package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

func TestLargeUploadsThatStallDoNotHoldUpSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitted := make(chan int64, 16)
		stall := newGateway(nil, nil).bounded(func(_ http.ResponseWriter, r *http.Request) error {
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
