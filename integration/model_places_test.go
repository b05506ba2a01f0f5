//go:build integration

package integration

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// A modelPlace is the destination of a story. It reads as the guides say, and with none of the sink's code.
type modelPlace interface {
	flags() []string
	// steps are those that an operator can take only here.
	steps() []func()
	// passTime comes before a run.
	passTime()
	// past returns the answers that readers can get at any moment, even after a kill.
	past() []modelAnswer
	// present comes after exit code 0. It returns the rows of each table that answers, and all that is said of earlier times.
	present(until client.Timestamp) (map[string]map[string]modelRow, []modelAnswer)
	// letters returns the keys of all partitions' dead letters.
	letters() []string
	// cure does what more it takes here to be rid of letters, once the store's keys all fit.
	cure()
}

type modelKinds map[string]func(*story) modelPlace

var modelServers = map[string]func(*testing.T) modelKinds{
	"PostgreSQL": func(t *testing.T) modelKinds {
		p := startPostgres(t)
		return modelKinds{
			"ledger":  func(s *story) modelPlace { return newModelDatabase(s, p, true, time.Second) },
			"journal": func(s *story) modelPlace { return newModelDatabase(s, p, true, 0) },
			"mirror":  func(s *story) modelPlace { return newModelDatabase(s, p, false, time.Second) },
		}
	},
	"Kafka": func(t *testing.T) modelKinds {
		k := startKafka(t, false)
		admin := k.admin(t)
		return modelKinds{
			"plain":    func(s *story) modelPlace { return &modelTopics{s, k, admin, false} },
			"debezium": func(s *story) modelPlace { return &modelTopics{s, k, admin, true} },
		}
	},
	"OpenSearch": func(t *testing.T) modelKinds {
		o := startOpenSearch(t)
		return modelKinds{"search": func(s *story) modelPlace {
			s.Cleanup(func() { _ = o.call("DELETE", "/"+s.name+"_*?expand_wildcards=all", nil, nil) }) // A node has room for only so many shards.
			return &modelIndexes{s, o}
		}}
	},
	"Parquet": func(t *testing.T) modelKinds {
		bucket := startS3(t)
		return modelKinds{
			"directory": func(s *story) modelPlace { return &modelFiles{s: s, dir: filepath.Join(s.TempDir(), "lake")} },
			"bucket":    func(s *story) modelPlace { return &modelFiles{s: s, bucket: &bucket} },
		}
	},
}

// rowOf takes a key, and the columns that the story has, from a row in JSON.
func (s *story) rowOf(object []byte) (key string, row modelRow) {
	var fields map[string]json.RawMessage
	must(s, json.Unmarshal(object, &fields))
	row = modelRow{}
	for name, field := range fields {
		switch text := strings.Trim(string(field), `"`); {
		case name == "key":
			key = strings.TrimPrefix(text, s.name+"/")
		case text != "null" && (name == "amount" || strings.HasPrefix(name, "fee")):
			row[name] = text
		}
	}
	if id, parts := strings.Trim(string(fields["id"]), `"`), strings.Split(key, "/"); id != "" && len(parts) > 1 && exact(id) != exact(parts[1]) {
		row[wrongID] = id
	}
	return key, row
}

func (s *story) rowsOf(objects []string) map[string]modelRow {
	rows := map[string]modelRow{}
	for _, object := range objects {
		key, row := s.rowOf([]byte(object))
		if rows[key] != nil {
			s.Fatalf("%s has two rows: %v", key, objects)
		}
		rows[key] = row
	}
	return rows
}

func (s *story) changesOf(objects []string) (changes []modelChange) {
	for _, object := range objects {
		var at struct{ TS uint64 }
		must(s, json.Unmarshal([]byte(object), &at))
		key, row := s.rowOf([]byte(object))
		changes = append(changes, modelChange{client.Timestamp(at.TS), key, row["amount"], row[wrongID]})
	}
	return changes
}

func (s *story) lettersIn(progress []byte) (keys []string) {
	for _, key := range letterKeys(s, progress) {
		keys = append(keys, strings.TrimPrefix(key, s.name+"/"))
	}
	return keys
}

// A modelDatabase is PostgreSQL, with or without --history.
type modelDatabase struct {
	s       *story
	server  postgresSystem
	url     string
	history bool
	conn    *pgx.Conn
	period  time.Duration
	cured   time.Time // The end of the first period after the cure.

	backup *story // As it was then.
}

