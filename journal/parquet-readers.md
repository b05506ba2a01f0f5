# What a reader of the Parquet files may trust

Two things gave wrong totals without a word. DuckDB's `state()` answered from whatever manifests it found: 40,289 rows of 600,000 after a kill
in the snapshot, and half of them with one partition of two. And a glob over the files gave 71,454 rows for 45,892, because files that were never
committed, and files that a new column had replaced, lay among the others. Spark and Trino have only globs.

| Option | Why not, or why |
|---|---|
| Iceberg or Delta metadata | Every engine would see whole commits. It is the right next step, but needs a catalog or one log shared by all partitions, and is a second commit protocol |
| Write in place, and delete strays at the next start | A copy that was paused can add a stray after its successor has swept |
| Keep the files, and link or copy the committed ones into a second tree | It doubles the storage on S3 |
| **Stage, commit, then move** | Chosen. A stale copy can only add to `_staged/`. A rewritten file takes its original's path, so readers need no list of replacements |

The move costs a rename, or on S3 a download, [a conditional upload](bugs/a-late-move-replaced-a-rewritten-file.md) and a delete. It is not atomic over files, so a glob may see a part of a commit.
[The manifest comes last](bugs/a-complete-hour-lacked-files.md), so what it promises is there.

Since only committed files are in `tables/`, a file that no manifest lists shows that a manifest is missing, even the last. The macros check that,
and cut the answer at the lowest checkpoint of all partitions: without the cut, half of a transaction showed.

Tests: `TestDuckDBsStateIsRightOrAnError`. The contracts now read the files by a plain glob, through their kills and new columns.
