# A new Iceberg table answered as empty until the first commit

**Found by** reading the fix that makes queries fail during a load.

**Symptom.** Between a table's creation and the sink's first commit, `count(*)` gave 0. That lasted for as long as a sink that was killed there stayed down.

**Cause.** The snapshot that makes queries fail came in a second request.

**Fix.** The sink stages the creation, and commits it together with a snapshot. A catalog may hand out no keys for a table that does not exist, so that snapshot's list of manifests is never written. The first commit replaces it.
A catalog that refuses a staged creation gets a plain one, and the sink warns.

**Test.** `TestSeaweedFS/NeverShowsANewTableAsEmpty`.

**Still open.** After a plain creation the count is still 0, as `TestACatalogWithoutStagedCreationNeverShowsANewTableAsEmpty` shows.
