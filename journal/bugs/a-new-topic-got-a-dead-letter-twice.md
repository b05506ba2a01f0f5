# A topic that was loaded anew got a dead letter twice

A table had a dead letter, its topic was deleted, and the sink was started with `--resend` and a file or a topic that the letter now fitted. The new snapshot sent the row,
and the replay of the letters sent it again. A reader without a key counted it twice. So did the sum of the rows' hashes, which left the guide's Flink job without totals until another `--resend`.

A table whose topic is gone now loses its letters with the rest of its progress. The snapshot makes new ones of the rows that still do not fit.

The fix has no cost that we know of: the letters that it drops are of keys which the snapshot covers anyway.

Test: `TestKafkaSendsADeadLetterOnceToATopicThatIsLoadedAnew`.
