//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A storeCall is a verb with a timestamp and two words.
//
//	get, reread          a is a key; reread first asks whether it exists
//	batch                a is keys, with commas between them
//	scan, keys, reverse  from a up to b, which may be empty
//	own                  a scan after a write of a in the same transaction
//	commit               a is writes, as "key=value,key=#size,deleted"
//	lock, finish         the two halves of a commit, for our own writers
//	race                 a commit from several threads, for Java
//	apart                each write in a transaction and a thread of its own, with one call of commit, for Java
//
// A read is answered with its rows in that form, and a commit with its timestamp.
type storeCall struct {
	verb string
	ts   client.Timestamp
	a, b string
}

// A caller is one client of the stores.
type caller struct {
	name  string
	verbs string
	// refused gives, for each verb that stores refuse this client, words that must name the way forward.
	refused map[string]string
	do      func(storeCall) (string, error)
}

func (c caller) has(verb string) bool { return slices.Contains(strings.Fields(c.verbs), verb) }

func drive(t *testing.T, cmd *exec.Cmd) func(storeCall) (string, error) {
	do := outside.Drive(t, cmd, patience)
	return func(c storeCall) (string, error) { return do(fmt.Sprintf("%s %d %s %s", c.verb, c.ts, c.a, c.b)) }
}

func (l *lab) pythonCalls(kind, path string, more ...string) *exec.Cmd {
	args := append([]string{outside.Root("integration", "python", "calls.py"), kind, strings.Join(l.ControlAddrs(), ",")}, more...)
	cmd := exec.Command(outside.Fetched("python", "bin", "python"), args...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+path, "PYTHONDONTWRITEBYTECODE=1")
	return cmd
}

func (l *lab) javaCalls(kind, jars string) *exec.Cmd {
	return outside.Java(jars, "Calls", kind, strings.Join(l.ControlAddrs(), ","))
}

// stockCallers are the tested releases of TiKV's Python and Java clients, and those that a new user gets.
func (l *lab) stockCallers(t *testing.T) []caller {
	return append(l.stockPython(t), l.stockJava(t)...)
}

func (l *lab) stockPython(t *testing.T) []caller {
	python := map[string]string{}
	for verb := range strings.FieldsSeq("get reread batch scan keys commit") {
		python[verb] = "rangefeed.writer"
	}
	return []caller{
		{"python-0.0.4", "get reread batch scan keys commit", python, drive(t, l.pythonCalls("stock", ""))},
		{"python-0.0.3", "get reread batch scan keys commit", python, drive(t, l.pythonCalls("stock", outside.Fetched("python-old")))},
	}
}

func (l *lab) stockJava(t *testing.T) []caller {
	java := map[string]string{"scan": "io.rangefeed.Transaction"}
	return []caller{
		{"java-3.3.5", "get batch scan commit", java, drive(t, l.javaCalls("stock", "tikv"))},
		{"java-3.3.0", "get batch scan commit", java, drive(t, l.javaCalls("stock", "tikv-old"))},
	}
}

func (l *lab) ourCallers(t *testing.T) []caller {
	return []caller{
		{"our-python", "get batch scan own commit", nil, drive(t, l.pythonCalls("ours", outside.Root("python")))},
		{"our-java-3.3.5", "get batch scan own commit", nil, drive(t, l.javaCalls("ours", "tikv"))},
		{"our-java-3.3.0", "get batch scan own commit", nil, drive(t, l.javaCalls("ours", "tikv-old"))},
	}
}

