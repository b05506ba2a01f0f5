# Import reads a type rightly, or refuses it

## The problem

A tester imported what common systems export, and the public files of apache/parquet-testing, and compared each cell with its source.

- PostgreSQL's null became `""` or `"\\N"`, so no number or date column took the row. Its text format's `\n` and `\t` stayed escaped.
- Spark's instants lost their `Z`. `2027-01-05 09:30:00+00`, `t` and `True` fitted no column.
- FLOAT16's 1.5 became `"AD4="`, a timestamp of twelve bytes became one in 2106, and Spark's VARIANT two strings of base64.
- Two stray quotes could join rows, past a check that counted delimiters in the joined cell.

Looking further, pandas's month 2027-01 was stored as its ordinal, durations as integers without a unit, Polars's Int128 as base64, and DuckDB's time with a zone lost it.

## Parquet

The cause was one: whatever the library did not know passed for its physical type. The schema is now read from the footer, with a list of the allowed pairs of annotation and physical type.
The library decodes an unknown logical type as none, so the footer is decoded a second time to see whether the field was there. Spark, Arrow and pandas name their own types only in schemas of their own, which are read too.

| Way | Outcome |
|---|---|
| Add FLOAT16 and twelve bytes to the refusals | Not built. The public files already have two annotations that are newer than the library |
| parquet-go 0.34.3 | Read, not run. It knows FLOAT16, but falls back to the physical type for an annotation that does not fit. It would also change what the sinks write, which old readers must read |
| Arrow's Go module for its schema | Not built. Six fields of a FlatBuffer take 45 lines |
| Take pages apart here, with the library's codecs and encodings | Chosen |

The last replaced two workarounds: a forged footer for DuckDB's differences of 33 bits, and a second read for the checksums of dictionaries. It also ended four refusals of sound files: Spark's empty V2 pages, its lz4, pyarrow's small pages and fastparquet's padding.

Of the public files, 60 that pyarrow reads were compared with it cell by cell. Three differed: two with empty pages, where pyarrow gives no rows and the files' description says three, and a map without values, which pyarrow makes a list. Eight of the deliberately bad files are refused.
63 files from pyarrow, DuckDB, Polars and fastparquet, with six codecs and both kinds of page, were equal. Speed was not measured.

## CSV

A null is a fact about the writer, and the file does not name its writer. `encoding/csv` hides whether a cell was quoted and knows no escapes, so cells are cut here.

With commas, all the writers that were tried agree that a bare empty cell is null, so that is the default. With tabs they do not: it is null to pandas and DuckDB, and an empty text to PostgreSQL and MySQL.

| Way, for tabs | Why not |
|---|---|
| Empty is null | It silently changes PostgreSQL's empty texts, in a table without a null |
| Empty is text, as before | Nulls from pandas and DuckDB stop the sink |
| Decide by what the rest of the column looks like | Wrong for postal codes, and for DuckDB's null texts |
| Try each dialect, and take the one that reads the whole file | A short row rules out the right one. That is just how stray quotes joined rows |
| Let typed columns take `""` for null | An application's empty amount would be billed as nothing, in silence |
| Refuse a cell that the writers mean differently | Chosen. It costs one flag for a file with tabs that has an empty or quoted cell |

Two signs are still taken from the file: a quoted name in the header, and a cell `\N` among tabs when every backslash is an escape. A file with tabs from pandas whose text is `\N` would be misread by the second, unless it is given `--quotes csv`.
`NULL` is never a null by default, since it is a name too. Among tabs it is refused, because `mysql --batch` writes it. Real exports of PostgreSQL, MySQL, Spark, DuckDB and pandas were imported.

## Times and booleans

Import keeps their spelling, since it cannot know a cell's type, and the columns read more spellings. A time without a zone fits only `timestamp(utc)`, since a plain `timestamp` would have to guess, as it would for a unit.
`tables propose` offers that type with a comment. Named zones were left out: an hour in each autumn has two meanings.

Digits in a string are still proposed as text, since they may be a code. A column that is declared `bigint` takes them.

## Imports that nobody recorded

Control's record of imports began with cluster version 3, and an empty record passed for "never imported". Nothing that was stored tells a cluster that was founded at version 3 from one that was upgraded to it.
So the roster now records the version in which a cluster was founded, the record says so when it is passed on, and without that fact any import may be missing. This also replaced the special case of a rebuilt control.

The cost is that every cluster from before version 4 needs `--existing keep` for new files, for good, as one does after a disaster.

An old `import` command writes like any other program, so nothing can record it. To refuse every missing key on every cluster older than `--gc-ttl` would cover that too. It was not chosen, because everybody would then always give `--existing keep`, which skips the record altogether.
The marked test of this bug stood for the old command with a plain write on a new cluster. It is replaced by one on a real cluster of an earlier release, and the manual states the limit.
