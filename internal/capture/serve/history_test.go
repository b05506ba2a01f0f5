package serve_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// restart begins a new timeline, without the commit at lost unless that is zero.
// Nothing has been settled, so only a position's evidence can tell the difference.
func (w *world) restart(lost timestamp.TS) {
	w.locked(func() {
		w.history = slices.DeleteFunc(w.history, func(r change.Record) bool { return r.TS() == lost })
		w.timelines = w.timelines.Begin(rand.Uint64()|1, w.tickLocked())
	})
}

func isDiverged(err error) bool { return errors.As(err, new(*client.HistoryDivergedError)) }

func TestAMergedPositionVouchesForEveryShard(t *testing.T) {
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		fronts := []*front{w.start(change.Partition{Index: 0, Of: 2}), w.start(change.Partition{Index: 1, Of: 2})}
		c := w.dial(client.Config{}, fronts...)
		// Each shard has one change before the reader starts, and one after.
		keys := map[uint32]string{}
		for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
			for _, f := range fronts {
				if f.shard.Contains([]byte(key)) {
					keys[f.shard.Index] = key
				}
			}
		}
		commits := []timestamp.TS{w.commit(put(keys[0], "1")), w.commit(put(keys[1], "1"))}
		o.From = nil
		p := w.tap(c, o)
		commits = append(commits, w.commit(put(keys[0], "2")), w.commit(put(keys[1], "2")))
		p.catchUp()
		p.r.Close()
		o.From, o.History = new(p.r.Checkpoint()), p.r.History()

		whole := slices.Clone(w.history)
		for _, lost := range append(commits, 0) {
			w.locked(func() { w.history = slices.Clone(whole) })
			w.restart(lost)
			r, err := c.Read(testContext(t), o)
			if err == nil {
				r.Close()
			}
			if isDiverged(err) != (lost != 0) || lost == 0 && err != nil {
				t.Errorf("without the commit at %d of %d: %v", lost, commits, err)
			}
		}
	})
}

func TestARunningReaderGoesOnThroughARestartAndEndsAtARestore(t *testing.T) {
	for _, shards := range []uint32{1, 3} {
		eachOrder(t, func(t *testing.T, w *world, o client.Options) {
			var fronts []*front
			for i := range shards {
				fronts = append(fronts, w.start(change.Partition{Index: i, Of: shards}))
			}
			o.From = nil
			p := w.tap(w.dial(client.Config{}, fronts...), o)
			w.traffic(100)
			w.restart(0)
			w.traffic(100)
			last := w.commit(put("invoice/2", "b"))
			p.catchUp()
			w.restart(last)
			for _, err := range p.r.Batches(testContext(t)) {
				if err != nil && !isDiverged(err) {
					t.Fatal(err)
				}
			}
		})
	}
}

// The node merges the shards, and the feed is idle at each restart, so it has no reason to close.
func TestAMergedFeedGoesOnThroughARestartAndEndsAtARestore(t *testing.T) {
	w := newWorld(t)
	w.start(change.Partition{Index: 0, Of: 2})
	feed := w.start(change.Partition{Index: 1, Of: 2}).feed("")
	defer feed.Body.Close()
	var last timestamp.TS
	for i := range 8 {
		w.restart(0)
		last = w.commit(put(fmt.Sprint("invoice/", i), "1450"))
		if e := feed.await("change"); e.TS != last {
			t.Fatalf("got a change at %d, and the next is at %d", e.TS, last)
		}
		for feed.await("checkpoint").TS < last {
			continue
		}
	}
	w.restart(last)
	if e := feed.await("error"); e.Code != httpapi.CodeHistoryDiverged {
		t.Errorf("the feed ended with %+v", e)
	}
}

func TestAReaderEndsOnceEveryListedAddressIsAnotherClusters(t *testing.T) {
	w := newWorld(t)
	w.listen = clustertest.FreeAddress(t)
	r := w.read(w.dial(client.Config{}, w.start(unsharded)), client.Options{})
	must(r.Next(testContext(t)))
	other := newWorld(t)
	other.listen = w.fronts[0].addr
	w.fronts[0].stop()
	other.start(unsharded)
	for _, err := range r.Batches(testContext(t)) {
		if err != nil && !isDiverged(err) {
			t.Fatal(err)
		}
	}
}

