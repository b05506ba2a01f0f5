# Control took a failed read for the end of its log, and an unsynced write for a durable one

Found by reading, beside [the same bug in the stores](a-start-trusted-a-frame-whose-sync-had-failed.md).

**Cause.** A read that failed ended the scan of etcd's log, so a sound log could be shown to peers as short, or its last record be dropped as torn. A directory that could not be listed
had no log. A failed call that etcd reported by a panic counted as damage. And after a failed sync or a crash, etcd recovers entries from the kernel's cache and acknowledges them with no sync.

**Fix.** A call on a file that the system refuses ends the node, and never counts as damage. Before etcd starts, the log's last file and the database's first two pages are written again and synced.
`member.json` needs nothing: it is synced before it is renamed, and if the rename is lost, the node only looks older than it is.

**Cost.** A start writes up to 64 MB.

**Tests.** `TestALogThatCannotBeReadIsNotShownAsShort`, `TestOnlyTheSystemsRefusalOfAFileIsADiskFailure` and `TestAStartWritesAgainWhatAFailedSyncMayHaveLost`.
`TestEntriesWhoseSyncFailedAreDurableOnceAStartHasReadThem` cuts the power under a model of the kernel's cache.

**Found later.** The log's last file was looked for by a pattern, which found nothing if the directory's path had a `[` or could not be listed. Nothing was then written again. It is now listed as for any other read.
