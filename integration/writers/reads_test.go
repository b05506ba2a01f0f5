//go:build integration

package writers

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

var errNoSuchCall = errors.New("the client has no such call")

func TestEveryClientGivesTheRightAnswersToReads(t *testing.T) {
	cases, err := os.ReadFile("testdata/reads.txt")
	must(t, err)
	underBothProtocols(t, cluster.Config{Captures: 1}, func(t *testing.T, l lab, _ kv.Protocol) {
		clients := l.writers(60)
		clients["go"], clients["http"] = l.readInGo, l.readOverHTTP
		for line := range strings.Lines(string(cases)) {
			if writes, ok := strings.CutPrefix(strings.TrimSpace(line), "store "); ok {
				_, err := l.db.Write(t.Context(), parseWrites(writes)...)
				must(t, err)
			} else if line != "\n" && line[0] != '#' {
				cells := strings.Split(strings.Join(strings.Fields(line), ""), "|")
				for name, do := range clients {
					if got, err := do("within", cells[0], cells[1]); !errors.Is(err, errNoSuchCall) && (err != nil || got != cells[2]) {
						t.Errorf("%s gave %q and the error %v for: %s", name, got, err, line)
					}
				}
			}
		}
	})
}

func parseWrites(text string) (writes []kv.Write) {
	for write := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		key, value, isPut := strings.Cut(write, "=")
		if strings.HasPrefix(value, "#") {
			size, _ := strconv.Atoi(value[1:])
			value = strings.Repeat("x", size)
		}
		writes = append(writes, kv.Write{Key: []byte(key), Value: []byte(value), Delete: !isPut})
	}
	return writes
}

type rows []string

func (r *rows) add(key, value []byte) bool {
	if len(value) > 32 {
		value = fmt.Append(nil, "#", len(value))
	}
	*r = append(*r, fmt.Sprintf("%s=%s", key, value))
	return true
}

func (l lab) readInGo(_, own, read string) (string, error) {
	ctx, words := l.t.Context(), bytes.Split([]byte(read), []byte(":"))
	txn, err := l.db.Begin(ctx)
	must(l.t, err)
	for _, w := range parseWrites(own) {
		must(l.t, txn.Overwrite(w))
	}
	var got rows
	switch string(words[0]) {
	case "scan":
		err = txn.Scan(ctx, words[1], words[2], got.add)
	case "get":
		value, found, err := txn.Get(ctx, words[1])
		if !found {
			return "", err
		}
		got.add(words[1], value)
	default:
		var values map[string][]byte
		values, err = txn.BatchGet(ctx, bytes.Split(words[1], []byte(","))...)
		for _, key := range slices.Sorted(maps.Keys(values)) {
			got.add([]byte(key), values[key])
		}
	}
	return strings.Join(got, ","), err
}

func (l lab) readOverHTTP(_, own, read string) (string, error) {
	words := strings.Split(read, ":")
	if own != "" || words[0] == "scan" {
		return "", errNoSuchCall
	}
	var got rows
	for _, key := range slices.Compact(slices.Sorted(strings.SplitSeq(words[1], ","))) {
		resp, err := http.Get("http://" + l.CaptureAddrs()[0] + "/v1/kv?key=" + key)
		must(l.t, err)
		var row struct{ Key, Value string }
		must(l.t, json.NewDecoder(resp.Body).Decode(&row), resp.Body.Close())
		if resp.StatusCode == http.StatusOK {
			got.add([]byte(row.Key), []byte(row.Value))
		} else if resp.StatusCode != http.StatusNotFound {
			return "", errors.New(resp.Status)
		}
	}
	return strings.Join(got, ","), nil
}