// A sink makes calls before it reads and before each commit, so it might never get as far as its reader's error.
func TestACallEndsOnceEveryListedAddressIsAnotherClusters(t *testing.T) {
	w := newWorld(t)
	w.listen = clustertest.FreeAddress(t)
	c := w.dial(client.Config{}, w.start(unsharded))
	must(c.Shards(testContext(t)))
	other := newWorld(t)
	other.listen = w.fronts[0].addr
	w.fronts[0].stop()
	other.start(unsharded)
	if now, err := c.Now(testContext(t)); !isDiverged(err) {
		t.Errorf("the call gave %d and %v", now, err)
	}
}

func TestAnAcknowledgementOfAnotherClustersCheckpointIsRefused(t *testing.T) {
	w, other := newWorld(t), newWorld(t)
	f := w.start(unsharded)
	for _, from := range []*world{other, w} {
		p := from.timelines.At(from.id, w.tick())
		resp := f.do("POST", "/v1/consumers/billing/ack", fmt.Sprintf(`{"ts":"%d","history":%q}`, p.TS, p))
		resp.Body.Close()
		_, err := w.Consumer(testContext(t), "billing")
		if own := from == w; (err == nil) != own || (resp.StatusCode == http.StatusConflict) == own {
			t.Errorf("own=%t: status %d, and looking for the hold gave %v", own, resp.StatusCode, err)
		}
	}
}

func TestAMadeUpHistoryCannotTestGuessesAboutForbiddenKeys(t *testing.T) {
	w := newWorld(t)
	as := w.startSecure()
	long := "pay/" + strings.Repeat("k", 3000)
	for _, prefix := range []string{"pay/", long} {
		none := w.timelines.At(w.id, w.commit(put(long, "secret")))
		none.Keys, none.Older.From, none.Newer.From = timeline.KeysOf(span.Prefixes([]byte(prefix)), unsharded), none.TS-1, none.TS
		secret := none
		secret.Older.Sum.Add(w.history[len(w.history)-1])
		answers := map[certs.Role][]string{}
		for _, lost := range []timestamp.TS{0, none.TS} { // Each guess is right once, and wrong once.
			w.restart(lost)
			for _, role := range []certs.Role{certs.Admin, certs.Consumer} {
				for _, guess := range []timeline.Position{none, secret} {
					req := &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads, From: new(uint64(guess.TS)), History: guess.String()}
					_, err := must(as(role, "x").Read(testContext(t), req)).Recv()
					answers[role] = append(answers[role], fmt.Sprint(err))
				}
			}
		}
		for role, got := range answers {
			if told := role == certs.Admin; (got[0] != got[2]) != told || (got[1] != got[3]) != told {
				t.Errorf("the %s got %q with the secret there, and %q without", role, got[:2], got[2:])
			}
		}
	}
}

// position returns the last of a feed that ends at the present.
func (f *front) position(query string) (p struct{ Type, TS, History string }) {
	feed := f.feed("%s&until=%d", query, f.tick())
	defer feed.Body.Close()
	for last := p; last.Type != "end"; {
		p = last
		if err := json.Unmarshal(must(feed.r.ReadBytes('\n')), &last); err != nil {
			f.t.Fatal(err)
		}
	}
	return p
}

func (f *front) resume(ts, history, query string) (status int, header string) {
	resp := f.do("GET", fmt.Sprintf("/v1/feed?from=%s&until=%[1]s&history=%s&%s", ts, history, query), "")
	defer resp.Body.Close()
	return resp.StatusCode, resp.Header.Get("Rangefeed-History")
}

