//go:build integration

package integration

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

var (
	modelSeeds  = flag.Int("model-seeds", 0, "give TestModel this many random seeds for each destination, in place of its fixed ones")
	modelSeed   = flag.Uint64("model-seed", 0, "give TestModel only this seed")
	modelBinary = flag.String("model-binary", "", "have TestModel run the sinks of this build, such as an earlier one")
	modelRounds = flag.Int("model-rounds", 8, "how often the operator acts and then runs the sink, in each story of TestModel")
)

// TestModel has an operator take random steps with a few keys and a real sink, some of whose runs are killed. Each answer that
// the destination's readers can get is held to the writer's own record, and asked again later. Whenever the operator wants
// exit code 0, doing what the errors say must lead there. A seed fixes the steps, but not where a kill lands.
//
//	go test -tags integration ./integration -run TestModel/Kafka -model-seeds 100 -model-rounds 12 -timeout 1h
func TestModel(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	for server, start := range modelServers {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			for kind, open := range start(t) {
				tell := func(name string, seed uint64, simple bool) {
					t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
						t.Parallel()
						s := &story{T: t, lab: l, random: rand.New(rand.NewPCG(seed, 0)), name: fmt.Sprint(name, seed), simple: simple, given: map[string]string{}, topics: map[string]string{}}
						s.place = open(s)
						s.tell()
					})
				}
				for _, seed := range seedsOfModel(t, kind, fixedSeeds) {
					tell(kind, seed, false)
				}
				for _, seed := range seedsOfModel(t, kind, simpleSeeds) {
					tell("simple"+kind, seed, true)
				}
			}
		})
	}
}

// fixedSeeds has, where one is known, a story that the first release's sink fails, if its kills land where they did.
var fixedSeeds = map[string][]uint64{
	"ledger": {333441357, 813906346, 216115561}, "journal": {501298056}, "mirror": {277411188},
	"plain": {333949244, 304884582}, "debezium": {611584215}, "search": {1}, "directory": {1}, "bucket": {2},
}

// simpleSeeds is the same for simple stories. Some of those reach bugs that no seed is known to reach otherwise.
var simpleSeeds = map[string][]uint64{
	"ledger": {895611296, 397238868}, "journal": {324254241}, "mirror": {451484944},
	"plain": {472580365}, "debezium": {1}, "search": {1}, "directory": {1}, "bucket": {2},
}

func seedsOfModel(t *testing.T, kind string, fixed map[string][]uint64) (seeds []uint64) {
	for range *modelSeeds {
		seeds = append(seeds, 1+chance.Of(t).Uint64N(1e9))
	}
	switch {
	case *modelSeed != 0:
		return []uint64{*modelSeed}
	case seeds == nil:
		return fixed[kind]
	}
	return seeds
}

// A story is one sink's life.
type story struct {
	*testing.T
	lab    *lab
	random *rand.Rand
	name   string
	place  modelPlace
	parts  int
	steps  []string
	// A simple story has no longKey and no editAmidALoad, may widen at any time, and has its cure all in one start.
	simple bool

	versions      []*modelVersion // All that was committed, in order.
	keys, amounts []string        // Those that this story uses.
	padding       int             // Of each value.
	lastKey       string
	given         map[string]string // Each answer about the past, by its question.
	loadedBy      map[string]client.Timestamp
	settled       client.Timestamp // Where all partitions last exited with 0.
	runs          []modelRun

	// The tables file.
	tables []string
	lines  string // The name of the lines' table, which is another after each drop.
	wide   bool
	fees   []string          // Further columns.
	named  int               // How many names have been used up.
	topics map[string]string // Of the tables that have been moved to another.

	// The command line.
	deadLetters bool
	drops       []string
	discards    []string
	resends     [2][]string // For each partition, until it has exited with 0.

	constrained bool // Whether the user's constraint is on the invoices.
	killed      bool // Whether a dead sink's last request may still be under way.
	historyCut  bool // Whether letters may have lost their place in the history, so that they can only be discarded.
}

