# Parquet manifests outlasted their files, and the sink vouched for them

**Symptom.** A location lacked a file that a manifest listed, as a copy of a running sink's does if it reads `tables/` before `manifests/`. The sink went on, and exited with code 0 at `--until`.
The guide gives that as the sign that other engines may read, and their answers were short. DuckDB's macros failed, as they should.

**Cause.** The sink never looked at a file again once its manifest was in place.

**Fix.** Once after each start it goes through its partition's manifests, and lists the directories that they name. It reports the first file or manifest that is missing, and exits with code 1 at `--until`.
It goes on writing, since stopping would bring nothing back and would let its hold lapse. At first an earlier manifest that was damaged did stop it, at every start. That is now reported in the same way.

No sink can answer for a file that is deleted after it has looked. The guide now says what a reader must check then.

**Cost.** A read of each manifest and a listing of each hour, for each start. Writes do not wait for it, but the exit at `--until` does. They are made one at a time, so on S3 a year of manifests at one a minute would take hours.
Whoever expires old files on purpose now gets that error at each start.

**Tests.** `TestEachFileThatIsMissingIsReportedOnceAfterAStart`, `TestEarlierManifestThatIsDamagedIsReportedAndDoesNotStopTheSink` and `TestParquetSinkDoesNotVouchForALocationThatLacksAFile`.
