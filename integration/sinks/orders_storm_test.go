//go:build integration

package sinks

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// stormPeriod is long enough for a crowded machine to close periods again faster than they pass.
const stormPeriod = 3 * time.Second

var stormSeeds = flag.String("storm-seeds", "1-3", "the first and the last seed of TestALedgersAnswersOutlastOrdersAndRestores")

// A stormFile is a tables file. Fee is the source of a column that every table has, if it is set.
type stormFile struct {
	rules map[string]rule
	fee   string
}

func (f stormFile) with(table string, r rule) stormFile {
	f.rules = maps.Clone(f.rules)
	f.rules[table] = r
	return f
}

func (f stormFile) write(s *storm) string {
	var all []string
	for _, table := range slices.Sorted(maps.Keys(f.rules)) {
		fee := ""
		if f.fee != "" {
			fee = ", fee: bigint from value." + f.fee
		}
		all = append(all, fmt.Sprintf(`%s: {pattern: "%s/%[1]s/{id}", %[3]scolumns: {amount: bigint%s}}`, table, s.name, f.rules[table].text, fee))
	}
	return tablesFile(s, "tables: {"+strings.Join(all, ", ")+"}")
}

// A storm gives one ledger orders, edits and discards, kills and stalls its workers, and restores its database at any moment.
type storm struct {
	*testing.T
	lab
	random       *rand.Rand
	name, server string
	admin        *pgx.Conn

	file       stormFile // The newest.
	partitions int
	backups    []string
	retired    bool

	writes     []write
	rulesNamed map[string]rule
	// orders has, for each of this ledger's, a time before which no process could take it.
	orders  map[client.Timestamp]client.Timestamp
	given   map[string]answer
	checked client.Timestamp // The periods up to here have been checked in the present database.
}

// Each answer must be the one that orders_model_test.go works out, or an error. Once the errors' advice has been followed, it must be there, and pass `sink verify`.
func TestALedgersAnswersOutlastOrdersAndRestores(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	var first, last uint64
	_, err := fmt.Sscanf(*stormSeeds, "%d-%d", &first, &last)
	must(t, err)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			server := outside.StartPostgres(t, "shared_buffers=32MB").URL
			s := &storm{
				T: t, lab: l, random: rand.New(rand.NewPCG(seed, 0)), name: fmt.Sprint("storm", seed), server: strings.TrimSuffix(server, "postgres"), admin: connect(t, server),
				file: stormFile{rules: map[string]rule{"invoices": noRules}}, partitions: 1,
				rulesNamed: map[string]rule{"": noRules}, orders: map[client.Timestamp]client.Timestamp{}, given: map[string]answer{},
			}
			s.manage(`CREATE DATABASE live`)
			s.write(20)
			s.catchUp()
			s.backUp()
			steps := []struct {
				name string
				take func()
			}{
				{"new rules", s.changeRules}, {"new rules", s.changeRules}, {"new rules", s.changeRules}, {"a mend", func() { s.order("invoices", "reload") }},
				{"a backup", s.backUp}, {"a restore", s.restore}, {"a restore", s.restore}, {"a restore with a wrong file", s.restoreWrongly},
				{"a new table, or its retirement", s.addOrRetire}, {"a new column", s.addColumn}, {"a discard", s.discard}, {"a split", s.split},
				{"rules without an order", s.editWithoutOrder}, {"a namesake", s.lendName},
			}
			s.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			for _, step := range steps {
				note.Printf(t, "%s", step.name)
				s.write(3)
				step.take()
				switch s.write(3); s.random.IntN(3) {
				case 0:
					s.catchUp()
				case 1:
					s.runBriefly(s.file)
				}
			}
			s.catchUp()
			s.restore()
			s.catchUp()
		})
	}
}

func (s *storm) url() string { return s.server + "live" }

func (s *storm) manage(statement string) {
	s.Helper()
	eventually(s, func() error { _, err := s.admin.Exec(s.Context(), statement); return err }) // A killed sink's sessions linger.
}

func (s *storm) put(key, value string) client.Timestamp {
	ts, err := kvtest.Commit(s.Context(), s.db, func(txn *txnkv.KVTxn) error {
		if value == "" {
			return txn.Delete([]byte(key))
		}
		return txn.Set([]byte(key), []byte(value))
	})
	must(s, err)
	return ts
}