const longKey = "invoice/300"

var (
	// One key has an id that fits only after a widening, and one an id that fits no column.
	modelKeys = []string{"invoice/1", "invoice/2", longKey, "invoice/04", "invoice/1/line/1", "invoice/2/line/1", "note/1", "note/2"}
	// Beside those that always fit and deletes, these fit after a widening, never, and are always the same. # is the commit's number.
	modelAmounts = []string{"#.005", "#.005", "none", "7"}
)

func (s *story) allKeys() []string {
	if s.simple {
		return slices.Replace(slices.Clone(modelKeys), 2, 3, "invoice/3")
	}
	return modelKeys
}

func (s *story) pattern(table string) string {
	switch table {
	case "invoices":
		return "invoice/{id}"
	case "notes":
		return "note/{id}"
	case s.lines:
		return "invoice/{id}/line/{n}"
	}
	return "invoice/{id}/" + table + "/{n}"
}

func (s *story) note(format string, args ...any) {
	s.steps = append(s.steps, strings.ReplaceAll(fmt.Sprintf(format, args...), s.name, "@"))
}

func (s *story) table(table string) string { return s.name + "_" + table }

func (s *story) sometimes(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func pick[T any](s *story, from ...T) T { return from[s.random.IntN(len(from))] }

func (s *story) tell() {
	defer func() {
		if s.Failed() || testing.Verbose() {
			note.Printf(s, "the story, with @ for %s:\n%s", s.name, strings.Join(s.steps, "\n"))
		}
	}()
	// Each story has only some of the keys, amounts and steps, so that those meet often.
	keys := s.allKeys()
	s.keys, s.amounts = append(someOf(s, keys), pick(s, keys[:3]...), pick(s, keys[:6]...)), append(someOf(s, modelAmounts), "#", "")
	steps := []func(){s.widen, s.addColumn, s.dropColumn, s.addTable, s.addOrDropLines, s.addOrDropLines, s.addOrDropTypo, s.reorder, s.resend}
	if !s.simple {
		steps = append(steps, s.editAmidALoad)
	}
	steps = append(someOf(s, append(steps, s.place.steps()...)), s.write)
	s.parts, s.lines, s.tables, s.lastKey = pick(s, 1, 2), "lines", []string{pick(s, "invoices", "invoices", "invoices", "lines")}, pick(s, s.keys...)
	habit := !s.sometimes(3)
	s.deadLetters, s.loadedBy = habit, map[string]client.Timestamp{}
	if s.sometimes(3) {
		s.padding = 70 << 10 // A snapshot then takes several commits.
	}
	for _, key := range s.keys {
		if s.padding > 0 || s.sometimes(2) {
			s.commit(key, pick(s, "#", pick(s, s.amounts...)))
		}
	}
	if !s.simple && s.padding > 0 && !s.sometimes(3) {
		s.editAmidALoad()
	} else {
		s.runOne()
	}
	for range *modelRounds {
		for range pick(s, 1, 2, 3) {
			pick(s, steps...)()
		}
		if !s.sometimes(3) {
			s.write()
		}
		s.place.passTime()
		pick(s, s.runOne, s.settle)()
		s.deadLetters = habit != s.sometimes(6)
	}
	s.settle()
	s.cure()
}

func someOf[T any](s *story, all []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(T) bool { return s.sometimes(2) })
}

// write mostly keeps to one key, since most bugs need several steps on the same.
func (s *story) write() {
	for range pick(s, 1, 1, 2, 3) {
		if s.sometimes(3) {
			s.lastKey = pick(s, s.keys...)
		}
		s.commit(s.lastKey, pick(s, s.amounts...))
	}
}

