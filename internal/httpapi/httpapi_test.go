package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

// serve runs a request against two routes that echo what they understood.
func serve(method, target, body string) *httptest.ResponseRecorder {
	m := NewMux()
	m.Route("GET /feed", func(w http.ResponseWriter, r *http.Request) error {
		p := Query(r)
		from, _ := p.Timestamp("from")
		keys, partition := p.KeyFilter()
		before := p.Bool("before")
		if err := p.Err(); err != nil {
			return err
		}
		fmt.Fprint(w, from, keys.Spans(), partition, before)
		return nil
	})
	m.Route("POST /split", func(w http.ResponseWriter, r *http.Request) error {
		p := Body(w, r, 100)
		p.Require("keys")
		keys, _ := p.BytesList("keys")
		to, _ := p.Uint("to")
		ts, _ := p.Timestamp("ts")
		force := p.Bool("force")
		if err := p.Err(); err != nil {
			return err
		}
		fmt.Fprintf(w, "%q %d %s %v", keys, to, ts, force)
		return nil
	})
	w := httptest.NewRecorder()
	m.ServeHTTP(w, httptest.NewRequest(method, target, strings.NewReader(body)))
	return w
}

func TestInputIsReadStrictly(t *testing.T) {
	for _, c := range []struct {
		request, body string
		status        int
		want          string
	}{
		{"GET /feed", "", 200, `0 [["", end)] {0 0} false`},
		{"GET /feed?prefix=a/&partition=1/3&before=true&from=7", "", 200, `7 [["a/", "a0")] {1 3} true`},
		{"GET /feed?start_base64=/w==&from=1970-01-01T00:00:00.001Z", "", 200, `262143 [["\xff", end)]`},
		{"GET /feed?form=1", "", 400, `unknown parameter "form"`},
		{"GET /feed?from=1&from=1", "", 400, `"from" is given more than once`},
		{"GET /feed?from=", "", 400, "from: "},
		{"GET /feed?from=-1", "", 400, "from: "},
		{"GET /feed?from=%zz", "", 400, "malformed query"},
		{"GET /feed?before=yes", "", 400, "true or false"},
		{"GET /feed?prefix=a&start=b", "", 400, "not both"},
		{"GET /feed?prefix=&end=b", "", 400, "not both"},
		{"GET /feed?start=a&start_base64=YQ==", "", 400, "not both"},
		{"GET /feed?prefix=c&prefix=ab&prefix_base64=YQ==&prefix=c", "", 200, `[["a", "b") ["c", "d")]`},
		{"GET /feed?prefix=a" + strings.Repeat("&prefix=b", 63), "", 200, `[["a", "b") ["b", "c")]`},
		{"GET /feed?prefix_base64=YQ==" + strings.Repeat("&prefix=b", 64), "", 400, "limit of 64"},
		{"GET /feed?start=a&start=b", "", 400, `"start" is given more than once`},
		{"GET /feed?prefix_base64=YQ", "", 400, "padded base64"},
		{"GET /feed?start=b&end=b", "", 400, "above start"},
		{"GET /feed?partition=3/3", "", 400, "I/N"},
		{"GET /feed?partition=0/0", "", 400, "I/N"},
		{"GET /feed?partition=1", "", 400, "I/N"},
		{"POST /split", `{"keys":["a"],"to":3,"ts":"9","force":true}`, 200, `["a"] 3 9 true`},
		{"POST /split", `{"keys_base64":["/w=="], "to": null}`, 200, `["\xff"] 0 0 false`},
		{"POST /split", `{}`, 400, `"keys" is required`},
		{"POST /split", `{"Keys":["a"]}`, 400, `unknown field "Keys"`},
		{"POST /split", `{"keys":[],"keys":[]}`, 400, "more than once"},
		{"POST /split", `{"keys":[],"keys_base64":[]}`, 400, "not both"},
		{"POST /split", `{"keys":"a"}`, 400, "array of strings"},
		{"POST /split", `{"keys":[],"to":-1}`, 400, "whole number"},
		{"POST /split", `{"keys":[],"ts":9}`, 400, "must be a string"},
		{"POST /split", `{"keys":[],"force":"true"}`, 400, "true or false"},
		{"POST /split", `{"keys":[]} {}`, 400, "one JSON object"},
		{"POST /split", "{\"keys\":[\"\xff\"]}", 400, "UTF-8"},
		{"POST /split", `[]`, 400, "one JSON object"},
		{"POST /split", ``, 400, "one JSON object"},
		{"POST /split", strings.Repeat(" ", 101), 413, "100 bytes"},
		{"POST /split?force=true", `{"keys":[]}`, 400, `unknown parameter "force"`},
		{"GET /split", "", 405, "takes POST"},
		{"GET /nowhere", "", 404, "/nowhere"},
		{"GET /a/../feed", "", 404, "nothing"},
		{"GET /feed/", "", 404, "nothing"},
	} {
		method, target, _ := strings.Cut(c.request, " ")
		w := serve(method, target, c.body)
		got := w.Body.String()
		if w.Code != http.StatusOK {
			e := ReadError(w.Result())
			if got = e.Message; e.Code == "unknown" {
				t.Errorf("%s: not a JSON error: %s", c.request, got)
			}
		}
		if w.Code != c.status || !strings.Contains(got, c.want) {
			t.Errorf("%s %s: got %d %s, want %d %s", c.request, c.body, w.Code, got, c.status, c.want)
		}
	}
}

