package capture_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestAnIDConfirmsOnlyTheRequestThatItWasFirstUsedFor(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Captures: 1})
	for _, step := range []struct{ body, want string }{
		{`"id":"1","put":[{"key":"a","value":"1"},{"key":"b","value":""}]`, `"ts"`},
		{`"id":"1","put":[{"key":"a","value":"2"},{"key":"b","value":""}]`, "another request"},
		{`"id":"1","put":[{"key":"a","value":"1"},{"key":"c","value":""}]`, "another request"},
		{`"id":"1","put":[{"key":"a","value":"1"}]`, "another request"},
		{`"id":"1","put":[{"key":"a","value":"1"}],"delete":[{"key":"b"}]`, "another request"},
		{`"id":"1","put":[{"key":"a","value":"1"},{"key":"b","value":""}],"if":[{"key":"c","absent":true}]`, "another request"},
		{`"put":[{"value":"","key":"b"}, {"key":"a","value":"1"}],"id":"1"`, `"ts"`},
		{`"id":"2","delete":[{"key":"a"}],"if":[{"key":"b","absent":true}]`, "condition_failed"},
		{`"id":"2","delete":[{"key":"a"}],"if":[{"key":"b","value":""}]`, "another request"},
		{`"id":"2","delete":[{"key":"a"}],"if":[{"key":"b","absent":true}]`, "condition_failed"},
		{`"id":"3","delete":[{"key":"a"}],"if":[{"key":"a","value":"1"},{"key":"b","value":""},{"key":"c","absent":true}]`, `"ts"`},
	} {
		resp, err := http.Post("http://"+c.CaptureAddrs()[0]+"/v1/txn", "application/json", strings.NewReader("{"+step.body+"}"))
		if err != nil {
			t.Fatal(err)
		}
		answer, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if !strings.Contains(string(answer), step.want) {
			t.Errorf("{%s} got %s %s, want %s", step.body, resp.Status, answer, step.want)
		}
	}
}