func (s *storm) amend(table string, id, amount int) {
	w := write{table: table, key: fmt.Sprint(s.name, "/", table, "/", id), amount: amount, miles: 1 + s.random.IntN(9)}
	w.ts = s.put(w.key, map[bool]string{true: fmt.Sprintf(`{"amount":%d,"miles":%d,"phone":"555"}`, amount, w.miles)}[amount >= 0])
	s.writes = append(s.writes, w)
}

// write leaves the key 0 of each table as it was at first, so that every rule has a row to take.
func (s *storm) write(times int) {
	for _, table := range []string{"invoices", "trips"} {
		if times > 3 {
			s.amend(table, 0, 50)
		}
		for range times {
			s.amend(table, 1+s.random.IntN(12), s.random.IntN(120)-20)
		}
	}
}

func (s *storm) sink(url string, file stormFile, flags ...string) process {
	return s.start(s, append([]string{"postgres", "--name", s.name, "--url", url, "--history", "--period=" + stormPeriod.String(), "--interval=100ms", maskKey, "--tables", file.write(s)}, flags...)...)
}

func (s *storm) workers(file stormFile, flags ...string) process {
	return s.sink(s.url(), file, append(flags, fmt.Sprint("--partitions=", s.partitions))...)
}

// runBriefly runs each partition as a process, which is killed at some moment, and may stall before that. Any of them may refuse to run.
func (s *storm) runBriefly(file stormFile) {
	var running []process
	for i := range s.partitions {
		running = append(running, s.sink(s.url(), file, fmt.Sprintf("--partition=%d/%d", i, s.partitions)))
	}
	for range 3 {
		time.Sleep(time.Duration(s.random.IntN(1500)) * time.Millisecond)
		s.write(1)
		_ = running[s.random.IntN(len(running))].Process.Signal([]syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, syscall.SIGCONT}[s.random.IntN(3)]) // It may have ended.
	}
	for _, p := range running {
		p.kill()
	}
	s.check(false)
}

var (
	advisesRules = regexp.MustCompile(`the table (\w+)\b.*(?:needs a tables file with the rules|the rules that the table had at first, which are) \[(.*?)\]`)
	advisesUntil = regexp.MustCompile(`with --until (\d+)`)
	advisesOwn   = regexp.MustCompile(`the table (\w+)\b.*(?:with the rules that the destination has|with the earlier tables file)`)
)

// catchUp follows each error's advice, until the sink has closed the present period with the newest file.
func (s *storm) catchUp(flags ...string) {
	s.Helper()
	nextEnd := func() string {
		return client.LastBefore(s.now(s).Time().Truncate(stormPeriod).Add(stormPeriod)).String()
	}
	target := nextEnd()
	file, until, isNewest := s.file, target, true
	for range 40 {
		p := s.workers(file, append(flags, "--until", until)...)
		timer := time.AfterFunc(patience, func() { _ = p.Process.Kill() })
		err := p.Wait()
		timer.Stop()
		lines := strings.Split(strings.TrimSpace(p.output()), "\n")
		said := lines[len(lines)-1]
		rules, own, limit := advisesRules.FindStringSubmatch(said), advisesOwn.FindStringSubmatch(said), advisesUntil.FindStringSubmatch(said)
		switch {
		case err == nil && isNewest && !strings.Contains(p.output(), "a reload is unfinished") && s.ask(`SELECT (coalesce(max(until_ts), 0) >= `+target+`)::text FROM @_closed_periods`) == "true":
			s.check(true)
			return
		case err == nil, strings.Contains(said, "run the sink to a later time"):
			file, until, isNewest = s.file, nextEnd(), true
			continue
		case rules != nil && file.rules[rules[1]].text != s.rulesNamed[rules[2]].text:
			file = file.with(rules[1], s.rulesNamed[rules[2]])
		case own != nil && file.rules[own[1]].text != s.storedRules(own[1]).text:
			file = file.with(own[1], s.storedRules(own[1]))
		case limit != nil && limit[1] != until:
			until = limit[1]
		default:
			s.Fatalf("the sink has ended with %v, and gives no way forward:\n%s", err, p.output())
		}
		note.Printf(s, "following the advice of: %.300s", said)
		isNewest = false
	}
	s.Fatal("the errors' advice leads nowhere")
}

func (s *storm) ask(query string) (text string) {
	conn := connect(s.T, s.url())
	must(s, conn.QueryRow(s.Context(), strings.ReplaceAll(query, "@", s.name)).Scan(&text), conn.Close(s.Context()))
	return text
}

