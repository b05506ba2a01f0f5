# DuckDB's state was short after a resend, and rounded after a widening

A sink that began without a snapshot was given `--resend`. Each partition's rows have its own checkpoint, and `state()` hid those above the lowest: 42 rows of 100.
It now needs a snapshot of each partition at or below that point, and fails until there is one.

A DuckDB that had read the macros before a widening summed 12.505 to 12.51. Files are replaced in place, and DuckDB casts them all to the types of the first.
Each file's footer now has the hash of its columns, and each query compares those with the manifests that it read. `union_by_name` would have cured the rounding,
but reads a new column as null in the files that lack it. The check costs one more read of each footer.

`changes_with_misfits` still rounded if a file was replaced after that look, during the query. Only a misfit can be rounded, so it now reads the misfits before the footers, and gives them as they were then.
That costs one more pass over the column `misfit`, and a join with those rows.

Tests: `TestWrongSumsInParquet/StateWaitsForEveryPartitionsResend`, `/OpenDuckDBDoesNotRoundAWidenedColumn` and `/FileThatIsReplacedDuringAQueryIsNotRounded`.
