# The outside testers' leads at d2c6d7c4

The testers left suspicions that they had no time to try. This is what became of them. "By reading" means that nothing was run.

| Area | Lead | Verdict |
|---|---|---|
| Commits | Requests for a dead range fill a capture node's room | [Shown, and fixed](bugs/a-dead-range-fills-the-gateway.md) |
| | `kv put` misreports a commit, and `abort` skips a key's sharers | [Fixed](bugs/three-verbs-misreported-what-they-did.md) |
| | An overwrite commits across a restore, a blind part commits after its rollback, a forked child uses its parent's connection, and other writers are renamed | Fixed with the finds of those kinds |
| | A sealed part needs an oracle, and old starts pass a drain | Ruled out by reading |
| Readers | A Python feed that has failed passes for complete | [Shown and fixed](bugs/a-failed-python-feed-passed-for-complete.md) |
| | The least `until` repeats a checkpoint | [Shown and fixed](bugs/the-advised-until-repeated-a-checkpoint.md) |
| | A resumed sweep sends a row twice after a recovery | Shown and fixed |
| | A killed load exits with "until is below from" | Fixed by reading, with a unit test |
| | A stalled catch-up keeps changes back | Only a delay, by reading. Checkpoints wait in the same queue, so none passes a change |
| | A paused first load skips a period | No wrong answer, by reading. The hold for its audits trails the sink's own, and so reaches `--max-hold` first. The sink reports the skip, and that period's bill is an error |
| Disasters | Guards forget a webhook's numbers or Kafka's lengths, files are written beside a lost mount, and a restore stops at a dead log | Fixed with the finds of those kinds |
| | A read is answered below the backup as a restore ends | The order was shown and fixed. No wrong read was seen |
| | A name that was used on a standby skips changes | Shown and fixed |
| | A paused log is not fenced after a pruning, and a standby's store has an old disk | Ruled out by reading |
| | A sink on a demoted cluster fences the new site's | Ruled out by runs with PostgreSQL, Kafka and Parquet |
| | OpenSearch keeps lost documents after a recovery | In a run the sink refused, and asked for a new index |
| | `accept-copy` begins its loss too late | [Shown and fixed](bugs/an-accepted-copy-lost-more-than-it-declared.md) |
| | An id expires and is used again before a restore | [Shown and fixed](bugs/a-restore-revived-an-expired-id.md) |
| | `demote` ends the history before it finds that the stores may not use the location | Shown, and only a stop. Both ways that its error gives, `--undo` and a second run with `--backups`, worked in a run |
| | `promote` advises `demote --undo` after the location has recorded the promotion | [Shown and fixed](bugs/a-promotion-advised-a-refused-undoing.md) |
| | A sink's metrics need no login under TLS | No leak, by reading. They are six counts and times, with no label that comes from the data. Profiles go only to loopback then, and have stacks but no memory or command line |
| | The Helm chart gives all nodes one certificate | No leak, by reading. Any node's certificate allows everything, so separate ones would confine nothing. A sink's pod must name its own secret, and gets no other |
| Bills | The daily pass, a dropped table's letters, the witness on a subscriber, and a filtered delete after a recovery | Fixed with the finds of those kinds, and not run again |
| | Parquet keeps strays' whole values once they have a table that withholds | Real by reading, and documented |
| Files | Spark's legacy calendar and infinite dates, and a byte order mark in a later line | Shown and fixed |
| | Stray quotes join rows of a file with commas | Left, since that is valid CSV, and a refusal would hit addresses of two lines |
| Webhooks and Avro | An endpoint that resets the connection is sent a large request for ever | Real, and [open](bugs/a-webhook-was-reset-for-ever.md) |
| | A passing 413, and a replaced registry | Fixed |
| | A wider decimal is refused, and a column is called `key_bytes` | Ruled out by a run, and by reading |
| Iceberg | Spark's `changes` after a new column | Shown and fixed |
| | Moved manifests, and a snapshot that outlasts a long edit | Shown in unit tests, and fixed |
| | A race for the metadata file, a missing list of manifests, and a refused namespace | Fixed earlier, by reading |
| | The copy that was launched last exits | Not tried. The other copy goes on, so it is no loss |
| Stores | Markers on a full store, a compaction in the reserve, and another cluster's data | Fixed with the finds of those kinds |
| | Nobody parts from a displaced store, and an empty store is ready | Shown and fixed |
| | A restart forgets what a snapshot must replay, and finalizing ignores a capture node that is down | Harmless, by reading |
| | The permit of a node that is down ends before it is used | [Fixed, unless control missed the stop](bugs/a-permit-ended-before-it-was-used.md) |