func (s *storm) storedRules(table string) rule {
	return s.rulesNamed[tables.RulesOf(s.ask(`SELECT progress->'tables'->>'`+table+`' FROM @_progress LIMIT 1`))]
}

// order is given while no process runs.
func (s *storm) order(table, verb string, flags ...string) client.SinkReload {
	s.run(s, 0, append([]string{verb, s.name, table}, flags...)...)
	all, err := s.feed.SinkReloads(s.Context(), client.SinkReport{Name: s.name}, nil)
	must(s, err)
	o := all[len(all)-1]
	time.Sleep(time.Duration(s.random.IntN(3000)) * time.Millisecond)
	s.orders[o.Ordered] = s.now(s)
	return o
}

// otherRules returns a table that has not been retired, and rules that it lacks.
func (s *storm) otherRules() (string, rule) {
	table := "invoices"
	if _, added := s.file.rules["trips"]; added && !s.retired && s.random.IntN(2) == 0 {
		table = "trips"
	}
	others := slices.DeleteFunc([]rule{noRules, smallOnly, largeOmits}, func(r rule) bool { return r.text == s.file.rules[table].text })
	return table, others[s.random.IntN(len(others))]
}

func (s *storm) changeRules() {
	table, rules := s.otherRules()
	s.file = s.file.with(table, rules)
	s.rulesNamed[*s.order(table, "reload", "--tables", s.file.write(s)).Rules] = rules
}

func (s *storm) editWithoutOrder() {
	s.catchUp()
	s.workers(s.file.with(s.otherRules()), "--until", s.now(s).String()).exits(1, "nothing has been changed")
}

func (s *storm) addOrRetire() {
	if _, added := s.file.rules["trips"]; !added {
		s.catchUp()
		s.file = s.file.with("trips", noRules)
		if s.catchUp(); s.random.IntN(3) > 0 {
			return
		}
	}
	s.order("trips", "retire")
	s.retired = true
}

func (s *storm) addColumn() {
	s.file.fee, s.checked = "miles", 0
	s.catchUp()
}

// discard gives up a version that every rule takes, and that no column does.
func (s *storm) discard() {
	s.catchUp()
	id := 1 + s.random.IntN(12)
	key := fmt.Sprint(s.name, "/invoices/", id)
	s.put(key, `{"amount":50.5,"miles":1,"phone":"555"}`)
	s.amend("invoices", id, s.random.IntN(120)-20)
	s.catchUp("--discard", key)
}

// split ends the use of the earlier backups, which have another number of partitions.
func (s *storm) split() {
	s.catchUp()
	s.workers(s.file, "--split", strconv.Itoa(2*s.partitions)).exits(0, "")
	s.partitions, s.backups = 2*s.partitions, nil
	s.catchUp()
	s.backUp()
}

func (s *storm) backUp() {
	s.backups = append(s.backups, fmt.Sprint("backup", s.now(s)))
	s.manage(`CREATE DATABASE ` + s.backups[len(s.backups)-1] + ` TEMPLATE live`)
}

func (s *storm) restore() {
	s.manage(`DROP DATABASE live WITH (FORCE)`)
	s.manage(`CREATE DATABASE live TEMPLATE ` + s.backups[s.random.IntN(len(s.backups))])
	s.checked = 0
}

// restoreWrongly gives a column that has answered another source.
func (s *storm) restoreWrongly() {
	s.addColumn()
	s.restore()
	wrong := s.file
	wrong.fee = "amount"
	s.runBriefly(wrong)
}

// lendName has another database bill under the sink's name, with an order of its own.
func (s *storm) lendName() {
	s.catchUp()
	s.manage(`CREATE DATABASE namesake`)
	s.run(s, 0, "delete", s.name)
	file := stormFile{rules: map[string]rule{"invoices": noRules, "trips": noRules}}
	sync := func() {
		s.sink(s.server+"namesake", file, "--until", s.now(s).Add(stormPeriod+time.Second).String()).exits(0, "")
	}
	sync()
	file = file.with("invoices", rule{text: `where: 'value.amount > 45', `})
	s.run(s, 0, "reload", s.name, "invoices", "--tables", file.write(s))
	s.run(s, 0, "reload", s.name, "trips")
	sync()
	s.run(s, 0, "delete", s.name)
	s.catchUp()
}