func newModelDatabase(s *story, p postgresSystem, history bool, period time.Duration) *modelDatabase {
	d := &modelDatabase{s: s, server: p, url: strings.TrimSuffix(p.URL, "postgres") + s.name, history: history, period: period}
	d.administer("CREATE DATABASE @")
	s.Cleanup(func() { _ = d.conn.Close(context.Background()) })
	return d
}

// administer runs statements that need the database to have no session, and connects again.
func (d *modelDatabase) administer(statements ...string) {
	if d.conn != nil {
		must(d.s, d.conn.Close(d.s.Context()))
	}
	d.server.exec(d.s, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = '`+d.s.name+`'`)
	for _, statement := range statements {
		d.server.exec(d.s, strings.ReplaceAll(statement, "@", d.s.name))
	}
	var err error
	d.conn, err = pgx.Connect(d.s.Context(), d.url)
	must(d.s, err)
}

func (d *modelDatabase) flags() []string {
	return []string{"postgres", "--url", d.url, fmt.Sprint("--history=", d.history), "--period", d.period.String()}
}

func (d *modelDatabase) bills() bool { return d.history && d.period > 0 }

// ask runs a query of one column, in which @ stands for the sink's name.
func (d *modelDatabase) ask(query string, args ...any) ([]string, error) {
	rows, _ := d.conn.Query(d.s.Context(), strings.ReplaceAll(query, "@", d.s.name), append([]any{pgx.QueryExecModeSimpleProtocol}, args...)...)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// try reports whether PostgreSQL has taken the statements, which it does not before their tables are there.
func (d *modelDatabase) try(statements string) bool {
	_, err := d.conn.Exec(d.s.Context(), strings.ReplaceAll(statements, "@", d.s.name))
	d.s.note("%.70s: %v", statements, err)
	return err == nil
}

func (d *modelDatabase) steps() []func() {
	if d.history {
		return []func(){d.constrain, d.constrain, d.backUpOrRestore, d.discard, d.discard, d.prune, d.prune}
	}
	return []func(){d.constrain, d.backUpOrRestore, d.empty}
}

func (d *modelDatabase) passTime() {
	if d.bills() && d.s.sometimes(2) {
		d.endPeriod()
	}
}

// constrain adds the constraint, unless an earlier version would break it. Sometimes it takes it off again.
func (d *modelDatabase) constrain() {
	if d.s.constrained && d.s.sometimes(3) && d.try(`ALTER TABLE @_invoices DROP CONSTRAINT small`) {
		d.s.unconstrain()
	} else if !d.s.constrained && !slices.ContainsFunc(d.s.versions, d.s.breaksConstraint) {
		if d.s.constrained = d.try(fmt.Sprintf(`ALTER TABLE @_invoices ADD CONSTRAINT small CHECK (amount < %d)`, forbiddenAmount)); d.s.constrained {
			d.s.amounts = append(d.s.amounts, "10000#", "10000#")
		}
	}
}

func (s *story) unconstrain() {
	s.constrained = false
	for _, v := range s.versions {
		v.barred = false
	}
}

// backUpOrRestore takes no backup that has the constraint, which could refuse what has counted since.
func (d *modelDatabase) backUpOrRestore() {
	if d.backup == nil {
		if !d.s.constrained {
			d.s.note("back up")
			d.administer("CREATE DATABASE @_backup TEMPLATE @")
			d.backup = &story{loadedBy: maps.Clone(d.s.loadedBy)}
		}
		return
	}
	d.s.note("restore")
	d.administer("DROP DATABASE @", "ALTER DATABASE @_backup RENAME TO @")
	d.s.unconstrain()
	d.s.loadedBy, d.backup = d.backup.loadedBy, nil
	// A table that the backup lacks is loaded as of another time, and its rows may then be other versions than were discarded.
	maps.DeleteFunc(d.s.given, func(question, _ string) bool { return d.s.loadedBy[strings.Fields(question)[0]] == 0 })
}

func (d *modelDatabase) empty() {
	if table := pick(d.s, d.s.tables...); d.try(`TRUNCATE @_` + table) {
		d.s.orderResend(table)
	}
}

// discard gives an order, which stays on the command line until the next.
func (d *modelDatabase) discard() {
	d.s.discards = pick(d.s, nil, []string{"--discard", d.s.name + "/" + d.s.lastKey}, []string{"--discard-until", d.s.lab.now(d.s).String()})
}

// prune keeps the last closed period, by the guide's statements. Without periods it keeps nothing.
func (d *modelDatabase) prune() {
	for _, table := range d.s.tables {
		if d.period == 0 {
			d.s.historyCut = d.try(`DELETE FROM @_`+table+`_changes`) || d.s.historyCut
			continue
		}
		guide := guideQueries(d.s, d.s.name, d.s.table(table), time.Now())
		d.try(guide[slices.IndexFunc(guide, func(query string) bool { return strings.HasPrefix(query, "DELETE") })])
	}
}

func (d *modelDatabase) endPeriod() time.Time {
	end := d.s.lab.now(d.s).Time().Truncate(time.Second).Add(time.Second)
	for d.s.lab.now(d.s).Time().Before(end) {
		time.Sleep(20 * time.Millisecond)
	}
	d.s.note("the period ends at %s", client.LastBefore(end))
	return end
}

func (d *modelDatabase) cure() {
	if d.history {
		d.s.discards = []string{"--discard-until", d.s.lab.now(d.s).String()}
		d.s.settle()
	}
	if d.s.historyCut {
		versions, err := d.ask(`SELECT key || chr(64) || ts FROM @_dead_letters`)
		must(d.s, err)
		for _, version := range versions {
			d.s.discards = append(d.s.discards, "--discard", version)
		}
	}
	if d.bills() {
		d.endPeriod() // A table that was added has no bill for the period in which it began.
		d.cured = d.endPeriod()
	}
}

func (d *modelDatabase) past() (answers []modelAnswer) {
	if !d.bills() {
		return nil
	}
	gaps, _ := d.ask(`SELECT concat_ws(' ', from_ts, until_ts, refused) FROM @_closed_periods WHERE refused > 0`)
	for _, gap := range gaps {
		var from, until, refused uint64
		_, err := fmt.Sscan(gap, &from, &until, &refused)
		must(d.s, err)
		if unwanted := d.s.unwantedIn(client.Timestamp(from), client.Timestamp(until)); int(refused) > unwanted {
			d.s.Fatalf("the period up to %d has closed without %d changes, and only %d were to be discarded", until, refused, unwanted)
		}
	}
	periods, _ := d.ask(`SELECT extract(epoch FROM period_end)::bigint::text FROM @_closed_periods ORDER BY period_end`)
	for _, table := range d.s.tables {
		totals := map[int64]float64{} // Of the states, in thousandths.
		for _, period := range periods {
			seconds, _ := strconv.ParseInt(period, 10, 64)
			end := time.Unix(seconds, 0)
			a := modelAnswer{table: table, at: client.LastBefore(end)}
			if state, err := d.ask(`SELECT to_json(r)::text FROM @_`+table+`_as_of($1) r`, end); err == nil {
				a.rows, totals[seconds] = d.s.rowsOf(state), 0
				for _, row := range a.rows {
					totals[seconds] += thousandths(row["amount"])
				}
				answers = append(answers, a)
			}
			changes, err := d.ask(`SELECT to_json(r)::text FROM @_`+table+`_in_period($1) r`, end)
			if err != nil {
				continue
			}
			a.rows, a.from, a.changes = nil, client.LastBefore(end.Add(-time.Second)), d.s.changesOf(changes)
			answers = append(answers, a)
			bill, err := d.ask(`SELECT coalesce(sum(coalesce(amount, 0) - coalesce(before_amount, 0)), 0)::text FROM @_`+table+`_in_period($1)`, end)
			before, opened := totals[seconds-1]
			if after, closed := totals[seconds]; err == nil && opened && closed && thousandths(bill[0]) != after-before {
				d.s.Fatalf("the bill of %s up to %s is %s, but its state has gone from %v to %v thousandths", table, a.at, bill[0], before, after)
			}
		}
	}
	return answers
}

func thousandths(amount string) float64 {
	n, _ := strconv.ParseFloat(strings.Replace(exact(amount), ".", "", 1), 64)
	return n
}

func (d *modelDatabase) present(client.Timestamp) (map[string]map[string]modelRow, []modelAnswer) {
	tables, past := map[string]map[string]modelRow{}, d.past()
	for _, table := range d.s.tables {
		rows, err := d.ask(`SELECT to_json(r)::text FROM @_` + table + ` r`)
		must(d.s, err)
		tables[table] = d.s.rowsOf(rows)
		last := slices.DeleteFunc(slices.Clone(past), func(a modelAnswer) bool { return a.table != table || a.at != client.LastBefore(d.cured) })
		if !d.cured.IsZero() && len(last) != 2 {
			d.s.Fatalf("the period up to %s should give %s a state and a bill, and gives %v", client.LastBefore(d.cured), table, last)
		}
	}
	return tables, past
}

func (d *modelDatabase) letters() []string {
	keys, err := d.ask(`SELECT replace(key, '@/', '') FROM @_dead_letters`)
	must(d.s, err)
	return keys
}

// modelTopics is Kafka, with one partition in each topic for each of the sink's.
type modelTopics struct {
	s        *story
	broker   kafkaSystem
	admin    *kadm.Client
	debezium bool
}

func (k *modelTopics) flags() []string {
	flags := []string{"kafka", "--brokers", k.broker.Addr, "--topic-partitions=1"}
	if k.debezium {
		flags = append(flags, "--debezium", "--debezium-schemas=false")
	}
	return flags
}

func (k *modelTopics) steps() []func() { return []func(){k.deleteTopic} }

func (k *modelTopics) passTime() {}

func (k *modelTopics) cure() {}

// past has nothing, since a killed sink's open transaction holds readers up. Its records will all be there later.
func (k *modelTopics) past() []modelAnswer { return nil }

func (k *modelTopics) deleteTopic() { k.delete(k.s.topic(pick(k.s, k.s.tables...))) }

func (k *modelTopics) move(table string) {
	k.delete(k.s.topic(table))
	k.s.topics[table] = k.s.table(k.s.newName("moved"))
	k.s.orderResend(table)
}

func (k *modelTopics) delete(topic string) {
	k.s.note("delete topic %s", topic)
	_, err := k.admin.DeleteTopics(k.s.Context(), topic, topic+".checkpoints")
	must(k.s, err)
	eventually(k.s, "the topics are gone", func() error {
		c, err := kgo.NewClient(kgo.SeedBrokers(k.broker.Addr)) // A client remembers what it has listed.
		must(k.s, err)
		defer c.Close()
		found, err := kadm.NewClient(c).ListTopics(k.s.Context(), topic, topic+".checkpoints")
		for _, t := range found {
			if !errors.Is(t.Err, kerr.UnknownTopicOrPartition) {
				return fmt.Errorf("%s is there", t.Topic)
			}
		}
		return err
	})
}

func (k *modelTopics) letters() (keys []string) {
	for i := range k.s.parts {
		var last []byte
		k.broker.consume(k.s, fmt.Sprintf("%s.progress.%[1]s.%d", k.s.name, i), func(r *kgo.Record) { last = r.Value })
		keys = append(keys, k.s.lettersIn(last)...)
	}
	return keys
}

// A modelRecord is a line of the feed, an envelope or a checkpoint.
type modelRecord struct {
	Type, Op, Key, Partition string
	TS                       client.Timestamp
	Columns, After           json.RawMessage
	Source                   struct {
		TS       client.Timestamp `json:"commit_ts"`
		Snapshot string
	}
	Refused     int
	DeadLetters int    `json:"dead_letters"`
	Marks       []mark `json:"topic_partitions"`
	offset      int64
	written     time.Time
}

func (k *modelTopics) present(until client.Timestamp) (tables map[string]map[string]modelRow, past []modelAnswer) {
	tables = map[string]map[string]modelRow{}
	for _, table := range k.s.tables {
		var records, checkpoints []modelRecord
		sort := func(r *kgo.Record) {
			m := modelRecord{offset: r.Offset, written: r.Timestamp}
			if r.Value == nil {
				return // Readers act on the envelope before a tombstone.
			}
			must(k.s, json.Unmarshal(r.Value, &m))
			switch {
			case m.Type == "checkpoint" && k.debezium:
				m.offset = m.Marks[m.Partition[0]-'0'].Offset
			case k.debezium:
				must(k.s, json.Unmarshal(r.Key, &m))
				if m.Columns = m.After; m.Source.Snapshot == "false" {
					m.TS = m.Source.TS
				}
			}
			if m.Type == "checkpoint" {
				checkpoints = append(checkpoints, m)
			} else if records = append(records, m); m.TS != 0 && slices.ContainsFunc(records[:len(records)-1], func(o modelRecord) bool { return o.Key == m.Key && o.TS >= m.TS }) {
				k.s.Fatalf("the change of %s at %s comes twice, or after a later one", m.Key, m.TS)
			}
		}
		if k.broker.consume(k.s, k.s.topic(table), sort); k.debezium {
			k.broker.consume(k.s, k.s.topic(table)+".checkpoints", sort)
		}
		reached := 0
		for _, c := range checkpoints {
			of, err := client.ParsePartition(c.Partition)
			must(k.s, err)
			if c.TS == until {
				reached++
			}
			if c.Refused+c.DeadLetters == 0 {
				past = append(past, modelAnswer{table: table, at: c.TS, of: of, rows: k.rowsBelow(records, c.offset, of)})
				k.s.judgeColumns(past[len(past)-1], c.written)
			}
		}
		if reached != k.s.parts {
			k.s.Fatalf("%s has %d checkpoints at %s", table, reached, until)
		}
		tables[table] = k.rowsBelow(records, 1<<62, client.Partition{Of: 1})
	}
	return tables, past
}

func (k *modelTopics) rowsBelow(records []modelRecord, offset int64, of client.Partition) map[string]modelRow {
	rows := map[string]modelRow{}
	for _, r := range records {
		switch key := strings.TrimPrefix(r.Key, k.s.name+"/"); {
		case r.offset >= offset || !of.Contains([]byte(r.Key)):
		case r.Op == "delete" || r.Op == "d":
			delete(rows, key)
		default:
			_, rows[key] = k.s.rowOf(r.Columns)
		}
	}
	return rows
}

// modelIndexes is OpenSearch, which says nothing of the past.
type modelIndexes struct {
	s      *story
	server openSearchSystem
}

func (o *modelIndexes) flags() []string { return o.server.tablesFlags() }

func (o *modelIndexes) steps() []func() { return []func(){o.deleteIndex} }

func (o *modelIndexes) passTime() {}

func (o *modelIndexes) cure() {}

func (o *modelIndexes) past() []modelAnswer { return nil }

// search returns the sources of all the documents that a query finds.
func (o *modelIndexes) search(indexes, query string) (sources []string) {
	var page struct {
		Hits struct {
			Hits []struct {
				Source json.RawMessage `json:"_source"`
			}
		}
	}
	const hiddenToo = "?expand_wildcards=open,hidden"
	must(o.s, o.server.call("POST", "/"+indexes+"/_refresh"+hiddenToo, nil, nil), o.server.call("POST", "/"+indexes+"/_search"+hiddenToo, []byte(`{"size":100,"query":`+query+`}`), &page))
	for _, hit := range page.Hits.Hits {
		sources = append(sources, string(hit.Source))
	}
	return sources
}

func (o *modelIndexes) progressIn(indexes string) []string {
	return o.search(indexes, fmt.Sprintf(`{"ids":{"values":["~progress:%s.0","~progress:%[1]s.1"]}}`, o.s.name))
}

// deleteIndex spares the one with the progress, without which the sink is a new one.
func (o *modelIndexes) deleteIndex() {
	if index := o.s.table(pick(o.s, o.s.tables...)) + "-storage"; !o.s.killed && len(o.progressIn(index+"*")) == 0 {
		o.s.note("delete index %s: %v", index, o.server.call("DELETE", "/"+index, nil, nil))
	}
}

func (o *modelIndexes) letters() (keys []string) {
	for _, source := range o.progressIn(o.s.name + "_*-storage") {
		var document struct{ Rangefeed json.RawMessage }
		must(o.s, json.Unmarshal([]byte(source), &document))
		keys = append(keys, o.s.lettersIn(document.Rangefeed)...)
	}
	return keys
}

func (o *modelIndexes) present(client.Timestamp) (map[string]map[string]modelRow, []modelAnswer) {
	tables := map[string]map[string]modelRow{}
	for _, table := range o.s.tables {
		tables[table] = o.s.rowsOf(o.search(o.s.table(table), `{"match_all":{}}`))
	}
	return tables, nil
}

// modelFiles is Parquet, in a directory or else a bucket.
type modelFiles struct {
	s      *story
	dir    string
	bucket *s3System
	backup string
}

func (f *modelFiles) flags() []string {
	if f.bucket != nil {
		return f.bucket.flags(f.s.name)
	}
	return []string{"parquet", "--to", f.dir}
}

func (f *modelFiles) local() string {
	if f.bucket != nil {
		return f.bucket.local(f.s, f.s.name)
	}
	return f.dir
}

func (f *modelFiles) steps() []func() {
	if f.bucket != nil {
		return nil
	}
	return []func(){f.backUpOrRestore}
}

func (f *modelFiles) backUpOrRestore() {
	if _, err := os.Stat(f.dir); err != nil {
		return
	}
	if f.backup == "" {
		f.s.note("back up")
		f.backup = f.s.TempDir()
		must(f.s, os.CopyFS(f.backup, os.DirFS(f.dir)))
		return
	}
	f.s.note("restore")
	must(f.s, os.RemoveAll(f.dir), os.CopyFS(f.dir, os.DirFS(f.backup)))
	f.backup = ""
}

func (f *modelFiles) passTime() {}

func (f *modelFiles) cure() {}

func (f *modelFiles) letters() (keys []string) {
	dir := f.local()
	for i := range f.s.parts {
		paths, err := filepath.Glob(filepath.Join(dir, "manifests", fmt.Sprint(f.s.name, ".", i), "*.json"))
		must(f.s, err)
		text, err := os.ReadFile(paths[len(paths)-1])
		var last struct{ Progress json.RawMessage }
		must(f.s, err, json.Unmarshal(text, &last))
		keys = append(keys, f.s.lettersIn(last.Progress)...)
	}
	return keys
}

// past asks the guide's macros, which may fail.
func (f *modelFiles) past() (answers []modelAnswer) {
	if f.bucket != nil && f.s.killed { // An object could vanish amid the download.
		return nil
	}
	macros, err := os.ReadFile(outside.Root("examples", "warehouse", "macros.sql"))
	must(f.s, err)
	cmd := exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "answers.py"), string(macros))
	for _, table := range f.s.tables {
		cmd.Args = append(cmd.Args, strings.ReplaceAll(`SELECT concat_ws(' ', getvariable('as_of'), rangefeed_start('@'))`, "@", f.s.table(table)),
			`SELECT to_json(r)::TEXT FROM (SELECT COLUMNS('^(key|id|amount|fee.*)$') FROM state('`+f.s.table(table)+`')) r`,
			`SELECT to_json(r)::TEXT FROM (SELECT ts, key, amount FROM changes('`+f.s.table(table)+`') WHERE op <> 'row' AND ts > rangefeed_start('`+f.s.table(table)+`')) r`)
	}
	cmd.Dir = f.local()
	if _, err := os.Stat(cmd.Dir); err != nil {
		return nil
	}
	out, err := cmd.Output()
	must(f.s, err)
	lines := json.NewDecoder(bytes.NewReader(out))
	next := func() (rows []string, answered bool) {
		var result struct {
			Rows  [][]string
			Error string
		}
		if must(f.s, lines.Decode(&result)); result.Error != "" {
			f.s.note("  DuckDB says: %.150s", result.Error)
		}
		return slices.Concat(result.Rows...), result.Error == ""
	}
	for _, table := range f.s.tables {
		var at, from uint64
		if bounds, ok := next(); ok {
			_, _ = fmt.Sscan(bounds[0], &at, &from) // Where either is null, the answers fail.
		}
		if rows, ok := next(); ok {
			answers = append(answers, modelAnswer{table: table, at: client.Timestamp(at), rows: f.s.rowsOf(rows)})
		}
		if changes, ok := next(); ok {
			answers = append(answers, modelAnswer{table: table, at: client.Timestamp(at), from: client.Timestamp(from), changes: f.s.changesOf(changes)})
		}
	}
	return answers
}

func (f *modelFiles) present(until client.Timestamp) (map[string]map[string]modelRow, []modelAnswer) {
	tables, past := map[string]map[string]modelRow{}, f.past()
	for _, a := range past {
		if a.rows != nil && a.at == until {
			tables[a.table] = maps.Clone(a.rows)
		}
	}
	return tables, past
}