func goCaller(ctx context.Context, name string, db *txnkv.Client) caller {
	return caller{name: name, verbs: "get batch scan keys reverse commit", do: func(c storeCall) (string, error) {
		rows, snapshot := map[string]string{}, db.GetSnapshot(uint64(c.ts))
		switch c.verb {
		case "commit":
			return "0", (&lab{db: db}).commit(ctx, parseRows(c.a))
		case "get":
			got, err := snapshot.Get(ctx, []byte(c.a))
			return showRows(map[string]string{c.a: string(got.Value)}), err
		case "batch":
			var keys [][]byte
			for key := range strings.SplitSeq(c.a, ",") {
				keys = append(keys, []byte(key))
			}
			got, err := snapshot.BatchGet(ctx, keys)
			for key, entry := range got {
				rows[key] = string(entry.Value)
			}
			return showRows(rows), err
		}
		snapshot.SetKeyOnly(c.verb == "keys")
		iterate, from, to := snapshot.Iter, c.a, c.b
		if c.verb == "reverse" {
			iterate, from, to = snapshot.IterReverse, c.b, c.a
		}
		it, err := iterate([]byte(from), []byte(to))
		for ; err == nil && it.Valid(); err = it.Next() {
			if _, again := rows[string(it.Key())]; again {
				return "twice " + string(it.Key()), nil
			}
			if rows[string(it.Key())] = ""; c.verb != "keys" {
				rows[string(it.Key())] = string(it.Value())
			}
		}
		return showRows(rows), err
	}}
}

func parseRows(text string) map[string]string {
	rows := map[string]string{}
	for row := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(row, "=")
		rows[key] = value
	}
	return rows
}

func showRows(rows map[string]string) string {
	var shown []string
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if value := rows[key]; len(value) <= 32 {
			shown = append(shown, key+"="+value)
		} else {
			shown = append(shown, fmt.Sprint(key, "=#", len(value)))
		}
	}
	return strings.Join(shown, ",")
}

// rightAnswer is what a read must give, if it gives anything, of rows that never change.
func rightAnswer(all map[string]string, c storeCall) string {
	rows := map[string]string{}
	switch c.verb {
	case "get", "reread", "batch":
		for key := range strings.SplitSeq(c.a, ",") {
			if value, ok := all[key]; ok {
				rows[key] = value
			}
		}
		return showRows(rows)
	case "own":
		rows[c.a] = "own"
	}
	for key, value := range all {
		if key >= c.a && (c.b == "" || key < c.b) {
			if rows[key] = value; c.verb == "keys" {
				rows[key] = ""
			}
		}
	}
	return showRows(rows)
}

func (l *lab) admin(t *testing.T) *client.Admin {
	admin, err := client.NewAdmin(client.AdminConfig{Control: l.ControlAddrs()})
	must(t, err)
	t.Cleanup(admin.Close)
	return admin
}

// reshape splits and merges at some keys in turn, until it is stopped. It counts its merges.
func (l *lab) reshape(t *testing.T, keys ...string) (merges func() int, stop func()) {
	admin := l.admin(t)
	ctx, cancel := context.WithCancel(t.Context())
	var mu sync.Mutex
	var done int
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; sleep.For(ctx, 10*time.Millisecond); i++ {
			key := []byte(keys[i%len(keys)])
			if admin.Split(ctx, key) != nil {
				continue
			}
			if _, err := admin.Merge(ctx, key[:len(key)-1]); err == nil {
				mu.Lock()
				done++
				mu.Unlock()
			}
		}
	})
	stop = sync.OnceFunc(func() { cancel(); running.Wait() })
	t.Cleanup(stop)
	return func() int { mu.Lock(); defer mu.Unlock(); return done }, stop
}

// lockForGood locks keys of one range for a transaction that never ends.
func (l *lab) lockForGood(t *testing.T, keys ...string) {
	eventually(t, "the locks are taken", func() error {
		began := uint64(l.now(t))
		req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(keys[0]), StartVersion: began, MinCommitTs: began, LockTtl: 3600_000}
		for _, key := range keys {
			req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: []byte(key), Value: []byte("never")})
		}
		backoff := tikv.NewBackoffer(t.Context(), 20_000)
		place, err := l.db.GetRegionCache().LocateKey(backoff, req.PrimaryLock)
		must(t, err)
		resp, err := l.db.SendReq(backoff, tikvrpc.NewRequest(tikvrpc.CmdPrewrite, req), place.Region, time.Minute)
		must(t, err)
		if r := resp.Resp.(*kvrpcpb.PrewriteResponse); r.RegionError != nil || r.Errors != nil {
			return errors.New(r.String())
		}
		return nil
	})
}

