//go:build integration

package integration

import (
	"context"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

var stormLength = flag.Duration("storm", 15*time.Second, "how long TestBillsAreRightOrAnErrorInAStorm goes on")

// A reading is a total that a reader was given for the period that ends at some time.
type reading struct {
	end         time.Time
	isBill      bool
	query, text string
}

// A storm is two partitions of a sink, and all that may happen to them and to their database.
type storm struct {
	billingTrial
	random  *rand.Rand
	data    string // The database's directory.
	sinks   [2]*process
	paused  []*process
	scale   int
	columns atomic.Int64 // How many copies of the amount have been added.
}

func TestBillsAreRightOrAnErrorInAStorm(test *testing.T) {
	test.Parallel()
	p := startPostgres(test)
	t := &storm{billingTrial: billingTrial{newMirrorTrial(test, startLab(test), p, "storm"), p, p.connect(test)}, random: chance.Of(test), scale: 2}
	t.strict = true
	must(t, t.conn.QueryRow(t.Context(), `SHOW data_directory`).Scan(&t.data), t.bill(t.random.Perm(300)...))
	t.keepBilling(300)
	t.edit()
	t.supervise()
	t.waitUntilClosed()

	ctx, stop := context.WithTimeout(t.Context(), *stormLength)
	defer stop()
	var readers sync.WaitGroup
	answers := make([][]reading, 6)
	for i := range answers {
		level := []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[i%3]
		random := chance.Stream(test, fmt.Sprint("reader ", i))
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				answers[i] = append(answers[i], t.read(ctx, level, random)...)
			}
		})
	}
	for ctx.Err() == nil {
		t.strike()
		time.Sleep(time.Duration(t.random.IntN(1500)) * time.Millisecond)
		t.supervise()
	}
	readers.Wait()
	for _, s := range t.paused {
		s.signal(syscall.SIGCONT)
	}
	t.conn = t.connect(t)
	t.waitUntilClosed()

	ends := t.closedPeriods()
	if want := int(ends[len(ends)-1].Sub(ends[0])/time.Second) + 1; len(ends) != want {
		t.Errorf("%d periods of %d are closed", len(ends), want)
	}
	t.expectExact(ends...)
	t.judge(answers)
}

// edit writes the file, but leaves restarting the partitions to others.
func (t *storm) edit() {
	columns := []string{"carrier: text", fmt.Sprintf("amount: decimal(%d,%d)", 17+t.scale, t.scale)}
	for i := range t.columns.Load() {
		columns = append(columns, fmt.Sprintf("amount%d: decimal(19,2) from value.amount", i+1))
	}
	file := t.file
	t.file += ".new"
	t.declare(columns...)
	must(t, os.Rename(t.file, file))
	t.file = file
}

func (t *storm) restart(i int, flags ...string) {
	t.sinks[i] = t.start(append(flags, "--partition", fmt.Sprint(i, "/2"))...)
}

var fairEnd = regexp.MustCompile(`if this tables file is an old one|another copy of this sink has taken over`)

func (t *storm) supervise() {
	for i, s := range t.sinks {
		if s != nil && !s.running() && !fairEnd.MatchString(s.output()) {
			t.Fatalf("partition %d has exited", i)
		}
		if s == nil || !s.running() {
			t.restart(i)
		}
	}
}

func (t *storm) waitUntilClosed() {
	end := t.endPeriod()
	eventually(t, "a period is closed", func() error {
		t.supervise()
		return t.conn.QueryRow(t.Context(), `SELECT FROM storm_closed_periods WHERE period_end >= $1`, end).Scan()
	})
}

func (t *storm) strike() {
	standby := filepath.Join(filepath.Dir(t.data), "standby")
	switch i := t.random.IntN(2); t.random.IntN(9) {
	case 0:
		t.sinks[i].kill()
		t.restart(i)
	case 1:
		t.sinks[i].signal(syscall.SIGSTOP)
		t.paused = append(t.paused, t.sinks[i])
		t.restart(i)
	case 2:
		for _, s := range t.paused {
			s.signal(syscall.SIGCONT)
		}
	case 3:
		t.restart(i, "--resend", t.invoices)
	case 4:
		t.scale = min(t.scale+1, 21)
		t.edit()
		t.restart(i)
	case 5:
		t.columns.Add(1)
		t.edit()
		t.restart(i)
	case 6:
		t.Crash()
		t.Start()
	case 7:
		t.pauseDatabase()
	default: // The standby is made at one strike, and takes over at another.
		if _, err := os.Stat(standby); err != nil {
			backUp(t, t.URL, standby)
		} else {
			t.failOver(t.data, standby)
		}
	}
}

