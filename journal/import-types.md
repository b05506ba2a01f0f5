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
63 files from pyarrow, DuckDB, Polars and fastparquet, with six codecs and both kinds of page, were equal.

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
| Refuse a cell that the writers mean differently | Chosen, where the file does not show its writer. It costs one flag |

At first that refused every spreadsheet's file with tabs that had one empty cell, which used to import. So these signs are taken from the file:

| Sign | Means | Is wrong for |
|---|---|---|
| A quoted name in the header | CSV's quotes | Nothing that was tried |
| A cell `\N`, when every backslash is an escape | PostgreSQL's or MySQL's | A file from pandas whose text is `\N` |
| A cell that begins as `C:\new` does | No escapes. Before this sign, `C:\temp` beside a `\N` got a tab | PostgreSQL's `Q:\nwhy`, in a table without a null |
| A header, with CRLF, such a path, or quotes that CSV would need | A spreadsheet's: empty is null, and `NULL` is text | A database's export with a header, made on Windows, that has no `\N` |

A file with LF and none of these is the same, byte for byte, from pandas with a null and from `mysql --batch` with an empty text. It is still refused.

**We then took those signs out again,** all but the quoted header. The table's last column is a list of silent wrong answers, and each sign only saved somebody one flag. A file with tabs or bars is now refused at its first cell that two writers mean differently, whatever its other cells look like. That also deleted a pass over the whole file.

Commas and semicolons still mean CSV as RFC 4180 has it. Such a file is refused where another writer could have made the same bytes with another meaning, and that second reading is valid too:

| Cell | The second reading |
|---|---|
| Quoted, over lines that each have as many cells as the header | Rows with two stray quotes. Among commas this was not checked at all |
| With backslashes that all begin `\\`, `\0` or a line break | MySQL's or Spark's escapes |
| Unquoted, with backslashes that all begin `\n`, `\t` and the like | PostgreSQL's text format. We first spared this for the sake of `C:\new`, and a tester's export then kept its escapes |

We did not refuse every comma file with an empty cell, although PostgreSQL's text format can be given a comma as its delimiter. That file is not CSV, and nearly every real one would need a flag.

Cutting cells a byte at a time made the check of 600,000 rows of eight columns take 4.4 to 5.5 s of CPU, against 2.6 to 2.8 s with `encoding/csv`, on a shared machine. Copying runs of plain bytes gave 2.8 s.
Not parsing again the JSON that the reader has just written gave 2.2 to 2.5 s. Parquet (3.8 to 4.7 s) and JSON lines (1.3 to 1.6 s) took the same before and after.

`NULL` is never a null by default, since it is a name too. Among tabs without a sign it is refused, because `mysql --batch` writes it. Real exports of PostgreSQL, MySQL, Spark, DuckDB and pandas were imported.

## Times and booleans

Import keeps their spelling, since it cannot know a cell's type, and the columns read more spellings. A time without a zone fits only `timestamp(utc)`, since a plain `timestamp` would have to guess, as it would for a unit.
`tables propose` offers that type with a comment. Named zones were left out: an hour in each autumn has two meanings.

Digits in a string are still proposed as text, since they may be a code. A column that is declared `bigint` takes them.

## Imports that nobody recorded

Control's record of imports began with cluster version 3, and an empty record passed for "never imported". Nothing that was stored tells a cluster that was founded at version 3 from one that was upgraded to it.
So the roster now records the version in which a cluster was founded, the record says so when it is passed on, and without that fact any import may be missing. This also replaced the special case of a rebuilt control.

At first every cluster from before version 4 then needed `--existing keep` for good, which skips the record, and so lost the guard for its recorded imports too.
An empty prefix cannot free it, since that is just what an import leaves whose rows have all been deleted. Only the operator knows, so `--trust-record` stores their word once. A later disaster ends that trust.

An old `import` command writes like any other program, so nothing can record it. To refuse every missing key on every cluster older than `--gc-ttl` would cover that too. It was not chosen, because everybody would then always give `--existing keep`, which skips the record altogether.
Nor can the cluster refuse that command: for a file under 32 MiB, `d2c6d7c4`'s makes only the reads and commits of any Go program, with the same user agent. So that case stayed a known issue for a while.

**The way out was to change the present client, and not to recognise the old one.** Our Go client has always put a header on its look-ups, and today's gives that another value. So control can tell that a writer of *some* earlier release has come, and records the time before it says where a key is.
From then on the record may lack imports, as after a disaster, and the same refusal and `--trust-record` apply. A cluster that only present clients write to needs no flag.

| Option | Why not |
|---|---|
| Refuse once in every cluster, until it is trusted | Nearly everybody would be asked about a binary that they have never had |
| Tell by the user agent | Built first, and its test passed. The real binary then put the row back, since that connection has never had our agent |
| Stores report writes with a secret and no name, which only `d2c6d7c4` sends | It would spare `c8955f36`'s programs, but needs a path from every store to control, and a crash could lose the report |
| Each such writer ends the operator's trust again | A program that is merely built with `c8955f36`'s client would undo it at each start |

So the operator's word now also covers that nobody runs the old command afterwards.
