//go:build integration

package integration

import "testing"

func TestANewSinkThatIsGivenOnlyFromHasTheOlderRows(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	must(t, l.commit(t.Context(), map[string]string{"whole_from/old": "1", "bare_from/old": "1"}))
	from := l.now(t).String()
	must(t, l.commit(t.Context(), map[string]string{"whole_from/new": "2", "bare_from/new": "2"}))
	run := func(name string, flags ...string) map[string]string {
		l.rangefeed(t, append([]string{"sink", "postgres", "--url", p.URL, "--table", name, "--prefix", name + "/", "--capture", l.CaptureAddrs()[0],
			"--from", from, "--until", l.now(t).String()}, flags...)...).expectExit(t, 0, "")
		return pairs(t, p.connect(t), "SELECT key, value FROM "+name)
	}
	sameRows(t, run("whole_from"), map[string]string{"whole_from/old": "1", "whole_from/new": "2"})
	sameRows(t, run("bare_from", "--snapshot=false"), map[string]string{"bare_from/new": "2"})
	// A destination that has had no snapshot goes on as it is.
	sameRows(t, run("bare_from"), map[string]string{"bare_from/new": "2"})
}

func TestPythonBeginsANewNameOnlyWhereItIsTold(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLab(t)
	before := l.now(t)
	must(t, l.commit(t.Context(), map[string]string{"load/1": "old"}))
	const program = `
import sys, rangefeed
client = rangefeed.Client(sys.argv[1])
try:
    client.read(consumer="biling")
except rangefeed.Refused as error:
    results = [error.code]
for if_new in "snapshot", "rolling", "now", int(sys.argv[2]):
    with client.read(prefix="load/", consumer=str(if_new), if_new=if_new) as feed:
        kinds, end = [], client.now()
        for event in feed:
            if isinstance(event, (rangefeed.Row, rangefeed.Change)):
                kinds.append(type(event).__name__)
            elif isinstance(event, rangefeed.Checkpoint) and not event.partial and event.ts >= end:
                break
        client.ack(str(if_new), feed.checkpoint)
    results.append(kinds)
print(*results)
`
	run := func(want string) { python("-c", program, l.CaptureAddrs()[0], before.String()).expectExit(t, 0, want) }
	run("consumer_unknown ['Row'] ['Row'] [] ['Change']")
	must(t, l.commit(t.Context(), map[string]string{"load/2": "new"}))
	run("consumer_unknown ['Change'] ['Change'] ['Change'] ['Change']")
}