// pauseDatabase stops the sinks' sessions, and lets no new one begin.
func (t *storm) pauseDatabase() {
	file, err := os.ReadFile(filepath.Join(t.data, "postmaster.pid"))
	must(t, err)
	server, _, _ := strings.Cut(string(file), "\n")
	conn := t.connect(t)
	pids := pairs(t, conn, `SELECT pid, 0 FROM pg_stat_activity WHERE application_name = 'rangefeed sink' UNION SELECT `+server+`, 0`)
	must(t, conn.Close(t.Context()))
	for text := range pids {
		pid, _ := strconv.Atoi(text)
		_ = syscall.Kill(pid, syscall.SIGSTOP) // A session may have ended.
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	}
	time.Sleep(2 * time.Second)
}

// read is one billing run, which takes its time. It returns what it was given before any error.
func (t *storm) read(ctx context.Context, level string, random *rand.Rand) (answers []reading) {
	conn, err := pgx.Connect(ctx, t.URL)
	if err != nil {
		return nil
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, `BEGIN ISOLATION LEVEL `+level+`; SELECT FROM storm_closed_periods`); err != nil {
		return nil
	}
	time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
	for range 4 {
		a := reading{isBill: random.IntN(2) == 0}
		column := "amount"
		if n := t.columns.Load(); n > 0 && random.IntN(2) == 0 {
			column += fmt.Sprint(n)
		}
		total, function := "sum("+column+")", "storm_invoices_as_of"
		if a.isBill {
			total, function = fmt.Sprintf("sum(coalesce(%s, 0) - coalesce(before_%[1]s, 0))", column), "storm_invoices_in_period"
		}
		end := []string{
			`(SELECT max(period_end) FROM storm_closed_periods)`,
			`timestamptz '` + time.Now().Add(-time.Duration(random.IntN(5))*time.Second).Format(time.RFC3339) + `'`,
		}[random.IntN(2)]
		a.query = fmt.Sprintf([]string{
			`SELECT %s, coalesce(%s, 0)::text FROM %s(%[1]s)`,
			`SELECT e, coalesce(%[2]s, 0)::text FROM unnest(ARRAY[%[1]s]) e LEFT JOIN LATERAL %[3]s(e) c ON true GROUP BY e`,
		}[random.IntN(2)], end, total, function)
		if conn.QueryRow(ctx, a.query).Scan(&a.end, &a.text) != nil {
			break
		}
		answers = append(answers, a)
	}
	return answers
}

func (t *storm) judge(byReader [][]reading) {
	states := map[int64]*big.Rat{}
	state := func(at time.Time) *big.Rat {
		if states[at.Unix()] == nil {
			totals := map[string]*big.Rat{}
			t.addTotals(totals, at, 1)
			states[at.Unix()] = new(big.Rat)
			for _, total := range totals {
				states[at.Unix()].Add(states[at.Unix()], total)
			}
		}
		return new(big.Rat).Set(states[at.Unix()])
	}
	var count int
	for _, answers := range byReader {
		for _, a := range answers {
			want := state(a.end)
			if a.isBill {
				want.Sub(want, state(a.end.Add(-time.Second)))
			}
			if count++; number(a.text).Cmp(want) != 0 {
				t.Errorf("%s gave %s for %s, and the store %s", a.query, a.text, a.end, want.FloatString(2))
			}
		}
	}
	note.Printf(t, "%d answers", count)
	must(t, atLeast(count, 1))
}

func backUp(t testing.TB, url, dir string) {
	tool, _ := filepath.Glob("/usr/lib/postgresql/*/bin/pg_basebackup")
	if out, err := exec.Command(append(tool, "pg_basebackup")[0], "--dbname", url, "--pgdata", dir, "--checkpoint=fast", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// failOver puts a backup in the place of the database's directory.
func (t billingTrial) failOver(data, standby string) {
	t.Crash()
	must(t, exec.Command("chown", "--recursive", "--reference", data, standby).Run(), os.RemoveAll(data), os.Rename(standby, data))
	t.Start()
}