// commit deletes the key if the amount is empty.
func (s *story) commit(key, amount string) {
	amount = strings.Replace(amount, "#", fmt.Sprint(len(s.versions)+1), 1)
	v := &modelVersion{key: key, amount: amount}
	v.barred = s.constrained && s.breaksConstraint(v)
	var err error
	v.ts, err = kvtest.Commit(s.Context(), s.lab.db, func(txn *txnkv.KVTxn) error {
		if amount == "" {
			return txn.Delete([]byte(s.name + "/" + key))
		}
		return txn.Set([]byte(s.name+"/"+key), fmt.Appendf(nil, `{"amount":%q,"padding":%q}`, amount, strings.Repeat(" ", s.padding)))
	})
	must(s, err)
	s.versions = append(s.versions, v)
	s.note("write %s = %q at %s", key, amount, v.ts)
}

// widen can be done only once, so it waits until the sink has passed something that it cures.
func (s *story) widen() {
	s.wide = s.wide || s.simple || slices.ContainsFunc(s.versions, func(v *modelVersion) bool {
		return v.ts <= s.settled && (v.key == longKey || strings.HasSuffix(v.amount, ".005"))
	})
}

func (s *story) reorder() {
	slices.Reverse(s.tables)
	slices.Reverse(s.fees)
}

func (s *story) addColumn() { s.fees = append(s.fees, s.newName("fee")) }

func (s *story) dropColumn() {
	if len(s.fees) > 0 {
		for _, table := range s.tables {
			s.drops = append(s.drops, s.table(table)+"."+s.fees[0])
		}
		s.fees = s.fees[1:]
	}
}

func (s *story) addTable() { s.add(pick(s, "invoices", s.lines, "notes")) }

func (s *story) add(table string) {
	if !slices.Contains(s.tables, table) {
		s.tables = append(s.tables, table)
	}
}

func (s *story) remove(table string) (was bool) {
	was = slices.Contains(s.tables, table)
	s.tables = slices.DeleteFunc(s.tables, func(t string) bool { return t == table })
	return was
}

func (s *story) newName(stem string) string {
	s.named++
	return fmt.Sprint(stem, s.named)
}

// addOrDropLines tries to drop the table even once it has answered, which the sink must refuse.
func (s *story) addOrDropLines() {
	if slices.Contains(s.tables, "invoices") && s.remove(s.lines) {
		s.drops, s.lines = append(s.drops, s.table(s.lines)), s.newName("lines")
	} else {
		s.add(s.lines)
	}
}

// addOrDropTypo has a table that shares the invoices' prefix, and matches no key.
func (s *story) addOrDropTypo() {
	if i := slices.IndexFunc(s.tables, func(table string) bool { return strings.HasPrefix(table, "typo") }); i >= 0 {
		s.drops = append(s.drops, s.table(s.tables[i]))
		s.remove(s.tables[i])
	} else {
		s.add(s.newName("typo"))
	}
}

func (s *story) topic(table string) string { return cmp.Or(s.topics[table], s.table(table)) }

func (s *story) resend() { s.orderResend(pick(s, s.tables...)) }

func (s *story) orderResend(table string) {
	for i := range s.parts {
		if !slices.Contains(s.resends[i], table) {
			s.resends[i] = append(s.resends[i], table)
		}
	}
}

