# A Parquet table that is not whole cannot be read

**Problem.** DuckDB's macros check the manifests, but the guide also lets other engines read a table's directory. We looked there for two faults that other sinks had, and found both.
With one of two partitions loaded, such an engine summed half of the rows. With one partition's decimal widened, DuckDB rounded its amounts to the type of the first file. The guide only warned of these.

| Option | |
|---|---|
| Load into another directory, and move the files at the end | S3 has no move, so each file is copied again, and a reader still sees a part while they move. It does nothing for an edit |
| Mark the directory with a file that no engine can read | **Chosen,** as an Iceberg table lists a manifest that is missing. The error has the file's name |

The marker ends in `.parquet`, since DuckDB, DataFusion and ClickHouse are usually given that pattern, and it is not empty, since Spark skips empty files.

One marker for each table would race. A partition that finds the table whole could remove the marker that another has just written for an edit.
So a marker is named after the manifest that it comes before, and goes only once that manifest is in place and the table is whole.

It costs a listing of each table's directory at each commit, and an upload and a removal while the table is unfinished.
Such an engine can still see a part of an ordinary commit, since its files are moved one by one. The guide says when to read.
One that is given only an hour's directory misses the marker: amid an edit, DuckDB summed 125.46 there for 125.5. A marker in each hour would cost thousands of uploads, so the guide has readers take the whole directory and filter by `time`.