// A node reads the shards with its own certificate, under which they would count any keys.
func TestAMadeUpHistoryCannotHaveTheShardsCountForbiddenKeys(t *testing.T) {
	w := newWorld(t)
	as := w.startSecure(func(c *serve.Config) { c.Shard = change.Partition{Index: 0, Of: 2} })
	w.start(change.Partition{Index: 1, Of: 2})
	guess := w.timelines.At(w.id, w.commit(put("pay/1", "secret")))
	guess.Keys, guess.Older.From, guess.Newer.From = timeline.KeysOf(span.Prefixes([]byte("pay/")), unsharded), guess.TS-1, guess.TS
	var answers []string
	for _, lost := range []timestamp.TS{0, guess.TS} {
		w.restart(lost)
		req := &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads, From: new(uint64(guess.TS)), History: guess.String()}
		stream := must(as(certs.Consumer, "x").Read(testContext(t), req))
		m, err := stream.Recv()
		for err == nil && m.GetCheckpoint() == nil {
			m, err = stream.Recv()
		}
		answers = append(answers, fmt.Sprint(err))
	}
	if answers[0] != answers[1] {
		t.Errorf("the consumer got %q with the secret there, and %q without", answers[0], answers[1])
	}
}

func TestAPositionIsNeverServedUncheckedBecauseTheKeysHaveChanged(t *testing.T) {
	w := newWorld(t)
	f, from, long := w.start(unsharded), w.tick(), strings.Repeat("k", 3000)
	lost := w.commit(put(long, "1"))
	bounded, spelled := f.position(fmt.Sprintf("from=%d&start=%s&end=l", from, long)), f.position(fmt.Sprintf("from=%d&prefix=k", from))
	abridged := f.position(fmt.Sprintf("from=%d&prefix=%s", from, long))
	status, header := f.resume(spelled.TS, spelled.History, "")
	if other, _ := f.resume(bounded.TS, bounded.History, ""); status != http.StatusOK || other != http.StatusOK {
		t.Fatalf("within their timeline, the positions got %d and %d", status, other)
	}
	w.restart(lost)
	if status, _ := f.resume(abridged.TS, abridged.History, ""); status != http.StatusConflict {
		t.Errorf("a position whose prefix is too long to spell out got %d", status)
	}
	if status, _ := f.resume(bounded.TS, bounded.History, ""); status != http.StatusConflict {
		t.Errorf("a position whose bounds are very long got %d", status)
	}
	hashed := must(timeline.Parse(bounded.History))
	hashed.Keys = "h12345678" // As earlier builds wrote such bounds.
	if status, _ := f.resume(bounded.TS, hashed.String(), ""); status != http.StatusBadRequest {
		t.Errorf("a position whose keys cannot be told got %d", status)
	}
	if status, _ := f.resume(spelled.TS, header, ""); status != http.StatusConflict {
		t.Errorf("the header of a feed that was resumed with other keys got %d", status)
	}
}

// The reader is a sink with the most tables that it can have, and one of them is replaced.
func TestAPositionOfManyPrefixesIsCheckedThoughTheKeysHaveChanged(t *testing.T) {
	w := newWorld(t)
	f, query := w.start(unsharded), fmt.Sprint("from=", uint64(w.tick()))
	for i := range span.MaxPrefixes {
		query += fmt.Sprintf("&prefix=harborline/billing/table-%02d/", i)
	}
	lost := w.commit(put("harborline/billing/table-63/1", "1450"))
	p := f.position(query)
	ack := f.do("POST", "/v1/consumers/billing/ack", fmt.Sprintf(`{"ts":%q,"history":%q}`, p.TS, p.History))
	if ack.Body.Close(); ack.StatusCode != http.StatusOK {
		t.Errorf("its acknowledgement got %d", ack.StatusCode)
	}
	for _, step := range []struct {
		lost timestamp.TS
		want int
	}{{0, http.StatusOK}, {lost, http.StatusConflict}} {
		w.restart(step.lost)
		if status, _ := f.resume(p.TS, p.History, strings.Replace(query[strings.Index(query, "&")+1:], "table-63", "refunds", 1)); status != step.want {
			t.Errorf("without the commit at %d, the position got %d", step.lost, status)
		}
	}
}