// start runs one partition with the file and the flags as they are.
func (s *story) start(part int, until client.Timestamp, more ...string) *process {
	id, amount := "decimal(2,0)", "decimal(12,2)"
	if s.wide {
		id, amount = "decimal(3,0)", "decimal(13,3)"
	}
	if s.simple {
		id = "bigint"
	}
	columns := fmt.Sprintf("id: '%s', amount: '%s'", id, amount)
	for _, fee := range s.fees {
		columns += ", " + fee + ": text from value.amount"
	}
	text, file := "tables:\n", filepath.Join(s.TempDir(), "tables.yaml")
	for _, table := range s.tables {
		text += fmt.Sprintf("  %s: {topic: %s, pattern: '%s/%s', columns: {%s}}\n", s.table(table), s.topic(table), s.name, s.pattern(table), columns)
	}
	must(s, os.WriteFile(file, []byte(text), 0o600))
	flags := append([]string{"--partition", fmt.Sprint(part, "/", s.parts), "--until", until.String(), fmt.Sprint("--dead-letter=", s.deadLetters)}, s.discards...)
	for _, name := range s.drops {
		flags = append(flags, "--drop", name)
	}
	for _, table := range s.resends[part] {
		if slices.Contains(s.tables, table) {
			flags = append(flags, "--resend", s.table(table))
		}
	}
	s.note("run %s, with the tables %v, the further columns %v and wide=%t", strings.Join(flags, " "), s.tables, s.fees, s.wide)
	s.noteDiscards()
	s.runs = append(s.runs, modelRun{part, time.Now(), slices.Clone(s.fees)})
	common := []string{"--name", s.name, "--tables", file, "--interval", "1ms", "--capture", s.lab.CaptureAddrs()[0]}
	binary := *modelBinary
	if binary == "" {
		binary = clustertest.Binary(s)
	}
	return start(s, exec.Command(binary, slices.Concat([]string{"sink"}, s.place.flags(), common, flags, more)...))
}

// await returns the error with which a partition has exited, if any.
func (s *story) await(part int, p *process) string {
	select {
	case <-p.exited:
	case <-time.After(patience):
		s.Fatalf("partition %d neither finishes nor says what is wrong", part)
	}
	out := strings.TrimSpace(p.output())
	switch code := p.cmd.ProcessState.ExitCode(); code {
	case 0:
		s.resends[part], out = nil, ""
	case -1:
		out, s.killed = "killed", true
	case 1:
		out = out[strings.LastIndex(out, "\n")+1:]
	default:
		s.Fatalf("partition %d has exited with %d", part, code)
	}
	s.note("  partition %d ends: %q", part, out)
	return out
}

// runOne lets a partition get ahead, or kills it soon after it has begun some part of its work. Its errors go unheeded.
func (s *story) runOne() {
	part, sign := s.random.IntN(s.parts), pick(s, "", "", "copying", "loading a snapshot", "filling in")
	delay := time.Duration(s.random.Int64N(int64(pick(s, 5*time.Millisecond, 30*time.Millisecond, 150*time.Millisecond))))
	until := s.lab.now(s)
	if len(s.loadedBy) > 0 && s.sometimes(4) {
		until = 0 // It only makes its edits, loads and replays.
	} else if len(s.versions) > 0 && s.sometimes(4) {
		until = s.versions[len(s.versions)-1].ts - 1
	}
	p := s.start(part, until)
	for deadline := time.Now().Add(patience); sign != "" && p.running() && time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		if strings.Contains(p.output(), sign) {
			time.Sleep(delay)
			p.kill()
		}
	}
	s.await(part, p)
	s.judge(s.place.past())
}

// editAmidALoad kills a sink as soon as it has committed some rows, of the first snapshot or of a table that it adds, and adds a column.
func (s *story) editAmidALoad() {
	if len(s.loadedBy) > 0 {
		s.addTable()
	}
	metrics, release, err := cluster.ReserveAddress()
	must(s, err)
	defer release()
	part := s.random.IntN(s.parts)
	p := s.start(part, s.lab.now(s), "--metrics-listen", metrics)
	for deadline := time.Now().Add(patience); p.running() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if hasCommitted(metrics) {
			p.kill()
		}
	}
	s.await(part, p)
	s.judge(s.place.past())
	s.addColumn()
}

var someChanges = regexp.MustCompile(`(?m)^rangefeed_sink_changes_total [1-9]`)

func hasCommitted(metrics string) bool {
	resp, err := (&http.Client{Timeout: patience}).Get("http://" + metrics + "/metrics")
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	page, _ := io.ReadAll(resp.Body) // The sink may have exited.
	return someChanges.Match(page)
}

