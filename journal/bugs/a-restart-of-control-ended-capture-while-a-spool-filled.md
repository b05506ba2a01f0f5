# A restart of control ended capture while a spool filled

**Symptom.** Control restarted while stalled readers were beyond the log. Capture exited with "the disk is full or failing: directory not empty", in 5 of 17 restarts.

**Cause.** A new timeline reopens the shard, which removes the spools' directory. The old spools belong to their readers, and went on creating files there.

**Fix.** Closing a shard waits for any write to a spool, and makes later ones fail. That ends the spool's scan, and the old spools take no disk that the new shard does not count.

**Cost.** Each write to a spool takes a shared lock, and a new timeline waits for the writes that are under way.

**Tests.** `TestAShardOpensWhileAReaderOfTheLastOneStillFillsASpool` and `TestCaptureOutlivesARestartOfControlWhileSpoolsFill`.