func TestAClusterThatWasNeverSetBackAcceptsAPositionOfVeryLongOrForbiddenKeysWithOtherKeys(t *testing.T) {
	w := newWorld(t)
	as := w.startSecure()
	for role, prefix := range map[certs.Role]string{certs.Admin: strings.Repeat("k", 3000), certs.Consumer: "pay/"} {
		p := w.timelines.At(w.id, w.tick())
		p.Keys, p.Older.From, p.Newer.From = timeline.KeysOf(span.Prefixes([]byte(prefix)), unsharded), p.Settled, p.TS
		w.restart(0)
		req := &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads, From: new(uint64(p.TS)), History: p.String()}
		if _, err := must(as(role, "x").Read(testContext(t), req)).Recv(); err != nil {
			t.Errorf("the %s got %v", role, err)
		}
	}
}

func TestAPositionOfVeryLongPrefixesIsCheckedWithAnyOtherKeys(t *testing.T) {
	w := newWorld(t)
	table := func(i int) string { return fmt.Sprintf("%s/%02d/", strings.Repeat("k", 100), i) }
	f, query := w.start(unsharded), fmt.Sprint("from=", uint64(w.tick()))
	for i := range span.MaxPrefixes {
		query += "&prefix=" + table(i)
	}
	lost, another := w.commit(put(table(7)+"1", "1450")), w.commit(put(table(99)+"1", "not in the feed"))
	p := f.position(query)
	w.locked(func() { w.horizon = must(timeline.Parse(p.History)).TS })
	for _, step := range []struct {
		lost timestamp.TS
		want int
	}{{0, http.StatusOK}, {another, http.StatusOK}, {lost, http.StatusConflict}} {
		w.restart(step.lost)
		if status, _ := f.resume(p.TS, p.History, "prefix=refund/"); status != step.want {
			t.Errorf("without the commit at %d, the position got %d", step.lost, status)
		}
	}
}

// endlessScans are stores that never finish a scan from the beginning of time.
type endlessScans struct {
	*world
	wait func(context.Context) error
}

func (s endlessScans) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	if from == 0 {
		return s.wait(ctx)
	}
	return s.world.Scan(ctx, keys, from, until, emit)
}