func TestWrappedErrorKeepsItsHorizon(t *testing.T) {
	w := httptest.NewRecorder()
	WriteError(w, fmt.Errorf("open: %w", ResumeTooOld(3, 9)))
	if body := w.Body.String(); w.Code != http.StatusGone || !strings.Contains(body, `"code":"resume_too_old"`) || !strings.Contains(body, `"horizon":"9"}}`) {
		t.Fatal(w.Code, body)
	}
	w = httptest.NewRecorder()
	if WriteError(w, errors.New("a bug")); w.Code != http.StatusInternalServerError {
		t.Fatal(w.Code)
	}
}

func FuzzInputIsAcceptedOrA4xx(f *testing.F) {
	f.Add("prefix=a&from=5", `{"keys":["a"],"to":1}`)
	f.Add("partition=1/2;", `{"keys_base64":[null]`)
	f.Fuzz(func(t *testing.T, query, body string) {
		codes := []int{serve(http.MethodPost, "/split", body).Code}
		if _, err := url.ParseRequestURI("/feed?" + query); err == nil && !strings.Contains(query, " ") {
			codes = append(codes, serve(http.MethodGet, "/feed?"+query, "").Code)
		}
		for _, code := range codes {
			if code != http.StatusOK && code/100 != 4 {
				t.Fatal(code)
			}
		}
	})
}

func FuzzBytesComeBackExactly(f *testing.F) {
	for _, seed := range []string{"", "load/17", "\"\\\n\x00\x7f", "\u2028é", "\xff\xfe"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, want []byte) {
		name, text := Field("key", want)
		marshalled, _ := json.Marshal(map[string]string{name: text})
		for _, body := range [][]byte{marshalled, append(AppendField([]byte("{"), "key", want), '}')} {
			p := Body(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), 1<<30)
			if got, given := p.Bytes("key"); !given || !bytes.Equal(got, want) || p.Err() != nil {
				t.Fatalf("%s gave %q, %v", body, got, p.Err())
			}
		}
	})
}

func TestABodyMayBeginWithAByteOrderMark(t *testing.T) {
	p := Body(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader("\ufeff{\"id\": \"\ufeffa\"}\r\n")), 100)
	if id, _ := p.String("id"); p.Err() != nil || id != "\ufeffa" {
		t.Errorf("got %q and %v", id, p.Err())
	}
}
