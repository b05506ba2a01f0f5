# Three steps of a backup and a restore misled

**Found by** a tester of the operator's tools.

**Symptom.** `rangefeed clock confirm` failed if it came straight after the nodes' start, as the page has it. If a restore missed one control node, all three said to put the latest disks back, which undoes the restore. And a second pass of `rsync` could skip a changed log.

**Cause.** The command asked only once. The missed node's history continues the backup's, so it is just like two disks that were set back by mistake, and the message named only that. And `rsync` goes by sizes and by times in seconds, while logs are written in place.

**Fix.** The command waits for up to half a minute while control cannot be dialled or is not serving. The message and the page name both cases. The page asks for `--checksum`.

**Cost.** With a wrong `--control`, the command takes half a minute to say so.

**Tests.** `TestVerbsThatFollowAStartOfControlWaitForIt`, `TestANodeThatARestoreHasMissedIsNamedAsACause` and `TestABackupThatRsyncKeepsUpAsThePageSaysHasTheLastCommit`.