func TestPositionsOfVeryLongPrefixesThatAreSlowToCheckKeepNoOtherConsumerWaiting(t *testing.T) {
	const slowPositions = 8
	for _, leaderless := range []bool{false, true} {
		t.Run(fmt.Sprint("leaderless=", leaderless), func(t *testing.T) {
			w := newWorld(t)
			// Either one consumer's scans read on and on, or those of many wait for a range that has no leader.
			slowName, wait := func(int) string { return "greedy" }, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}
			if leaderless {
				slowName, wait = strconv.Itoa, func(ctx context.Context) error {
					stores := backfill.New(backfill.Config{Directory: w})
					defer stores.Close()
					return stores.Scan(ctx, backfill.Keys{}, 0, 1, nil)
				}
			}
			as := w.startSecure(func(c *serve.Config) { c.History, c.ControlTimeout = endlessScans{w, wait}, 200*time.Millisecond })
			resume := func(name string, p timeline.Position) error {
				req := &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads, From: new(uint64(p.TS)), History: p.String()}
				_, err := must(as(certs.Consumer, name).Read(testContext(t), req)).Recv()
				return err
			}
			var positions []timeline.Position
			for range slowPositions + 1 {
				p := w.timelines.At(w.id, w.tick())
				p.Keys, p.Newer.From = timeline.KeysOf(span.Prefixes([]byte("load/"+strings.Repeat("k", 3000))), unsharded), p.TS
				positions = append(positions, p)
			}
			honest := positions[slowPositions]
			honest.Older.From = honest.Settled
			w.restart(0)
			for i, p := range positions[:slowPositions] {
				if err := resume(slowName(i), p); status.Code(err) != codes.Unavailable {
					t.Fatalf("a position that cannot have been checked yet got %v", err)
				}
			}
			// The first of them also brings the honest position, whose check may then queue behind its others.
			_ = resume(slowName(0), honest)
			err := resume("honest", honest)
			for began := time.Now(); status.Code(err) == codes.Unavailable && time.Since(began) < 10*time.Second; {
				err = resume("honest", honest)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// lengthyScans are stores that take some time over every scan.
type lengthyScans struct {
	*world
	each time.Duration
}

func (s lengthyScans) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	if !sleep.For(ctx, s.each) {
		return ctx.Err()
	}
	return s.world.Scan(ctx, keys, from, until, emit)
}

// longPrefixPosition returns a good position that only a scan can check, once its timeline has ended.
func (w *world) longPrefixPosition() timeline.Position {
	p := w.timelines.At(w.id, w.tick())
	p.Keys = timeline.KeysOf(span.Prefixes([]byte("load/"+strings.Repeat("k", 3000))), unsharded)
	p.Older.From, p.Newer.From = p.Settled-1, p.TS
	return p
}

// resumeUntilAnswered tries again for as long as it is told to, and ctx lasts.
func resumeUntilAnswered(ctx context.Context, c pb.FeedClient, p timeline.Position) error {
	for {
		stream, err := c.Read(ctx, &pb.FeedRequest{Version: pb.FeedVersion, Keys: loads, From: new(uint64(p.TS)), Until: new(uint64(p.TS)), History: p.String()})
		if err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.Unavailable {
			return err
		}
	}
}

// The consumers come evenly over the time that a check is allowed. So if that included
// the queue, each scan would get its slot just before its time was up.
func TestEveryOneOfManyConsumersHasTheirSharedPositionChecked(t *testing.T) {
	const consumers, patience = 60, time.Second
	w := newWorld(t)
	as := w.startSecure(func(c *serve.Config) {
		c.History, c.RecountPatience, c.ControlTimeout = lengthyScans{w, patience / 4}, patience, patience/10
	})
	p := w.longPrefixPosition()
	w.restart(0)
	ctx, cancel := context.WithTimeout(t.Context(), 30*patience)
	defer cancel()
	var all sync.WaitGroup
	var failed atomic.Int64
	for i := range consumers {
		c := as(certs.Consumer, strconv.Itoa(i))
		all.Go(func() {
			time.Sleep(patience * time.Duration(i) / consumers)
			if resumeUntilAnswered(ctx, c, p) != nil {
				failed.Add(1)
			}
		})
	}
	if all.Wait(); failed.Load() > 0 {
		t.Errorf("%d of %d consumers were never served", failed.Load(), consumers)
	}
}

func TestAPositionIsCheckedHoweverLongTheStoresTakeToCount(t *testing.T) {
	const patience = 3 * time.Second
	w := newWorld(t)
	stores := &slowSums{world: w, release: make(chan struct{})}
	as := w.startSecure(func(c *serve.Config) { c.History, c.RecountPatience, c.ControlTimeout = stores, patience, patience/10 })
	p := w.longPrefixPosition()
	p.Keys = timeline.KeysOf(span.Prefixes([]byte("load/")), unsharded)
	w.restart(0)
	time.AfterFunc(2*patience, func() { close(stores.release) })
	if err := resumeUntilAnswered(testContext(t), as(certs.Consumer, "x"), p); err != nil || stores.begun.Load() != 1 {
		t.Errorf("the count was begun %d times, and the consumer got %v", stores.begun.Load(), err)
	}
}

func TestConsumersThatKeepAskingForEndlessScansCannotKeepTheSlots(t *testing.T) {
	const patience = time.Second
	w := newWorld(t)
	var scanning atomic.Int64
	stores := endlessScans{w, func(ctx context.Context) error {
		scanning.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}}
	as := w.startSecure(func(c *serve.Config) { c.History, c.RecountPatience, c.ControlTimeout = stores, patience, patience/10 })
	honest, endless := w.longPrefixPosition(), w.longPrefixPosition()
	endless.Older.From = 0
	w.restart(0)
	var greedy sync.WaitGroup
	defer greedy.Wait()
	ctx, cancel := context.WithCancel(testContext(t))
	defer cancel()
	for i := range 4 {
		c := as(certs.Consumer, strconv.Itoa(i))
		greedy.Go(func() { _ = resumeUntilAnswered(ctx, c, endless) })
	}
	for scanning.Load() < 4 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if err := resumeUntilAnswered(ctx, as(certs.Consumer, "honest"), honest); err != nil {
		t.Error(err)
	}
}

func TestAPositionOfVeryLongBoundsIsCheckedWithAnyOtherKeys(t *testing.T) {
	for _, length := range []int{3000, change.MaxKeyBytes, 3 * change.MaxKeyBytes} {
		w := newWorld(t)
		stem := strings.Repeat("k", min(length, change.MaxKeyBytes)-1)
		bound := func(last string) string { return stem + last + strings.Repeat("x", length-len(stem)-1) }
		f, from := w.start(unsharded), w.tick()
		lost, others := w.commit(put(stem+"c", "1450")), w.commit(put(stem+"a", "below the start"), put(stem+"e", "above the end"))
		p := f.position(fmt.Sprintf("from=%d&start=%s&end=%s", from, bound("b"), bound("d")))
		ack := f.do("POST", "/v1/consumers/billing/ack", fmt.Sprintf(`{"ts":%q,"history":%q}`, p.TS, p.History))
		if ack.Body.Close(); ack.StatusCode != http.StatusOK {
			t.Errorf("with bounds of %d bytes, the acknowledgement got %d", length, ack.StatusCode)
		}
		for _, step := range []struct {
			lost timestamp.TS
			want int
		}{{0, http.StatusOK}, {others, http.StatusOK}, {lost, http.StatusConflict}} {
			w.restart(step.lost)
			if status, _ := f.resume(p.TS, p.History, "prefix=refund/"); status != step.want {
				t.Errorf("with bounds of %d bytes and without the commit at %d, the position got %d", length, step.lost, status)
			}
		}
	}
}

func TestAClusterThatWasNeverSetBackAcceptsAPositionFromTheMiddleOfALoopOfRestarts(t *testing.T) {
	if knownbug.Expected(t, "A position from the middle of a loop of over 1,024 restarts can be refused", "a position got 410") {
		return
	}
	w := newWorld(t)
	f := w.start(unsharded)
	var positions []timeline.Position
	for range timeline.MaxTimelines + 1 {
		view, _ := w.View()
		positions = append(positions, view.Timelines.At(w.id, w.tick()))
		w.restart(0)
	}
	for _, p := range positions {
		if status, _ := f.resume(fmt.Sprint(uint64(p.TS)), p.String(), ""); status != http.StatusOK {
			t.Fatalf("a position got %d", status)
		}
	}
}

func TestAClusterThatWasNeverSetBackAcceptsAPositionAfterAnyNumberOfRestarts(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded)
	p := f.position(fmt.Sprint("from=", uint64(w.commit(put("invoice/1", "1450")))))
	for range timeline.MaxTimelines {
		w.restart(0)
	}
	if status, _ := f.resume(p.TS, p.History, ""); status != http.StatusOK {
		t.Errorf("the position got %d", status)
	}
}

// After a pause or a cut, control answers a node's calls a moment before its notices come again. A snapshot that began
// then would claim only the mark from before, and its evidence covers only the last ten seconds.
func TestASnapshotDoesNotBeginFromWhatItsNodeHeardLongAgo(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded, func(c *serve.Config) { c.ControlTimeout = time.Second })
	var copied timestamp.TS
	w.locked(func() {
		w.unheard, w.now = true, w.now.Add(time.Minute)
		copied = w.now
		w.now = w.now.Add(time.Minute)
	})
	lost := w.commit(put("invoice/1", "1450"))
	w.locked(func() { w.now = w.now.Add(time.Minute) })
	at := fmt.Sprint(uint64(w.tick()))
	snapshot := func() (status int, history string) {
		resp := f.do("GET", fmt.Sprintf("/v1/feed?snapshot=true&from=%s&until=%[1]s", at), "")
		defer resp.Body.Close()
		return resp.StatusCode, resp.Header.Get("Rangefeed-History")
	}
	chain := w.timelines
	status, history := snapshot()
	if status == http.StatusServiceUnavailable {
		w.locked(func() { w.unheard = false })
		status, history = snapshot()
	}
	if status != http.StatusOK {
		t.Fatalf("the snapshot got %d", status)
	}
	w.locked(func() {
		w.history = slices.DeleteFunc(w.history, func(r change.Record) bool { return r.TS() == lost })
		w.unheard, w.timelines = false, chain.Raise(0, copied).Begin(rand.Uint64()|1, copied)
	})
	if status, _ := f.resume(at, history, ""); status != http.StatusConflict {
		t.Errorf("after a restore that lost the snapshot's row, its position got %d", status)
	}
}