// Each cell is the right answer or an error. Where nothing stands in the way, it must be the answer.
func TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal(t *testing.T) {
	t.Parallel()
	t.Run("by default", func(t *testing.T) {
		t.Parallel()
		l := startLabOf(t, cluster.Config{Captures: 1})
		stock, err := txnkv.NewClient(l.ControlAddrs())
		must(t, err)
		defer stock.Close()
		callers := []caller{goCaller(t.Context(), "go", stock), goCaller(t.Context(), "our-go", l.db)}
		crossCalls(t, l, slices.Concat(callers, l.stockCallers(t), l.ourCallers(t)), true)
	})
	// The flag gives up what only a refusal can prevent, and none of the store's own answers.
	for language, stock := range map[string]func(*lab, *testing.T) []caller{"Python": (*lab).stockPython, "Java": (*lab).stockJava} {
		t.Run("with unsafe "+language+" allowed", func(t *testing.T) {
			t.Parallel()
			l := startLabOf(t, cluster.Config{Captures: 1, Args: allowUnsafeClients})
			callers := stock(l, t)
			for i := range callers {
				callers[i].refused = nil
			}
			crossCalls(t, l, callers, language == "Python") // Its snapshots are right even then.
		})
	}
}

func crossCalls(t *testing.T, l *lab, callers []caller, safe bool) {
	all := map[string]string{}
	for i := range 30 {
		all[fmt.Sprintf("s/%02d", i)] = fmt.Sprint("v", i)
	}
	small := strings.Join(slices.Sorted(maps.Keys(all)), ",")
	eventually(t, "the ranges split", func() error {
		return l.admin(t).SplitAndScatter(t.Context(), []byte("c/m"), []byte("r"), []byte("s/15"))
	})
	eventually(t, "the rows are written", func() error { return l.commit(t.Context(), all) })
	all["s/16-empty"] = ""
	l.rangefeed(t, "kv", "put", "s/16-empty", "", "--control", l.ControlAddrs()[0]).expectExit(t, 0, "")

	reads := func(ts client.Timestamp) []storeCall {
		calls := []storeCall{{"get", ts, "s/20", ""}, {"batch", ts, small, ""}, {"scan", ts, "s/", "s0"}, {"keys", ts, "s/", "s0"}, {"reverse", ts, "s/", "s0"}}
		if safe { // Java's own scan without an end leaves out the last range.
			calls = append(calls, storeCall{"scan", ts, "s/", ""})
		}
		return calls
	}
	// These say who must get an answer, unless stores refuse it that call.
	everybody, nobody := func(caller) bool { return true }, func(caller) bool { return false }
	ourWriters := func(who caller) bool { return who.has("own") }
	cross := func(situation string, answered func(caller) bool, calls ...storeCall) {
		var running sync.WaitGroup
		for _, who := range callers {
			running.Go(func() {
				mayFail := !answered(who)
				for _, c := range calls {
					if !who.has(c.verb) {
						continue
					}
					got, err := who.do(c)
					for deadline := time.Now().Add(time.Minute); err != nil && !mayFail && who.refused[c.verb] == "" && time.Now().Before(deadline); {
						time.Sleep(100 * time.Millisecond) // Some clients give up at a change of leader, or at a lock.
						got, err = who.do(c)
					}
					cell := fmt.Sprintf("%s, %s, %s of %.20q to %.20q", situation, who.name, c.verb, c.a, c.b)
					switch way, want := who.refused[c.verb], rightAnswer(all, c); {
					case err == nil && (way != "" || got != want):
						t.Errorf("%s: succeeded with %.300q, where %.300q is right", cell, got, want)
					case err != nil && !mayFail && (way == "" || !strings.Contains(err.Error(), way)):
						t.Errorf("%s: %.600v", cell, err)
					}
				}
			})
		}
		running.Wait()
	}

	first := l.now(t)
	cross("plain", everybody, append(reads(first), storeCall{"reread", 0, "s/20", ""}, storeCall{"own", 0, "s/10-own", "s0"})...)
	crossCommits(t, l, callers)
	cross("from the end", nobody, storeCall{"reverse", first, "s/", ""})
	for situation, ts := range map[string]client.Timestamp{"at zero": 0, "in the future": first.Add(time.Hour), "far in the future": math.MaxInt64 - 1} {
		cross(situation, nobody, reads(ts)...)
	}
	long := "s/" + strings.Repeat("z", 2*change.MaxKeyBytes)
	cross("a long key", nobody, storeCall{"batch", first, small + "," + long, ""}, storeCall{"scan", first, "s/", long}, storeCall{"keys", first, "s/", long})
	absent := slices.Sorted(maps.Keys(numbered("s/20-", 0, 33_000, 0)))
	cross("too many keys", nobody, storeCall{"batch", first, small + "," + strings.Join(absent, ","), ""})

	if safe {
		merges, stop := l.reshape(t, "s/05", "s/25")
		for deadline := time.Now().Add(patience); merges() < 12 && !t.Failed(); {
			if cross("amid splits and merges", ourWriters, reads(first)...); time.Now().After(deadline) {
				t.Fatalf("only %d merges were made", merges())
			}
		}
		stop()
		l.lockForGood(t, "s/16-empty", "s/20", "s/20-new")
		cross("beside locks", everybody, reads(l.now(t))...)
		l.lockForGood(t, absent[:3000]...)
		cross("beside thousands of locks", everybody, reads(l.now(t))...)
	}

	// These lie in the range of some small rows, and are more than one reply can hold.
	large := strings.Repeat("x", change.MaxValueBytes)
	for i := range 49 {
		key := fmt.Sprintf("s/29-large-%02d", i)
		all[key] = large
		eventually(t, "a large value is written", func() error { return l.commit(t.Context(), map[string]string{key: large}) })
	}
	ts := l.now(t)
	cross("too large a reply", ourWriters, storeCall{"scan", ts, "s/", "s0"}, storeCall{"scan", ts, "s/28", "s/29"}, storeCall{"keys", ts, "s/", "s0"})
	maps.DeleteFunc(all, func(_, value string) bool { return len(value) == len(large) })

	l.forceHorizon(t)
	eventually(t, "the stores have heard of the horizon", func() error {
		if _, err := l.db.GetSnapshot(uint64(first)).Get(t.Context(), []byte("s/20")); err == nil {
			return errors.New("a read below it succeeds")
		}
		return nil
	})
	cross("below the horizon", nobody, reads(first)...)
}