// settle takes all partitions to one time, and does what their errors say.
func (s *story) settle() {
	const maxErrors = 10
	known := modelAdvice()
	for range maxErrors {
		until, refusal, order := s.lab.now(s), "", s.random.Perm(s.parts)
		for together := range slices.Chunk(order, pick(s, 1, 2)) {
			running := map[int]*process{}
			for _, i := range together {
				running[i] = s.start(i, until)
			}
			for _, i := range together {
				refusal = cmp.Or(s.await(i, running[i]), refusal)
			}
		}
		if refusal == "" {
			s.killed, s.settled = false, until
			s.judgeExit(until)
			return
		}
		s.judge(s.place.past())
		i := slices.IndexFunc(known, func(a advice) bool { return a.words.MatchString(refusal) })
		if i < 0 {
			s.Fatalf("the operator finds no advice in: %s", refusal)
		}
		known[i].follow(s, known[i].words.FindStringSubmatch(strings.NewReplacer(s.name+"_", "", s.name+"/", "").Replace(refusal)))
	}
	s.Fatalf("the advice of %d errors has not led to exit code 0", maxErrors)
}

// An advice is what an error says, and the doing of it.
type advice struct {
	words  *regexp.Regexp
	follow func(s *story, found []string)
}

func modelAdvice() []advice {
	return []advice{
		{regexp.MustCompile(`has had the column .* --resend (\w+)`), func(s *story, found []string) { s.place.(*modelTopics).move(found[1]) }},
		{regexp.MustCompile(`--resend (\w+)`), func(s *story, found []string) { s.orderResend(found[1]) }},
		{regexp.MustCompile(`has the column (\S+) \(.*see "Changing the file"`), func(s *story, found []string) { s.drops = append(s.drops, s.table(found[1])) }},
		{regexp.MustCompile(`the table (\w+) would begin after the dead letter`), func(s *story, found []string) {
			s.remove(found[1])
			s.settle()
			s.add(found[1])
		}},
		{regexp.MustCompile(`has the table (\w+).* otherwise put it back`), func(s *story, found []string) {
			if !strings.HasPrefix(found[1], "lines") {
				s.Fatalf("%s has no keys, and cannot be dropped", found[1])
			}
			s.remove(s.lines)
			s.drops, s.lines = slices.DeleteFunc(s.drops, func(name string) bool { return name == s.table(found[1]) }), found[1]
			s.add(s.lines)
		}},
		{regexp.MustCompile(`fits now`), func(s *story, _ []string) { s.discards = nil }},
		{regexp.MustCompile("the cluster knows partition .* `rangefeed consumer delete (\\S+)`"), func(s *story, found []string) { s.release(found[1]) }},
		{regexp.MustCompile(`as the sink of another destination`), func(s *story, _ []string) { s.release(s.name, s.name+".0", s.name+".1") }},
		{regexp.MustCompile(`or with --dead-letter keep such records aside`), func(s *story, _ []string) { s.deadLetters = true }},
	}
}

// release follows the restore of a backup from before a partition had begun.
func (s *story) release(names ...string) {
	for _, name := range names {
		if err := s.lab.feed.DeleteConsumer(s.Context(), name); !errors.Is(err, client.ErrNoConsumer) {
			must(s, err)
		}
	}
}

// cure ends a story. Once all that does not fit has been mended, no letter may be left, and no answer withheld.
func (s *story) cure() {
	s.note("the cure")
	s.wide, s.deadLetters, s.discards = true, true, nil
	if !s.simple {
		s.settle() // The letters that fit now are replayed before a correction or a discard could hide a wrong replay.
	}
	s.correctAll()
	s.place.cure()
	s.settle()
	if letters := s.place.letters(); len(letters) > 0 {
		s.Fatalf("the dead letters of %q outlast their cure", letters)
	}
}

func (s *story) correctAll() {
	for _, key := range s.allKeys() {
		if v := s.latest(key, s.lab.now(s)); v != nil && v.amount != "" && s.reads(key) && !s.fits(v) {
			s.commit(key, "")
		}
	}
}