func TestAFeedFromTheHorizonVouchesForTheChangesBelowIt(t *testing.T) {
	for _, shards := range []uint32{1, 2} {
		for _, snapshot := range []bool{false, true} {
			t.Run(fmt.Sprintf("shards=%d,snapshot=%t", shards, snapshot), func(t *testing.T) { testFeedFromTheHorizon(t, shards, snapshot) })
		}
	}
}

func testFeedFromTheHorizon(t *testing.T, shards uint32, snapshot bool) {
	w := newWorld(t)
	var f *front
	for i := range shards {
		f = w.start(change.Partition{Index: i, Of: shards})
	}
	lost, at := w.commit(put("invoice/1", "1450")), w.tick()
	w.locked(func() { w.horizon = at })
	p := f.position(fmt.Sprintf("snapshot=%t&from=%d", snapshot, at))
	for _, lost := range []timestamp.TS{0, lost} {
		w.restart(lost)
		if status, _ := f.resume(p.TS, p.History, ""); (status == http.StatusConflict) != (lost != 0) || lost == 0 && status != http.StatusOK {
			t.Errorf("without the commit at %d, the position got %d", lost, status)
		}
	}
}

func TestTheEvidenceOfACheckpointThatCoversALongTimeIsShort(t *testing.T) {
	for _, shards := range []uint32{1, 2} {
		w := newWorld(t)
		from := w.commit(put("a", "1"))
		w.locked(func() { w.now = w.now.Add(time.Minute) })
		settled := w.commit(put("a", "2"))
		w.commit(put("a", "3"))
		w.locked(func() { w.timelines = w.timelines.Raise(settled, w.now) })
		var f *front
		for i := range shards {
			f = w.start(change.Partition{Index: i, Of: shards})
		}
		last := f.position(fmt.Sprint("from=", uint64(from)))
		p := must(timeline.Parse(last.History))
		if reach := p.TS.Sub(p.Older.From); reach > 10*time.Second {
			t.Errorf("with %d shards, the evidence reaches back %s", shards, reach)
		}
		w.restart(0)
		if status, _ := f.resume(last.TS, last.History, ""); status != http.StatusOK {
			t.Errorf("with %d shards, the position got %d", shards, status)
		}
	}
}

