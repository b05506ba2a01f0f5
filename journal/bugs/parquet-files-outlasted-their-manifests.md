# Parquet files outlasted their manifests, and were written again

**Symptom.** A location had lost its last manifests and kept their files, as any copy of a running sink's has that reads `manifests/` before `tables/`. The sink went on from the last manifest and exited with code 0.
Those changes were then under `tables/` twice, in hours that counted as complete. DuckDB's macros failed for good, and asked for a manifest whose number had been taken. With no manifest left, a second snapshot was loaded beside the first.

**Cause.** The sink looked only at manifests.

**Fix.** As it connects, the sink lists each table's snapshot and the hours from its checkpoint on. It refuses a file of its own partition whose number is above the last manifest's, unless another copy has just committed, and any file of another sink.
It says which files to delete, and deletes none itself, since a restore may still be bringing their manifests.

A file that a later manifest had rewritten was also taken for damaged, because it was read with the size that the earlier one gave. A copy that had been replaced then told its user to load a new location.
It is now read with its own size, and its count and digest decide as before.

**Cost.** At least two listings for each table and connection, and one more for each day and hour from the checkpoint on.

**Tests.** `TestFilesWhoseManifestsAreLostAreNotWrittenAgain`, `TestAnotherSinksFilesAreRefusedWithoutItsManifests`, `TestFilesOfARunningCopyOrOfASiblingAreNoStrays` and `TestFileThatALaterManifestHasRewrittenIsNotTakenForDamaged`.
`TestParquetSinkHidesNoGapAmongItsManifests` had left such a file in place. It now expects the refusal, and takes the file away for the rest of its steps.
