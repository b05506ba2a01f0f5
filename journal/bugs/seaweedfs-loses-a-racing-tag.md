# SeaweedFS loses a tag that races with a commit

**Found by** a tester of the Iceberg sink. It is open.

**Symptom.** The catalog accepts a tag, and then does not list it.

**Cause.** SeaweedFS 4.18 checks a table's version and then stores the new one, with nothing to keep two updates apart. Both succeed, and the later undoes the earlier.

**Why the sink cannot fix it.** No requirement helps, since the catalog checks those before the race. Both updates write the same metadata file, so the tag need leave no trace to mend it from.
SeaweedFS's source makes the commit a compare-and-swap from 4.42. We have not run that release, since conda-forge had none after 4.18.

**Test.** `TestATagThatRacesWithACommitIsKept`, which is expected to fail.