func TestAFeedWaitsWhileItsNodeMayHaveMissedARestore(t *testing.T) {
	w := newWorld(t)
	feed := w.start(unsharded).feed("")
	defer feed.Body.Close()
	next := func() string {
		var line struct{ Type string }
		if err := json.Unmarshal(must(feed.r.ReadBytes('\n')), &line); err != nil {
			t.Fatal(err)
		}
		return line.Type
	}
	for next() != "checkpoint" {
		continue
	}
	w.locked(func() { w.controlDown = true })
	time.Sleep(timeline.Lease)
	w.commit(put("invoice/1", "1450"))
	for heartbeats := 0; heartbeats < 3; {
		switch next() {
		case "change":
			t.Fatal("the node went on, though it heard nothing of control")
		case "heartbeat":
			heartbeats++
		}
	}
	w.locked(func() { w.controlDown = false })
	for next() != "change" {
		continue
	}
}

// The reader has stalled, so the lost change is still in the node: in its log, or among what it has merged.
func TestAStalledFeedSendsNothingOfWhatARestoreHasLost(t *testing.T) {
	for _, shards := range []uint32{1, 2} {
		w := newWorld(t)
		w.maxBatch = 1 // As a real cursor does with changes of over cursor.MaxBatchBytes. A batch is sent under one lease.
		var f *front
		for i := range shards {
			f = w.start(change.Partition{Index: i, Of: shards})
		}
		from := w.tick()
		for i := range 64 {
			w.commit(put(fmt.Sprint("load/", i), strings.Repeat("v", 512<<10)))
		}
		lost := w.commit(put("invoice/1", "1450"))
		feed := f.feed("from=%d", from)
		defer feed.Body.Close()
		feed.await("change")
		w.locked(func() { w.controlDown = true })
		for heartbeats := 0; heartbeats < 3; {
			switch e := feed.next(); {
			case e.Type == "" || e.Type == "change" && e.TS == lost:
				t.Fatalf("with %d shards and no word from control, the node sent %q at %d", shards, e.Type, e.TS)
			case e.Type == "heartbeat":
				heartbeats++
			}
		}
	}
}

