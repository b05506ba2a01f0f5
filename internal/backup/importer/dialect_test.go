package importer

import (
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestExportsKeepTheirNullsAndTheirText(t *testing.T) {
	t.Parallel()
	sheet, postgres := Options{Delimiter: '\t', Quotes: QuotesEnclose}, Options{Delimiter: '\t', Escapes: PostgresEscapes}
	plain := Options{Delimiter: '\t', Quotes: QuotesAreText}
	for name, c := range map[string]struct {
		o             Options
		content, want string
	}{
		"PostgreSQL's and DuckDB's CSV":  {Options{Quotes: QuotesEnclose}, "id,a,b,c,d\n1,,\"\",NULL,\"x\r\ny\"\n", `"a":null,"b":"","c":"NULL","d":"x\r\ny"`},
		"a spreadsheet's":                {Options{Delimiter: ';'}, "id;a;b;c\r\n1;;\"x;\"\"\";C:\\new\\dir\r\n", `"a":null,"b":"x;\"","c":"C:\\new\\dir"`},
		"CRLF throughout":                {Options{Quotes: QuotesEnclose}, "id,a\r\n1,\"x\r\ny\nz\"\r\n", `"a":"x\r\ny\nz"`},
		"MySQL's with CRLF":              {Options{Delimiter: '\t', Escapes: MySQLEscapes}, "id\ta\r\n1\tx\\\r\ny\r\n", `"a":"x\r\ny"`},
		"PostgreSQL's text":              {postgres, "id\ta\tb\tc\td\n1\t\\N\t\t\\\\N\t5\" x\\ty\\r\\n\n", `"a":null,"b":"","c":"\\N","d":"5\" x\ty\r\n"`},
		"MySQL's, without a header":      {Options{Delimiter: '\t', Escapes: MySQLEscapes, Columns: []string{"id", "a", "b"}}, "1\t\\N\tx\\\ty\\\n\\0\n", `"a":null,"b":"x\ty\n\u0000"`},
		"MySQL's with quotes":            {Options{Quotes: QuotesEnclose, Escapes: MySQLEscapes}, "id,a,b,c\n1,\\N,\"\",\"5\\\", \\\\\"\n", `"a":null,"b":"","c":"5\", \\"`},
		"the mysql client's":             {Options{Delimiter: '\t', Escapes: MySQLEscapes, Nulls: []string{"NULL"}}, "id\ta\tb\n1\tNULL\t\"x\\ny\"\n", `"a":null,"b":"\"x\ny\""`},
		"Spark's":                        {Options{Escapes: SparkEscapes}, "id,a,b,c,d\n1,,\"\",\"x\\\"\\\\\",a\\\\b\n", `"a":null,"b":"","c":"x\"\\","d":"a\\\\b"`},
		"R's":                            {Options{Delimiter: '\t', Quotes: QuotesEnclose, Nulls: []string{"NA"}}, "\"id\"\t\"a\"\t\"b\"\n1\tNA\t\"NA\"\n", `"a":null,"b":"NA"`},
		"quotes around everything":       {Options{Nulls: []string{`""`}}, "\"id\",\"a\"\n\"1\",\"\"\n", `"a":null`},
		"a spreadsheet's with tabs":      {sheet, "id\ta\tb\tc\r\n1\t\tNULL\t\"5\"\" x\"\r\n", `"a":null,"b":"NULL","c":"5\" x"`},
		"Excel's quotes among tabs":      {sheet, "id\ta\tb\tc\r\n1\t\"x, y\"\t\"5\"\"\"\t\"x\ty\nz\"\r\n", `"a":"x, y","b":"5\"","c":"x\ty\nz"`},
		"Excel's lines among semicolons": {Options{Delimiter: ';', Quotes: QuotesEnclose}, "id;a\r\n1;\"x;y\nz\"\r\n", `"a":"x;y\nz"`},
		"pandas's quotes among tabs":     {sheet, "id\ta\tb\n1\t\t\"5\"\" x\"\n", `"a":null,"b":"5\" x"`},
		"Windows paths":                  {sheet, "id\ta\tb\tc\n1\tC:\\temp\\new\tD:\\\t\n", `"a":"C:\\temp\\new","b":"D:\\","c":null`},
		"PostgreSQL's Windows paths":     {postgres, "id\ta\tb\r\n1\tC:\\\\new\t\\N\r\n", `"a":"C:\\new","b":null`},
		"plain text with tabs":           {plain, "id\ta\tb\t\n1\tC:\\new\\dir\t5\" \t\n", `"a":"C:\\new\\dir","b":"5\" "`},
	} {
		c.o.Format = CSV
		if got, want := outcome(t, c.content, c.o), `p/1 {"id":"1",`+c.want+`};`; got != want {
			t.Errorf("%s gives\n%s, not\n%s", name, got, want)
		}
	}
}

func TestACellInDoubtIsRefusedUntilItsAdviceIsFollowed(t *testing.T) {
	t.Parallel()
	advice := map[string]Options{
		"--quotes csv": {Quotes: QuotesEnclose}, "--quotes text": {Quotes: QuotesAreText},
		"--escapes postgres": {Escapes: PostgresEscapes}, "--escapes mysql": {Escapes: MySQLEscapes}, "--escapes spark": {Escapes: SparkEscapes},
		"--null NULL": {Nulls: []string{"NULL"}}, "--escapes none": {Escapes: NoEscapes}, `--null '\N'`: {Nulls: []string{`\N`}}, "--null ''": {Nulls: []string{""}},
	}
	for _, c := range []struct {
		delimiter rune
		cell      string
		meanings  map[string]string
	}{
		{'\t', ``, map[string]string{"--quotes csv": `null`, "--escapes postgres": `""`, "--quotes text": `""`}},
		{'\t', `"a"`, map[string]string{"--quotes csv": `"a"`, "--escapes postgres": `"\"a\""`, "--quotes text": `"\"a\""`}},
		{'\t', `NULL`, map[string]string{"--null NULL": `null`, `--null '\N'`: `"NULL"`}},
		{'|', `old\new`, map[string]string{"--quotes csv": `"old\\new"`, "--escapes postgres": `"old\new"`, "--quotes text": `"old\\new"`}},
		{',', `\N`, map[string]string{"--escapes mysql": `null`, `--null '\N'`: `null`, "--null ''": `"\\N"`}},
		{',', `"a\\b"`, map[string]string{"--escapes spark": `"a\\b"`, "--escapes none": `"a\\\\b"`}},
		{',', `a\\b`, map[string]string{"--escapes mysql": `"a\\b"`, "--escapes none": `"a\\\\b"`}},
		{'\t', `\N`, map[string]string{"--escapes postgres": `null`}},
		{'\t', `Q:\nwhy`, map[string]string{"--escapes postgres": `"Q:\nwhy"`, "--quotes text": `"Q:\\nwhy"`}},
		{'\t', `"5"""`, map[string]string{"--quotes csv": `"5\""`, "--escapes postgres": `"\"5\"\"\""`}},
		{',', "\"a\n2,b\"", map[string]string{"--quotes csv": `"a\n2,b"`}},
		{',', "\"a\nb,c,d\"", map[string]string{"--quotes csv": `"a\nb,c,d"`}},
		{';', "\"a\nb\"", map[string]string{"--quotes csv": `"a\nb"`}},
		{',', `cr\r\nlf`, map[string]string{"--escapes postgres": `"cr\r\nlf"`, "--escapes none": `"cr\\r\\nlf"`}},
		{';', `C:\new`, map[string]string{"--escapes postgres": `"C:\new"`, "--escapes none": `"C:\\new"`}},
		{',', `"5\" x"`, map[string]string{"--escapes spark": `"5\" x"`}},
		{';', "\"a\n2;b\"", map[string]string{"--quotes csv": `"a\n2;b"`}},
	} {
		content := strings.ReplaceAll("id#x\n1#"+c.cell+"\n", "#", string(c.delimiter))
		refusal := outcome(t, content, Options{Format: CSV, Delimiter: c.delimiter})
		for flag, want := range c.meanings {
			o := advice[flag]
			o.Format, o.Delimiter = CSV, c.delimiter
			if got := outcome(t, content, o); !strings.HasPrefix(refusal, "line 2: ") || !strings.Contains(refusal, flag) || got != `p/1 {"id":"1","x":`+want+`};` {
				t.Errorf("%q gives %s, and with %s %s", content, refusal, flag, got)
			}
		}
	}
}

func TestMySQLsWordForNullIsNotTakenForTextUnasked(t *testing.T) {
	t.Parallel()
	if got := outcome(t, "id\tx\n1\tNULL\n", Options{Format: CSV, Delimiter: '\t', Escapes: MySQLEscapes}); !strings.Contains(got, "--null NULL") {
		t.Errorf("it gives %s", got)
	}
}

func TestNoOtherCellSettlesWhatOneMeans(t *testing.T) {
	t.Parallel()
	for _, content := range []string{
		"id\ta\tb\r\n1\tx\t\r\n", "id\ta\tb\r\n1\tx\tNULL\r\n", // A database's export from Windows, or a spreadsheet's file.
		"id\ta\tb\n1\t\"x\"\"\"\t\n", "id\ta\tb\n1\tC:\\new\t\n", "id\ta\tb\n1\tC:\\temp\\new\t\\N\n", "id\ta\tb\n1\t\"x\ny\"\tz\n",
	} {
		if got := outcome(t, content, Options{Format: CSV, Delimiter: '\t'}); !strings.HasPrefix(got, "line 2: ") || !strings.Contains(got, "give --") {
			t.Errorf("%q gives %s", content, got)
		}
	}
}

func TestALineThatMayNotBeWhatItSeemsIsRefused(t *testing.T) {
	t.Parallel()
	mysql := Options{Delimiter: '\t', Escapes: MySQLEscapes}
	for _, c := range []struct {
		o                       Options
		content, refusal, sound string
	}{
		{mysql, "id\tx\n1\ta\n2\ta\r\n", "line 3: some lines end in CRLF", "id\tx\r\n1\ta\r\n2\ta\r\n"},
		{mysql, "id\tx\r\n1\ta\n", "line 2: some lines end in CRLF", "id\tx\r\n1\ta"},
		{Options{Delimiter: '\t'}, "\"id\"\tx\n1\ta\n", "line 1: a cell begins with a quote", "id\tx\n1\ta\n"},
		{Options{}, "\"id\",x\n1,\"a\n2,b\"\n", "line 2: a quoted cell runs over several lines", "\"id\",x\n1,a\n"},
		{Options{Quotes: QuotesEnclose}, "id,n\n1,\"a\nb\"\n2\n", "line 4: the header has 2 cells", "id,n\n1,\"a\nb\"\n"},
		{Options{}, "id,x\n--,-\n1,a\n", "line 2: it has only dashes", "id,x\n1,a\n--,-\n"},
		{Options{}, "id\n1\n(1 row)\n", "line 3: the last line looks like", "id\n(1 row)\n1\n"},
		{Options{}, "id,x\n1,5\nTotal,5\n\n", "line 3: the last line looks like", "id,x\nTotal,5\n1,5\n"},
	} {
		c.o.Format = CSV
		if got, sound := outcome(t, c.content, c.o), outcome(t, c.sound, c.o); !strings.HasPrefix(got, c.refusal) || !strings.HasPrefix(sound, "p/") {
			t.Errorf("%q gives %s, and %q gives %s", c.content, got, c.sound, sound)
		}
	}
}

// The standard library is the reference for CSV proper.
func FuzzACellComesBackFromCSV(f *testing.F) {
	for _, text := range []string{"a", " a,\"b\"\n", "\n\n\ufeffa", `\N`, "a\r\nb\r", "é"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if text == "" || !utf8.ValidString(text) {
			return
		}
		var content strings.Builder
		must(t, csv.NewWriter(&content).WriteAll([][]string{{"id", "x"}, {"1", text}}))
		got := outcome(t, content.String(), Options{Format: CSV, Quotes: QuotesEnclose, Escapes: NoEscapes})
		var row struct{ X string }
		if err := json.Unmarshal([]byte(strings.TrimSuffix(strings.TrimPrefix(got, "p/1 "), ";")), &row); err != nil || row.X != text {
			t.Errorf("%q gives %s", text, got)
		}
	})
}
