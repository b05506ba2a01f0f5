//go:build integration

package integration

import (
	"strings"
	"testing"
)

func TestLetterWithALineSeparatorIsStoredInASCII(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "ascii")
	t.exec(t, `CREATE DATABASE unencoded TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'`)
	t.write(1, "{\"carrier\":\"acme\",\"amount\":1.005,\"note\":\"two\u2028lines\"}")
	t.lab.rangefeed(t, "sink", "postgres", "--url", strings.TrimSuffix(t.URL, "postgres")+"unencoded", "--name", t.sink, "--tables", t.file, "--history", "--dead-letter",
		"--capture", t.lab.CaptureAddrs()[0], "--until", t.lab.now(t).String()).expectExit(t, 0, "a dead letter")
}
