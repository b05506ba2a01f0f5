package importer

import (
	"errors"
	"math"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A calendar says what a Parquet file's writer means by its dates and timestamps.
type calendar struct {
	// Spark's legacy calendar is Julian before 1582, and has other zones before 1900.
	legacy, legacyInt96 bool
	// DuckDB's infinity is the greatest integer. In nanoseconds that is an ordinary time to other writers.
	duckDB bool
	// Spark's INT96 is an instant. Other writers may mean a time in any zone by it, and do not say which.
	spark bool
}

func calendarOf(f footer) calendar {
	spark, bySpark := f.lookup("org.apache.spark.version")
	_, legacy := f.lookup("org.apache.spark.legacyDateTime")
	_, legacyInt96 := f.lookup("org.apache.spark.legacyINT96")
	_, hasSparkSchema := f.lookup(sparkSchemaKey) // Spark 2 gave no version.
	return calendar{
		legacy: legacy || bySpark && spark < "3.0.0", legacyInt96: legacyInt96 || bySpark && spark < "3.1.0", // Spark compares them as texts too.
		duckDB: strings.HasPrefix(f.CreatedBy, "DuckDB"), spark: bySpark || hasSparkSchema && strings.HasPrefix(f.CreatedBy, "parquet-mr"),
	}
}

var (
	firstGregorianDay = time.Date(1582, time.October, 15, 0, 0, 0, 0, time.UTC)
	firstModernTime   = time.Date(1900, time.January, 1, 0, 0, 0, 0, time.UTC)

	errLegacyCalendar = errors.New("it is so early that Spark's legacy calendar, which this file uses, differs from ISO 8601: export it as a string, " +
		"or write the file again with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED")
)

func (c calendar) appendDate(out []byte, v parquet.Value) ([]byte, error) {
	days := signed(v)
	if days == math.MaxInt32 || days == -math.MaxInt32 {
		return appendInfinity(out, days)
	}
	day := time.Unix(days*secondsPerDay, 0).UTC()
	if c.legacy && day.Before(firstGregorianDay) {
		return nil, errLegacyCalendar
	}
	return appendText(out, day.Format(time.DateOnly))
}

func (c calendar) appendTimestamp(out []byte, v parquet.Value, t *format.TimestampType) ([]byte, error) {
	_, inNanoseconds := t.Unit.Value.(*format.NanoSeconds)
	switch n, at := signed(v), instant(v, t.Unit); {
	case n == math.MinInt64: // This is pandas's NaT, which fastparquet may write in place of a null.
		return append(out, "null"...), nil
	case (n == math.MaxInt64 || n == -math.MaxInt64) && (c.duckDB || !inNanoseconds):
		return appendInfinity(out, n)
	case c.legacy && t.IsAdjustedToUTC && at.Before(firstModernTime): // Spark never shifts a time without a zone.
		return nil, errLegacyCalendar
	case t.IsAdjustedToUTC:
		return appendText(out, at.Format(time.RFC3339Nano))
	default:
		return appendText(out, at.Format(timestampLayout))
	}
}

// appendInt96 appends an older kind of timestamp, which has nanoseconds and then a Julian day.
func (c calendar) appendInt96(out []byte, v parquet.Value) ([]byte, error) {
	t := v.Int96()
	day, nanoseconds := int64(int32(t[2])), int64(t[1])<<32|int64(t[0])
	switch at := time.Unix((day-julianDayOf1970)*secondsPerDay, nanoseconds).UTC(); {
	case day < 0: // Spark's count wraps round near the year 290,000.
		return nil, errors.New("it is outside the times that INT96 can hold: export it as a string")
	case c.legacyInt96 && at.Before(firstModernTime):
		return nil, errLegacyCalendar
	case c.spark:
		return appendText(out, at.Format(time.RFC3339Nano))
	default:
		return appendText(out, at.Format(timestampLayout))
	}
}

func (c calendar) appendClock(out []byte, v parquet.Value, t *format.TimeType) ([]byte, error) {
	at := instant(v, t.Unit)
	if at.Unix() < 0 || at.Unix() >= secondsPerDay { // fastparquet stores durations as times.
		return nil, errors.New("it is not a time of day, and may be a duration: export it as a number or a string")
	}
	if t.IsAdjustedToUTC && c.duckDB { // Arrow and others have said so of every time of day.
		return appendText(out, at.Format(clockLayout)+"Z")
	}
	return appendText(out, at.Format(clockLayout))
}

func appendInfinity(out []byte, sign int64) ([]byte, error) {
	if sign < 0 {
		return appendText(out, "-infinity")
	}
	return appendText(out, "infinity")
}
