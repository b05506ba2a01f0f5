package node

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// outcomes has a node serve so many requests a second for ten seconds. A refusal takes no time.
func outcomes(perSecond int, arriving func(tick, answered int) int) (served, refused, longest int) {
	o, now := overload{calm: calmTime}, time.Now()
	const ticks = 100
	for tick, line, answered := 0, 0, 0; tick < 10*ticks; tick++ {
		now, line, answered = now.Add(time.Second/ticks), line+arriving(tick, answered), 0
		for room := perSecond / ticks; line > 0 && room > 0; answered++ {
			if line--; o.refuses(line, now) {
				refused++
			} else {
				served, room = served+1, room-1
			}
		}
		longest = max(longest, line)
	}
	return served, refused, longest
}

func TestOnlyALastingOverloadIsRefusedAndItsLineStaysShort(t *testing.T) {
	const peak = 4000
	at := func(tick, when, n int) int {
		if tick == when {
			return n
		}
		return 0
	}
	for name, arriving := range map[string]func(tick, answered int) int{
		"a burst of five seconds' work": func(tick, _ int) int { return at(tick, 100, 5*peak) },
		"a fixed crowd":                 func(tick, answered int) int { return at(tick, 0, peak/2) + answered },
		"nearly the peak, and a burst":  func(tick, _ int) int { return at(tick, 100, peak) + peak*9/1000 },
	} {
		if _, refused, _ := outcomes(peak, arriving); refused > 0 {
			t.Errorf("%d requests of %s were refused", refused, name)
		}
	}
	for _, tenths := range []int{12, 20, 40} {
		served, refused, longest := outcomes(peak, func(int, int) int { return peak * tenths / 1000 })
		if served < 10*peak*99/100 || refused == 0 || longest > 3*peak {
			t.Errorf("at %d tenths of the peak, %d were served and %d refused, and up to %d waited", tenths, served, refused, longest)
		}
	}
}

func TestEachRequestOfAConnectionGetsItsOwnAnswerThroughAnOverload(t *testing.T) {
	t.Parallel()
	n, err := Open(Config{Role: "capture", Data: t.TempDir(), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	for _, route := range []string{"POST /v1/txn", "POST /other"} {
		n.HTTP.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(body)
		})
	}
	n.RefuseInOverload("POST /v1/txn")
	n.overload.calm, n.overload.refused = time.Hour, time.Now()
	serve(t, n)
	post := func(path, body string) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	var c net.Conn
	var replies *bufio.Reader
	dial := func() {
		c = connect(t, n)
		replies = bufio.NewReader(c)
	}
	const refused = "overloaded"
	exchange := func(sent string, want ...string) {
		t.Helper()
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprint(c, sent)
		for _, text := range want {
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			body, err := io.ReadAll(reply.Body)
			if err != nil || reply.Close || !strings.Contains(string(body), text) || (text == refused) != (reply.StatusCode == http.StatusServiceUnavailable) {
				t.Fatalf("got %s %.100q, want %.100q: %v", reply.Status, body, text, err)
			}
		}
	}
	const long = 100 * leastLine
	dial()
	exchange(post("/v1/txn", "first"), "first")
	n.limiter.turns.waiting.Add(long)
	exchange(post("/v1/txn", "a")+post("/v1/txn", post("/other", "hidden"))+post("/other", "b"), refused, refused, "b")
	exchange(post("/v1/txn", "c"), refused)
	for i, whole := 0, post("/v1/txn", "in pieces"); i < len(whole); i += 20 {
		exchange(whole[i:min(i+20, len(whole))])
	}
	exchange("", refused)
	exchange(post("/v1/txn", strings.Repeat("large", maxPorchBytes)), refused)
	exchange("POST /v1/txn HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nd\r\n0\r\n\r\n", refused)
	exchange(post("/v1/txn", "e"), refused)
	n.limiter.turns.waiting.Add(-long)
	exchange(post("/v1/txn", "served again"), "served again")

	// A new connection is refused without a place in the line.
	n.limiter.turns.waiting.Add(long)
	resume := stopRounds(t, n)
	dial()
	exchange(post("/v1/txn", "f"), refused)
	resume()
	exchange(post("/other", "g"), "g")
}

func FuzzThePorchSeesARequestsEndWhereTheServerDoes(f *testing.F) {
	for _, headers := range []string{
		"", "content-length: 2\r\n", "Content-Length: 2\r\nContent-Length: 1\r\n", "Content-Length : 2\r\n", "Content-Length: +2\r\n", "Content-Length: 1\r\n 2\r\n",
		"Transfer-Encoding: chunked\r\n", "A: b\nContent-Length: 2\r\n", "\nContent-Length: 2\r\n", "Connection: keep-alive, close\r\n", "Expect: 100-continue\r\n",
	} {
		f.Add("POST /v1/txn HTTP/1.1\r\nHost: a\r\n" + headers + "\r\n{}")
	}
	f.Add("GET /v1/kv?key=a HTTP/1.1\r\nConnection: Keep-Alive\r\n\r\nGET")
	f.Fuzz(func(t *testing.T, text string) {
		size, _ := plainSize([]byte(text), []string{"POST /v1/txn", "GET /v1/kv"})
		if size == 0 || size > len(text) {
			return
		}
		wire := bufio.NewReader(strings.NewReader(text))
		r, err := http.ReadRequest(wire)
		if err != nil {
			return // The server would refuse it too.
		}
		_, err = io.Copy(io.Discard, r.Body)
		if rest, _ := io.ReadAll(wire); err != nil || len(rest) != len(text)-size || r.Close || r.Header.Get("Expect") != "" {
			t.Errorf("the porch takes %d bytes, and the server leaves %q of %+v: %v", size, rest, r, err)
		}
	})
}
