package tables

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"
)

func sample(prefix string, rows ...string) *Sample {
	s := &Sample{Prefix: []byte(prefix)}
	for i := 0; i < len(rows); i += 2 {
		s.Add([]byte(prefix+rows[i]), []byte(rows[i+1]))
	}
	return s
}

func TestProposalHasTheNarrowestTypes(t *testing.T) {
	got := Propose([]*Sample{
		sample("invoice/",
			"west/17", `{"id":"A1","total":{"amount":12.5,"tax":"0.125"},"zip":"09012","dueDate":"2027-01-31","time":"2027-01-01T04:00:00Z","stops":[]}`,
			"east/18", `{"id":7,"total":{"amount":3},"paid":false,"miles":310,"lat":36.7378123,"zip":null}`),
		sample("note/", "a", "some text", "b", "7"),
		sample("\xff/", "\xff", "\xff"),
	})
	const want = `tables:
  invoice: # From a sample of 2.
    pattern: invoice/{part_1}/{id}
    columns:
      part_1: text
      id: bigint
      id_2: text not null from value.id
      total_amount: decimal(18,2) not null from value.total.amount
      total_tax: decimal(18,3) null from value.total.tax
      zip: text null
      due_date: date null from value.dueDate
      the_time: timestamp null from value.time
      stops: json null
      paid: boolean null
      miles: bigint null
      lat: double null
  note: # From a sample of 2.
    pattern: note/{id}
    value: text
    columns:
      id: text
  everything: # From a sample of 1.
    prefix_base64: /y8=
    value: bytes
    columns:
`
	if string(got) != want {
		t.Errorf("got\n%s", got)
	}
}

func TestProposalKeepsChildrenApartAndMoneyExact(t *testing.T) {
	got := Propose([]*Sample{sample("invoice/",
		"17", `{"amount":12.5,"createdAt":1798761600000,"phone":5595550100}`,
		"18", `{"amount":0.30000000000000004}`,
		"17/line/001", `{}`, "17/line/002", `{}`)})
	const want = `tables:
  invoice: # From a sample of 2.
    pattern: invoice/{id}
    columns:
      id: bigint
      amount: decimal(38,17) not null # A few values have long fractions, as after arithmetic in floats.
      created_at: timestamp(ms) null from value.createdAt
      phone: bigint null
  invoice_line: # From a sample of 2.
    pattern: invoice/{part_1}/line/{id}
    columns:
      part_1: bigint
      id: text
`
	if string(got) != want {
		t.Errorf("got\n%s", got)
	}
}

func TestProposalLooksAtEveryRowOfWideValues(t *testing.T) {
	var others string
	for i := range maxProposedFields {
		others += fmt.Sprintf(`,"field%d":1`, i)
	}
	got := string(Propose([]*Sample{sample("invoice/", "1", `{"amount":10`+others+"}", "2", `{"amount":12.5`+others+"}")}))
	if parse(t, got); !strings.Contains(got, "amount: decimal(18,2)") || !strings.Contains(got, "get no column") {
		t.Errorf("got\n%s", got)
	}
}

// The fields are JSON, with a space between those of two rows.
var proposedTypes = map[string]string{
	`"1500.123456789012345678" "0.987654321098765432"`: "decimal(38,18)",
	`1500.123456789012345678 0.987654321098765432`:     "decimal(38,18)",
	`"36.7378123" "-119.7871247"`:                      "decimal(18,7)",
	`36.7378123 -119.7871247`:                          "double",
	`36.7378123 0.1234567 9007199254740993`:            "decimal(38,7)",
	`36.7378123 0.1234567 1e-400`:                      "text",
	`"12.50" "3.00" 7.5`:                               "decimal(18,2)",
	`"12.50" 7.125`:                                    "text",
	`"1.1" "1.2"`:                                      "decimal(18,1)",
	`"1.1" "1.10"`:                                     "text",
	`"008.45" "8.45"`:                                  "text",
	`"007" 7`:                                          "text",
	`"17" 18`:                                          "bigint",
	`"17" 18.5`:                                        "text",
	`"12e3" 7`:                                         "text",
	`"-0.00" "1.00"`:                                   "text",
	`9223372036854775808`:                              "decimal(38,0)",
	`1e99999 1`:                                        "json",
	`1798761600 "1798761601"`:                          "timestamp(s)",
	`"0798761600"`:                                     "text",
	`1798761600123456000`:                              "timestamp(ns)",
	`1798761600123456789`:                              "bigint",
	`"2027-01-01T04:00:00.123456000+01:00"`:            "timestamp",
	`"2027-01-01T04:00:00.123456789Z"`:                 "text",
	`"2027-01-01T04:00:00+01" "2027-01-01T04:00:00Z"`:  "timestamp",
	`"2027-01-01T04:00:00.5"`:                          "timestamp(utc)",
	`"t" "f"`:                                          "boolean",
	`"True" "FALSE"`:                                   "boolean",
	`"m" "f"`:                                          "text",
	`"1" "0"`:                                          "text",
	`"2016-12-31T23:59:60Z"`:                           "text",
}

