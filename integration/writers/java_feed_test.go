//go:build integration

package writers

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// A follower is Java's Feed. It takes the calls "open ADDRESSES OPTION...", "next", "position", "place" and "ack".
type follower struct {
	t  *testing.T
	do func(string) (string, error)
}

func newFollower(t *testing.T) follower {
	return follower{t, outside.Drive(t, outside.Java("tikv", "Follow"), patience)}
}

func (f follower) must(words ...any) string {
	f.t.Helper()
	answer, err := f.do(strings.TrimSpace(fmt.Sprintln(words...)))
	must(f.t, err)
	return answer
}

// expect passes over checkpoints and heartbeats.
func (f follower) expect(format string, args ...any) {
	f.t.Helper()
	var got string
	await(f.t, "an event comes", func() bool {
		got = f.must("next")
		return got != "heartbeat" && !strings.HasPrefix(got, "checkpoint")
	})
	if want := fmt.Sprintf(format, args...); got != want {
		f.t.Fatalf("got %q, want %q", got, want)
	}
}

func TestJavasFeedGivesEverythingOnceThroughKilledPausedAndCutOffNodes(t *testing.T) {
	t.Parallel()
	l, f := startLab(t, kv.Sequenced, cluster.Config{Captures: 2}), newFollower(t)
	write := func(writes ...kv.Write) kv.Timestamp {
		ts, err := l.db.Write(t.Context(), writes...)
		must(t, err)
		return ts
	}
	const rows, rowBytes = 40, 1 << 19 // They are more than the sockets hold.
	for i := range rows {
		write(kv.Write{Key: fmt.Appendf(nil, "a%02d", i), Value: []byte(strings.Repeat("x", rowBytes))})
	}
	open := "open " + strings.Join(l.CaptureAddrs(), ",") + " prefix=a prefix=z before consumer=a+b?é"
	f.must(open, "snapshot")
	for i := range rows {
		if f.expect("row a%02d %d", i, rowBytes); i == 0 {
			l.Captures[0].Kill()
		}
		if position := f.must("position"); position != "none" {
			t.Fatalf("amid the snapshot, the position is %s", position)
		}
	}
	must(t, l.Captures[0].Start(), l.WaitReady(t.Context()))

	binary := []byte("z\xff")
	ts := write(kv.Write{Key: []byte("a")}, kv.Write{Key: binary, Value: []byte("é\n😀")})
	f.expect("change %d x61 x none", ts)
	l.Captures[1].Pause()
	f.expect("change %d x7aff x%x none", ts, "é\n😀")
	f.expect("change %d x7aff none x%x", write(kv.Write{Key: binary, Delete: true}, kv.Write{Key: []byte("other")}), "é\n😀")
	l.Captures[1].Resume()
	mend := l.Apply(fault.Rule{From: namesOf(l.Stores), To: namesOf(l.Captures[:1]), Cut: true})
	f.expect("change %d x61 x7aff x", write(kv.Write{Key: []byte("a"), Value: binary}))
	mend()
	await(t, "a checkpoint comes", func() bool { return strings.HasPrefix(f.must("next"), "checkpoint") })
	f.must("ack")

	position := f.must("position")
	ts = write(kv.Write{Key: []byte("z")})
	for _, start := range []string{"", "position=" + position} { // The second also has to learn of a deletion.
		f.must(open, "until="+ts.String(), start)
		f.expect("change %d x7a x none", ts)
		f.expect("end")
		f.must("ack")
		if consumer, err := l.feed.Consumer(t.Context(), "a+b?é"); err != nil || consumer.TS != ts {
			t.Errorf("the consumer is %v, and not at %d: %v", consumer, ts, err)
		}
		must(t, l.feed.DeleteConsumer(t.Context(), "a+b?é"))
	}
	f.must("open", l.CaptureAddrs()[1], "from="+(ts-1).String(), "until="+ts.String(), fmt.Sprintf("partition=%d/2", 1-xxhash.Sum64String("z")%2))
	f.expect("end")
	f.must("open", outside.FreeAddress(t)+","+l.CaptureAddrs()[0], "patient", "consumer=..", "new=NOW")
	f.must("ack")

	other := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	if _, err := f.do("open " + other.CaptureAddrs()[0] + " position=" + position); !strings.Contains(fmt.Sprint(err), "history_diverged") {
		t.Errorf("another cluster answered the position with %v", err)
	}
}

