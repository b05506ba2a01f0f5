# Dropped Iceberg tables came back from an old log

**Found by** a tester of the Iceberg sink.

**Symptom.** After all tables were purged, the same command made tables that listed purged files.

**Cause.** Some records outlived the purge, in the location that the new table got.

**Fix.** A record has the UUIDs of its tables, and the sink refuses others.

**Test.** `TestANewTableDoesNotGoOnFromAnEarlierOnesLog`.
