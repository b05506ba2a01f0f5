# SeaweedFS loses a tag that races with a commit

**Found by** a tester of the Iceberg sink. It is open.

**Symptom.** The catalog accepts a tag, and then does not list it.

**Cause.** SeaweedFS 4.18 checks a table's version and then stores the new one, with nothing to keep two updates apart. Both succeed, and the later undoes the earlier.

**Why the sink cannot fix it.** No requirement helps, since the catalog checks those before the race. Both updates write the same metadata file, so the tag need leave no trace to mend it from.
SeaweedFS's source makes the commit a compare-and-swap from 4.42. We built it from two commits after 4.53, and there the test passed three times with signed requests, in 300 races. So the guide now asks for that release.
The tests keep 4.18, since conda-forge has no later one. The sink does not refuse it, since that would stop every table there for a fault that concerns only other programs' updates.
A probe that races two updates could tell such a catalog from others. But the sink cannot know that a first tag is coming, so no narrower refusal is safe, and none was built.
The source of 4.18 leaves no other way. Each update overwrites the next metadata file, compares the table's token, and then stores the table unconditionally. A tag that takes each step just before the sink does is overwritten in both places.
Its writer takes no lock that the sink could share, and looking at the table before or after the commit shows nothing of it.

**Test.** `TestATagThatRacesWithACommitIsKept`, which is expected to fail.