// proposeFor returns the type that some fields get, and fails if it alters one of them.
func proposeFor(t *testing.T, fields []string) Type {
	var s shape
	for _, field := range fields {
		s.add([]byte(field), 0)
	}
	proposed := s.propose("created")
	for _, field := range fields {
		v, err := proposed.fromJSON([]byte(field))
		if err != nil {
			t.Fatalf("%s refuses %s: %v", proposed, field, err)
		}
		var text string
		isString := json.Unmarshal([]byte(field), &text) == nil
		got := string(proposed.AppendText(nil, v))
		var same bool
		switch {
		case v.Null || got == field:
			same = true
		case proposed.Epoch != "":
			want, _ := new(big.Rat).SetString(cmp.Or(text, field))
			kept, _ := new(big.Rat).SetString(fmt.Sprintf("%de%d", v.Int, -microDigits[proposed.Epoch]))
			same = want.Cmp(kept) == 0
		case proposed.Kind == TimestampKind:
			want, err := time.Parse(time.RFC3339Nano, strings.ToUpper(text))
			for _, zone := range []string{"Z07", "Z0700", "Z07:00:00", "UTC", ""} {
				if err != nil && (zone != "" || proposed.InUTC) {
					want, err = time.Parse("2006-01-02T15:04:05"+zone, strings.ToUpper(text))
				}
			}
			same = err == nil && want.Equal(time.UnixMicro(v.Int))
		case proposed.Kind == BooleanKind:
			same = text != "" && strings.HasPrefix(got, strings.ToLower(text))
		case isString:
			same = got == text
		default:
			want, _ := new(big.Rat).SetString(field)
			kept, _ := new(big.Rat).SetString(got)
			same = want.Cmp(kept) == 0
		}
		if !same {
			t.Errorf("%s makes %s of %s", proposed, got, field)
		}
	}
	return proposed
}

func TestProposalAltersNoSampledValue(t *testing.T) {
	for fields, want := range proposedTypes {
		if got := proposeFor(t, strings.Fields(fields)); got.String() != want {
			t.Errorf("%s are %s, want %s", fields, got, want)
		}
	}
}

func FuzzProposalAltersNoSampledValue(f *testing.F) {
	for fields := range proposedTypes {
		f.Add(fields)
	}
	f.Fuzz(func(t *testing.T, fields string) {
		proposeFor(t, slices.DeleteFunc(strings.Fields(fields), func(field string) bool { return !IsJSON([]byte(field)) }))
	})
}

func FuzzSampledRowsFitTheirProposal(f *testing.F) {
	f.Add("a/", "1/x", `{"a":{"b":1e30},"a b":"#: ","9":[1]}`, "2", `{"a":{"b":0.5},"Key":null}`)
	f.Add("", "k", `12.50`, "\x00", `"x"`)
	f.Add("null\n", "k", `{"":{"":{"":{"":1}}}}`, "k", `{"a":1,"a":{"b":2}}`)
	f.Fuzz(func(t *testing.T, prefix, key1, value1, key2, value2 string) {
		file := Propose([]*Sample{sample(prefix, key1, value1, key2, value2)})
		set := parse(t, string(file))
		check := NewCheck(set)
		check.Add([]byte(prefix+key1), []byte(value1))
		check.Add([]byte(prefix+key2), []byte(value2))
		if lines, ok := check.Report(); !ok {
			t.Fatalf("the check says %q of\n%s", lines, file)
		}
		for key, value := range map[string]string{key1: value1, key2: value2} {
			table := set.Lookup([]byte(prefix + key))
			if string(table.Prefix) != prefix {
				t.Fatalf("the prefix is %q in\n%s", table.Prefix, file)
			}
			if _, err := table.Row(nil, []byte(prefix+key), []byte(value), false); err != nil {
				t.Fatalf("%v in\n%s", err, file)
			}
		}
	})
}