// crossCommits has each client commit across two ranges. The feed must have all of that, or nothing if stores refuse the client.
func crossCommits(t *testing.T, l *lab, callers []caller) {
	from := l.now(t)
	confirmed, unknown := map[string]bool{}, map[string]bool{}
	for _, who := range callers {
		try := 0
		eventually(t, who.name+" has an answer to its commit", func() error {
			try++ // A try that has failed may have left its locks.
			writes := fmt.Sprintf("c/a/%s/%d=1,c/z/%[1]s/%[2]d=2", who.name, try)
			got, err := who.do(storeCall{"commit", 0, writes, ""})
			switch way := who.refused["commit"]; {
			case way != "" && err == nil:
				t.Errorf("%s has committed", who.name)
			case way != "" && strings.Contains(err.Error(), way):
				return nil
			case strings.HasPrefix(got, "aborted"):
				return errors.New(got)
			case err == nil:
				confirmed[writes] = true
			case way == "":
				unknown[writes] = true
			}
			return err
		})
	}
	fed := map[string]bool{}
	for _, txn := range l.transactions(t, "c/", from) {
		if writes := showChanges(txn); !unknown[writes] {
			fed[writes] = true
		}
	}
	if !maps.Equal(fed, confirmed) {
		t.Errorf("the feed has %v, want %v", fed, confirmed)
	}
}

func showChanges(txn client.Transaction) string {
	rows := map[string]string{}
	for _, c := range txn.Changes {
		if rows[string(c.Key)] = string(c.Value); c.Delete {
			rows[string(c.Key)] = "deleted"
		}
	}
	return showRows(rows)
}