func TestJavasFeedChecksWhatNodesSend(t *testing.T) {
	t.Parallel()
	change := func(ts int) string {
		return fmt.Sprintf(`{"type":"change","ts":"%d","op":"put","key":"k","value":"v"}`+"\n", ts)
	}
	checkpoint := func(ts int, covered ...byte) string {
		var digest uint64
		for _, at := range covered {
			digest += xxhash.Sum64([]byte{7: at, 'P', 0, 0, 0, 1, 'k', 'v'})
		}
		return fmt.Sprintf(`{"type":"checkpoint","ts":"%d","count":%d,"digest":"%016x","history":"h%[1]d"}`+"\n", ts, len(covered), digest)
	}
	f := newFollower(t)
	for name, c := range map[string]struct {
		replies      []string
		asked, given string
	}{
		"a resume amid changes, from a node that cuts its checkpoints elsewhere": {
			[]string{checkpoint(10) + change(11) + change(13) + change(14)[:30], change(11) + checkpoint(12, 11) + change(13) + change(14) + checkpoint(15, 13, 14) + "{\"type\":\"new\"}\n{\"type\":\"end\"}\n"},
			"/ 10/h10", "10/0 11 13 14 15/3 end",
		},
		"a resume whose repeats are skipped": {
			[]string{change(11), strings.Replace(checkpoint(0, 11), "checkpoint", "skipped", 1) + change(13) + checkpoint(15, 11, 13) + `{"type":"end"}` + "\n"},
			"/ 5/h5", "11 13 15/2 end",
		},
		"a skipped change that differs": {[]string{change(11), strings.Replace(checkpoint(0, 12), "checkpoint", "skipped", 1) + change(13)}, "/ 5/h5", "11 history_diverged"},
		"a missing change":              {[]string{change(11) + checkpoint(15, 11, 12)}, "/", "11 broken_feed"},
		"another change":                {[]string{change(11) + checkpoint(15, 12)}, "/", "11 broken_feed"},
		"changes out of order":          {[]string{change(12) + change(11)}, "/", "12 broken_feed"},
		"a late change":                 {[]string{checkpoint(15) + change(15)}, "/", "15/0 broken_feed"},
		"a line that is no JSON":        {[]string{"{\n"}, "/", "broken_feed"},
		"a change that is gone":         {[]string{change(11), change(12)}, "/ 5/h5", "11 history_diverged"},
		"a proxy's 408 and 429":         {[]string{change(11), "408", "429", change(11) + `{"type":"end"}` + "\n"}, "/ 5/h5 5/h5 5/h5", "11 end"},
		"an error":                      {[]string{`{"type":"error","code":"resume_too_old","message":"gone"}` + "\n"}, "/", "resume_too_old"},
	} {
		var positions, given []string
		await(t, name+" is played with no silence, after which the feed would rightly ask again", func() bool {
			began := time.Now()
			positions, given = f.hear(c.replies)
			return time.Since(began) < 2*time.Second
		})
		if !slices.Equal(given, strings.Fields(c.given)) || !slices.Equal(positions, strings.Fields(c.asked)) {
			t.Errorf("%s: it asked for %s and gave %s, want %s and %s", name, positions, given, c.asked, c.given)
		}
	}
	if _, err := f.do("open " + outside.FreeAddress(t) + " hasty"); !strings.Contains(fmt.Sprint(err), "unavailable") {
		t.Errorf("with no node, it gave %v", err)
	}
}

func TestJavasFeedLeavesASilentNodeForOneThatAnswersBeforeItsSilenceIsOver(t *testing.T) {
	t.Parallel()
	const change = `{"type":"change","ts":"6","op":"put","key":"k","value":"v"}` + "\n"
	var silentSince atomic.Pointer[time.Time]
	node := func(serve http.HandlerFunc) string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Rangefeed-From", "5")
			w.Header().Set("Rangefeed-History", "h5")
			serve(w, r)
		}))
		t.Cleanup(s.Close)
		return s.Listener.Addr().String()
	}
	silent := node(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/feed" {
			silentSince.Store(new(time.Now()))
			_, _ = io.WriteString(w, change)
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	})
	sound := node(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, change+`{"type":"end"}`+"\n") })
	f := newFollower(t)
	await(t, "it has left within the two seconds after which any silent node is left", func() bool {
		f.must("open", silent+","+outside.FreeAddress(t)+","+sound, "patient")
		if given := f.outline(); !slices.Equal(given, []string{"6", "end"}) {
			t.Fatalf("it gave %s", given)
		}
		return time.Since(*silentSince.Load()) < 2*time.Second
	})
}

// hear has a node give one reply to each request. It returns the positions that were asked for, and the feed's outline.
func (f follower) hear(script []string) (positions, given []string) {
	replies, asked := make(chan string, len(script)), make(chan string, 100)
	for _, reply := range script {
		replies <- reply
	}
	close(replies)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.FormValue("from") + "/" + r.FormValue("history")
		w.Header().Set("Rangefeed-From", "5")
		w.Header().Set("Rangefeed-History", "h5")
		reply, scripted := <-replies
		if !scripted {
			w.WriteHeader(http.StatusNotFound)
		} else if status, err := strconv.Atoi(reply); err == nil {
			w.WriteHeader(status)
		}
		_, _ = io.WriteString(w, reply)
	}))
	f.must("open", node.Listener.Addr())
	given = f.outline()
	node.Close()
	for len(asked) > 0 {
		positions = append(positions, <-asked)
	}
	return positions, given
}

// outline returns each change's timestamp, each checkpoint's with its count, and at last "end" or the error's code.
func (f follower) outline() (given []string) {
	for {
		event, err := f.do("next")
		switch words := strings.Fields(event); {
		case err != nil:
			return append(given, strings.Split(err.Error()+": ", ": ")[1])
		case words[0] == "change":
			given = append(given, words[1])
		case words[0] == "checkpoint":
			given = append(given, words[1]+"/"+words[2])
		default:
			return append(given, event)
		}
	}
}

func TestJavasFeedBeginsANewNameOnlyWhereItIsTold(t *testing.T) {
	t.Parallel()
	l, f := startLab(t, kv.Sequenced, cluster.Config{Captures: 1}), newFollower(t)
	_, err := l.db.Write(t.Context(), kv.Write{Key: []byte("a"), Value: []byte("old")})
	must(t, err)
	open := "open " + l.CaptureAddrs()[0] + " consumer=billing"
	if _, err := f.do(open); !strings.Contains(fmt.Sprint(err), "consumer_unknown") {
		t.Fatalf("an unknown name got %v", err)
	}
	for range 2 { // Nothing has been acknowledged, so the row comes again.
		f.must(open, "new=SNAPSHOT")
		f.expect("row a 3")
	}
	await(t, "a checkpoint comes", func() bool { return strings.HasPrefix(f.must("next"), "checkpoint") })
	f.must("ack")
	ts, err := l.db.Write(t.Context(), kv.Write{Key: []byte("b")})
	must(t, err)
	f.must(open, "new=SNAPSHOT")
	f.expect("change %d x62 x none", ts)
}
