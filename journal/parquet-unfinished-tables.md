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

## An hour's directory

An engine that was given only an hour's directory missed the marker: amid an edit, DuckDB summed 125.46 there for 125.5. We first left that, since a marker in each hour would cost thousands of uploads.
That was the wrong comparison. Only a directory that an unfinished commit changes can be mixed or short, and that commit uploads a file to it twice anyway. So those directories get the marker too, and an hour that the edit has not reached can still be read, with its old columns.

The markers are found by listing every hour once, when the table becomes whole, and the table's own goes last. The manifests could name the directories, but the remover would then have to read an unknown number of every partition's.
A fenced copy may write an hour's marker after that listing, so it writes the table's own both before and after. If it dies just between, queries fail until somebody deletes the file. That is the safe side.
