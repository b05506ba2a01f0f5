//go:build integration

package sinks

import (
	"os"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestRulesAreFixedBeforeTheFirstValueIsSentAndNotAtItsCommit(t *testing.T) {
	t.Parallel()
	l, dir := startLab(t), t.TempDir()
	args := func(omit string) []string {
		return []string{"parquet", "--name=lake", maskKey, "--to", dir, "--tables", tablesFile(t, `tables: {loads: {prefix: load/, columns: {miles: bigint}, omit: [`+omit+`]}}`)}
	}
	running := l.start(t, args("value.card")...)
	running.says("copying")
	l.commit(t, "load/1", `{"miles":1,"card":1,"phone":1}`, "load/2", `{"miles":"far"}`)
	running.exits(1, "load/2")
	l.catchUp(t, append(args("value.card, value.phone"), "--dead-letter")...).exits(1, "was loaded with")
}

func TestAnOldFileDoesNotUndoACorrectionOfRules(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	const old, corrected, refusal = "value.card", "value.card, value.phone", "--resend loads"
	for name, to := range map[string][]string{
		"ledger": {"postgres", "--url", outside.StartPostgres(t).URL}, "lake": {"parquet", "--to", t.TempDir()}, "late": {"parquet", "--to", t.TempDir()},
	} {
		run := func(partition, omit string, flags ...string) process {
			return l.catchUp(t, append(append(to, "--name", name, maskKey, "--partition", partition,
				"--tables", tablesFile(t, `tables: {loads: {prefix: load/, omit: [`+omit+`]}}`)), flags...)...)
		}
		run("0/2", old).exits(0, "")
		if name != "late" {
			run("1/2", old).exits(0, "")
		}
		run("1/2", corrected).exits(0, "")
		run("0/2", old).exits(1, refusal)
		run("1/2", corrected).exits(0, "")
		run("0/2", corrected).exits(0, "")
		run("1/2", old).exits(1, refusal)
		for _, flags := range [][]string{{"--resend=loads"}, nil} {
			run("0/2", old, flags...).exits(0, "")
			run("1/2", old, flags...).exits(0, "")
		}
	}
}

func TestAStandbyDoesNotChangeTheRulesOfTheCopyThatItRelieves(t *testing.T) {
	t.Parallel()
	l, dir := startLab(t), t.TempDir()
	args := func(omit string, flags ...string) []string {
		return append([]string{"parquet", "--name=lake", maskKey, "--to", dir, "--interval=1s", "--tables", tablesFile(t, `tables: {loads: {prefix: load/, omit: [`+omit+`]}}`)}, flags...)
	}
	standby := l.start(t, args("value.card", "--standby")...)
	standby.says("copying")
	correcting := l.start(t, args("value.card, value.phone")...) // The standby could pass any --until first.
	correcting.says("copying")
	must(t, correcting.Process.Signal(os.Interrupt))
	correcting.exits(0, "")
	standby.exits(1, "nothing has been changed")

	running := l.start(t, args("value.card, value.phone")...)
	running.says("copying")
	standby = l.start(t, args("value.phone", "--standby")...)
	standby.says("another copy is alive")
	must(t, running.Process.Signal(os.Interrupt))
	running.exits(0, "")
	standby.exits(1, "without --standby")
	l.catchUp(t, args("value.phone")...).exits(0, "")
}

func TestAnOldFileDoesNotUndoACorrectionOfAColumn(t *testing.T) {
	b := startBooks(t)
	file := func(amount string) string {
		return `bills: {prefix: bill/, columns: {n: bigint, amount: ` + amount + `}}`
	}
	b.commit(t, "bill/1", `{"net":100,"gross":119,"n":"unfit"}`) // That keeps the load from ending.
	b.run(file("bigint from value.net")).exits(1, "bill/1")
	b.run(file("bigint from value.gross")).exits(1, "bill/1")
	b.run(file("bigint from value.net")).exits(1, "--resend bills")

	standby := b.start(t, b.args(file("text from value.gross"), "--standby")...)
	standby.exits(1, "bill/1") // It has relieved nobody.
	b.run(file("bigint from value.gross")).exits(1, "--resend bills")
	b.run(file("bigint from value.net"), "--resend=bills").exits(1, "bill/1")
	b.run(file("bigint from value.net")).exits(1, "bill/1")
}

func TestAWebhooksPartitionsAllSendPreviousValuesOrNoneDoes(t *testing.T) {
	t.Parallel()
	e, l, outbox := startNumberedEndpoint(t), startLab(t), t.TempDir()
	l.catchUp(t, e.sink(outbox, "--partition=1/2")...).exits(0, "")
	l.catchUp(t, e.sink(outbox, "--partition=0/2", "--before")...).exits(0, "")
	l.catchUp(t, e.sink(outbox, "--partition=1/2")...).exits(1, "give --before to each partition")
	l.catchUp(t, e.sink(outbox, "--partition=1/2", "--before")...).exits(0, "")
}