func TestNoCheckpointIsFarBeyondTheMarkThatItsNodeHasHeard(t *testing.T) {
	w := newWorld(t)
	feed := w.start(unsharded).feed("")
	defer feed.Body.Close()
	feed.await("checkpoint")
	var ceiling timestamp.TS
	w.locked(func() { w.unheard, ceiling, w.now = true, w.timelines.Ceiling(), w.now.Add(time.Minute) })
	for heartbeats := 0; heartbeats < 3; {
		switch e := feed.next(); {
		case e.Type == "" || e.Type == "checkpoint" && e.TS > ceiling:
			t.Fatalf("with its ceiling at %d, the node sent %+v", ceiling, e)
		case e.Type == "heartbeat":
			heartbeats++
		}
	}
	w.locked(func() { w.unheard = false })
	for feed.await("checkpoint").TS <= ceiling {
		continue
	}
}

// slowSums are stores that answer no sum until they are released.
type slowSums struct {
	*world
	begun   atomic.Int64
	release chan struct{}
}

func (s *slowSums) Sum(ctx context.Context, keys backfill.Keys, from, until timestamp.TS) (change.Sum, error) {
	s.begun.Add(1)
	select {
	case <-s.release:
		return s.world.Sum(ctx, keys, from, until)
	case <-ctx.Done():
		return change.Sum{}, ctx.Err()
	}
}

func TestOnlyADoubtfulPositionCostsTheStoresAndOnlyOnce(t *testing.T) {
	w := newWorld(t)
	stores := &slowSums{world: w, release: make(chan struct{})}
	f := w.start(unsharded, func(cfg *serve.Config) { cfg.History, cfg.ControlTimeout = stores, 50*time.Millisecond })
	w.commit(put("a", "1"))
	r := w.read(w.dial(client.Config{}, f), client.Options{})
	for r.Checkpoint() == r.From() {
		must(r.Next(testContext(t)))
	}
	r.Close()
	resume := func() int {
		resp := f.do("GET", "/v1/feed?from="+r.Checkpoint().String()+"&history="+r.History(), "")
		defer resp.Body.Close()
		return resp.StatusCode
	}
	if status := resume(); status != http.StatusOK || stores.begun.Load() != 0 {
		t.Fatalf("within its timeline: status %d after %d sums", status, stores.begun.Load())
	}
	// A feed whose end the node had yet to notice would have its own, later position checked.
	for ctx := testContext(t); len(f.server.Readers(1)) > 0; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("a feed has outlived its reader")
		}
	}
	w.restart(0)
	for range 3 {
		if status := resume(); status != http.StatusServiceUnavailable {
			t.Fatalf("before the stores have answered: status %d", status)
		}
	}
	close(stores.release)
	status := resume()
	for status == http.StatusServiceUnavailable {
		status = resume()
	}
	if status != http.StatusOK || stores.begun.Load() != 1 {
		t.Fatalf("status %d after %d sums", status, stores.begun.Load())
	}
}
