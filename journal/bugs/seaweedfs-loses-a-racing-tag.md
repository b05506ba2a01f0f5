# SeaweedFS lost a tag that raced with a commit

**Found by** a tester of the Iceberg sink.

**Symptom.** The catalog accepted a tag, and then did not list it.

**Cause.** SeaweedFS 4.18 checks a table's version and then stores the new one, with nothing to keep two updates apart. Both succeed, and the later undoes the earlier.

**Why the sink cannot mend it.** No requirement helps, since the catalog checks those before the race. Each update overwrites the next metadata file, compares the table's token, and then stores the table unconditionally.
A tag that takes each step just before the sink does is overwritten in both places. Its writer takes no lock that the sink could share, and looking at the table before or after the commit shows nothing of it.

**Fix.** SeaweedFS's source makes the commit a compare-and-swap from 4.42. The sink refuses an earlier one, unless `--no-tags` promises that nobody tags the tables. At first the guide only asked for a later release, so that tables without tags would not stop.

| Option | |
|---|---|
| Refuse once a table has a tag | The first tag can be the one that is lost |
| Race some updates, and see whether two succeed | Six at once had only one winner in two of five tries, so it would miss the fault at random. Every good catalog would get the updates too |
| Ask for the release | **Chosen.** The catalog does not give it, but the S3 service does, in its `Server` header. The sink asks only where metadata files have SeaweedFS's names, and refuses if a proxy hides the answer |

The tests now build 4.53 from its Go module, since conda-forge has nothing after 4.18. That takes 16 minutes of CPU and 2 GB of modules. Unlike 4.18, it refuses unsigned calls of the catalog.

**Tests.** `TestATagThatRacesWithACommitIsKept`, `TestOldSeaweedFS`, which follows both pieces of the error's advice, and `TestOnlyASeaweedFSThatKeepsRacingTagsIsTaken`.
