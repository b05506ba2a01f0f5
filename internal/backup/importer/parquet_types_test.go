package importer

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// outcome returns a file's rows, or why it is refused.
func outcome(t *testing.T, content string, o Options) string {
	t.Helper()
	f, err := open(t, content, o)
	if err != nil {
		_, why, _ := strings.Cut(err.Error(), ": ") // The path comes first.
		return why
	}
	return rowsOf(t, f)
}

// Each file is named after the program that wrote it.
func TestEachWritersTypeIsReadRightlyOrRefused(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"arrow-halves":         `{"id":1,"x":[1.5,-0,65504,5.960464477539063e-08,"-Inf","NaN"]}`,
		"arrow-int96":          `{"id":1,"x":"2027-01-05T09:30:00"}`,
		"arrow-nulls":          `{"id":1,"x":null}`,
		"duckdb-clocks":        `{"id":1,"x":"07:00:00Z","y":"09:00:00"}`,
		"spark-instant":        `{"id":1,"at":"2027-01-05T09:30:00Z","local":"2027-01-05T09:30:00"}`,
		"spark-lz4":            `{"id":1,"x":"ababab"}`,
		"spark-nulls":          `{"id":1,"x":null}`,
		"arrow-duration":       `field "x": the type duration is not supported`,
		"duckdb-variant":       `field "x": the type VARIANT is not supported`,
		"fastparquet-duration": `field "x": the type timedelta64`,
		"pandas-period":        `field "x": the type pandas.period is not supported`,
		"polars-int128":        `field "x": the type Int128 is not supported`,
		"spark-interval":       `field "x": the type interval day is not supported`,
		"spark-variant":        `field "x": the type variant is not supported`,
	} {
		content, err := os.ReadFile("testdata/" + name + ".parquet")
		must(t, err)
		if got := outcome(t, string(content), Options{Format: Parquet}); !strings.Contains(got, want) {
			t.Errorf("%s gives %s, not %s", name, got, want)
		}
	}
}

// withFooter returns a file whose schema, and then whose encoded footer, have been edited.
func withFooter(t *testing.T, content string, edit func([]format.SchemaElement), replacements ...string) string {
	file, err := parquet.OpenFile(strings.NewReader(content), int64(len(content)))
	must(t, err)
	edit(file.Metadata().Schema)
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), file.Metadata())
	must(t, err)
	footer = []byte(strings.NewReplacer(replacements...).Replace(string(footer)))
	return content + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
}

func TestAnAnnotationThatIsUnknownOrDoesNotFitIsRefused(t *testing.T) {
	t.Parallel()
	annotate := func(content string, logical format.LogicalTypeValue, replacements ...string) string {
		return withFooter(t, content, func(schema []format.SchemaElement) { schema[1].LogicalType.Value = logical }, replacements...)
	}
	twelve, number := parquetCell(t, parquet.Leaf(parquet.FixedLenByteArrayType(12)), [12]byte{1}), parquetCell(t, parquet.Leaf(parquet.Int32Type), int32(1))
	millis := parquet.Millisecond.TimeUnit()
	const dateMember, memberToCome = "\x6c\x6c\x00\x00", "\x6c\x0c\xc6\x01\x00\x00" // Of the union of logical types, numbers 6 and 99.
	for want, content := range map[string]string{
		"TIMESTAMP(isAdjustedToUTC=false,unit=MILLIS) in FIXED_LEN_BYTE_ARRAY": annotate(twelve, &format.TimestampType{Unit: millis}),
		"TIME(isAdjustedToUTC=false,unit=MILLIS) in FIXED_LEN_BYTE_ARRAY":      annotate(twelve, &format.TimeType{Unit: millis}),

		"INT(64,false) in FIXED_LEN_BYTE_ARRAY": annotate(twelve, &format.IntType{BitWidth: 64}),
		"FLOAT16 in FIXED_LEN_BYTE_ARRAY":       annotate(twelve, &format.Float16Type{}),
		"DATE in FIXED_LEN_BYTE_ARRAY":          annotate(twelve, &format.DateType{}),
		"UUID in FIXED_LEN_BYTE_ARRAY":          annotate(twelve, &format.UUIDType{}),
		"STRING in INT32":                       annotate(number, &format.StringType{}),
		"DECIMAL(9,-2) in INT32":                annotate(number, &format.DecimalType{Precision: 9, Scale: -2}),
		"BSON":                                  annotate(twelve, &format.BsonType{}),
		"of a newer Parquet":                    annotate(number, &format.DateType{}, dateMember, memberToCome),
	} {
		if got := outcome(t, content, Options{Format: Parquet}); !strings.Contains(got, "the type "+want+" is not supported") {
			t.Errorf("%s gives %s", want, got)
		}
	}
}

func TestListsOfOlderWritersFollowTheSpecification(t *testing.T) {
	t.Parallel()
	type element struct {
		N int32 `parquet:"n"`
	}
	type repeats struct {
		N []int32 `parquet:"n"`
	}
	type list[T any] struct {
		Bag []T `parquet:"bag"`
	}
	type row struct {
		ID int32         `parquet:"id"`
		A  list[element] `parquet:"a"`
		B  list[repeats] `parquet:"b"`
	}
	var out bytes.Buffer
	must(t, parquet.Write(&out, []row{{1, list[element]{[]element{{2}}}, list[repeats]{[]repeats{{[]int32{3, 4}}}}}}))
	for name, want := range map[string]string{"bag": "2", "other_tuple": "2", "a_tuple": `{"n":2}`, "array": `{"n":2}`} {
		content := withFooter(t, out.String(), func(schema []format.SchemaElement) {
			schema[2].LogicalType.Value, schema[3].Name, schema[5].LogicalType.Value = &format.ListType{}, name, &format.ListType{}
		})
		if got := outcome(t, content, Options{Format: Parquet}); got != `p/1 {"id":1,"a":[`+want+`],"b":[{"n":[3,4]}]};` {
			t.Errorf("a list whose group is named %s gives %s", name, got)
		}
	}
}

func FuzzParquetIsReadOrRefused(f *testing.F) {
	names, _ := filepath.Glob("testdata/*.parquet")
	for _, name := range names {
		content, _ := os.ReadFile(name)
		f.Add(string(content))
	}
	f.Fuzz(func(t *testing.T, content string) {
		if outcome(t, content, Options{Format: Parquet}) == "" {
			t.Error("the file has neither rows nor an error")
		}
	})
}
