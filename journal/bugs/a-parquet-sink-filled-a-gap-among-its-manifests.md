# A Parquet sink filled a gap among its manifests

**Symptom.** A sink that started while a manifest and its files were missing, as during a restore, exited with code 0. DuckDB's `state` then lacked that manifest's changes, with no error.

**Cause.** The sink finds the last manifest by counting, and took the one before the gap for it. It wrote another in the gap, and the macros checked only that every number was there.

**Fix.** The sink lists what comes after its last manifest, and refuses a gap. Later ones may also arrive after it has looked, so each manifest has a random id and names that of the one before, and the macros check the chain.

**Cost.** One listing for each connection, and two more fields in a manifest.

**Test.** `TestParquetSinkHidesNoGapAmongItsManifests`.
