package tables

import (
	"fmt"
	"strings"
	"testing"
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
      id_2: text from value.id
      total_amount: decimal(18,2) from value.total.amount
      total_tax: decimal(18,3) from value.total.tax
      zip: text
      due_date: date from value.dueDate
      the_time: timestamp from value.time
      stops: json
      paid: boolean
      miles: bigint
      lat: double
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
      amount: decimal(38,17) # A few values have long fractions, as after arithmetic in floats.
      created_at: timestamp(ms) from value.createdAt
      phone: bigint
  invoice_line: # From a sample of 2.
    pattern: invoice/{part_1}/line/{id:03}
    columns:
      part_1: bigint
      id: bigint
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

func FuzzSampledRowsFitTheirProposal(f *testing.F) {
	f.Add("a/", "1/x", `{"a":{"b":1e30},"a b":"#: ","9":[1]}`, "2", `{"a":{"b":0.5},"Key":null}`)
	f.Add("", "k", `12.50`, "\x00", `"x"`)
	f.Add("null\n", "k", `{"":{"":{"":{"":1}}}}`, "k", `{"a":1,"a":{"b":2}}`)
	f.Fuzz(func(t *testing.T, prefix, key1, value1, key2, value2 string) {
		file := Propose([]*Sample{sample(prefix, key1, value1, key2, value2)})
		set := parse(t, string(file))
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
