package docs_test

import (
	"cmp"
	"maps"
	"regexp"
	"strings"
	"testing"
)

// values maps each timestamp, digest, port and process id on a page to that of
// this run. A value is learnt where it is first printed, and must then recur.
type values map[string]string

const valuePattern = `\b(?:\d{18}|[0-9a-f]{16}|\d{5}|7[45]00)\b`

var (
	value = regexp.MustCompile(valuePattern)
	// token finds a value; then a number that must be as shown; then a time or
	// a quantity, which may differ; then what needs a pattern of its own.
	token = regexp.MustCompile(`(` + valuePattern + `)|(127\.0\.0\.1:|(?:/|count=|"count":|"value":"|= "|exit |has )\d+|\d of \d (?:up|rows)|(?:\||"amount":)\d+(?:\.\d+)?)|(\d[\d,.:hms]*)|█+|…| +`)
)

// fill puts this run's values into text.
func (v values) fill(text string) string {
	return value.ReplaceAllStringFunc(text, func(shown string) string { return cmp.Or(v[shown], shown) })
}

// match reports whether printed has the shown lines in order, and if so learns their values.
func (v values) match(shown []string, printed string) bool {
	learnt := maps.Clone(v)
	for line := range strings.Lines(printed) {
		if len(shown) == 0 {
			break
		}
		pattern, unknown := learnt.pattern(shown[0])
		if found := pattern.FindStringSubmatch(strings.TrimSpace(line)); found != nil {
			for i, name := range unknown {
				learnt[name] = found[i+1]
			}
			shown = shown[1:]
		}
	}
	if len(shown) == 0 {
		maps.Copy(v, learnt)
	}
	return len(shown) == 0
}

// pattern has one group for each value of the line that is not yet known.
func (v values) pattern(line string) (_ *regexp.Regexp, unknown []string) {
	line = strings.TrimSpace(line)
	pattern, end := "^", 0
	for _, at := range token.FindAllStringSubmatchIndex(line, -1) {
		pattern += regexp.QuoteMeta(line[end:at[0]])
		end = at[1]
		switch text, isValue, isExact, isNumber := line[at[0]:end], at[2] >= 0, at[4] >= 0, at[6] >= 0; {
		case isValue && v[text] == "":
			pattern, unknown = pattern+`([0-9a-f]+)`, append(unknown, text)
		case isValue || isExact:
			pattern += regexp.QuoteMeta(v.fill(text))
		case isNumber:
			pattern += `\d[\d,.:hms]*`
		case text == "…":
			pattern += `.*`
		case text[0] == ' ':
			pattern += ` +`
		default:
			pattern += `█*`
		}
	}
	return regexp.MustCompile(pattern + regexp.QuoteMeta(line[end:]) + "$"), unknown
}

// A port that was not learnt would be used as shown, and two runs on one machine would fight over it.
func TestAPortIsLearntFromAnAddress(t *testing.T) {
	v := values{}
	if !v.match([]string{"store2 127.0.0.1:27343"}, "store2 127.0.0.1:14793\n") || v.fill("--listen 127.0.0.1:27343") != "--listen 127.0.0.1:14793" {
		t.Errorf("learnt %v", v)
	}
}

func TestOutputThatDiffersFromThePageDoesNotMatch(t *testing.T) {
	shown := []string{"load/17 took 5 ms, digest=428d88d60fddaa60", "count=2 digest=428d88d60fddaa60"}
	for printed, want := range map[string]bool{
		"load/17 took 120 ms, digest=aa\nmore\ncount=2 digest=aa\n": true,
		"load/17 took 5 ms, digest=aa\ncount=2 digest=bb\n":         false,
		"load/17 took 5 ms, digest=aa\ncount=3 digest=aa\n":         false,
		"load/18 took 5 ms, digest=aa\ncount=2 digest=aa\n":         false,
		"count=2 digest=aa\nload/17 took 5 ms, digest=aa\n":         false,
	} {
		if got := (values{}).match(shown, printed); got != want {
			t.Errorf("%q: matches is %v", printed, got)
		}
	}
}
