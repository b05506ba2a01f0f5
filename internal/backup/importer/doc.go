// Package importer loads a file of JSON lines, CSV or Parquet into a serving cluster.
//
// Open checks the whole file, and Write then reads it again and commits it in many small transactions.
// journal/import.md says why.
//
// # Rows
//
// The check keeps 9 bytes of each row in memory. Write splits off and scatters a range for every 32 MiB of rows, and commits
// up to 1,024 rows at a time. A transaction that fails is tried again for two minutes.
//
// A byte order mark, CRLF between the rows and blank lines make no difference. A key is the field's text as written, so 1, 1.0 and 1e0 are
// three keys. Control's record lists about 50,000 keys, those of the smallest files first, and keeps only the span of the
// other files.
//
// # CSV
//
// A cell keeps its spelling, so 007 and NA stay text, as does NULL among commas. A line break within a cell keeps
// its bytes too.
//
// If the usual programs mean different things by a cell, and you have not said which wrote the file, the command refuses it
// and names the line and the flags. Such cells are:
//
//   - with tabs or bars, a cell that is empty or NULL, begins with a quote, or has a backslash;
//   - with "--escapes mysql", the cell NULL;
//   - with commas or semicolons, \N, and a cell whose backslashes could all be PostgreSQL's, MySQL's or Spark's escapes;
//   - a quoted cell over several lines, since two stray quotes would join rows in the same way.
//
// Nothing in a file settles what one of its cells means.
//
// # Parquet
//
// Type, and becomes:
//
//   - Booleans, integers, decimals and floats, FLOAT16 too: The same in JSON, without rounding. NaN and the infinities are
//     strings.
//   - Strings, enums and UUIDs: A string.
//   - JSON: That JSON.
//   - Other bytes: A string in base64.
//   - Dates and times: A string in ISO 8601. An instant ends in Z, and Spark's INT96 is one. Other writers' INT96 has no
//     zone. DuckDB's infinite dates are infinity and -infinity.
//   - Lists: An array.
//   - Structs and maps: An object.
//
// Every other type is refused with the name of its field. Cast such a column to a string, a number or JSON, and write the
// file again. They include:
//
//   - INTERVAL, VARIANT, BSON, GEOMETRY and GEOGRAPHY, timestamps of twelve bytes, and any type that is newer than this
//     release;
//   - Spark's intervals, Arrow's durations and extension types, pandas's periods and Polars's Int128, which those programs
//     store as bare integers or bytes;
//   - a time of day that is negative or reaches 24:00, and a date before 1582 or a time before 1900 in Spark's legacy
//     calendar.
package importer
