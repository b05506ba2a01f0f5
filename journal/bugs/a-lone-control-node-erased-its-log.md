# A lone control node erased its log, and then served

**Found by** a tester of backups and restores.

**Symptom.** One sector of etcd's log read as zeros. The first start failed a check, but had erased the rest of the log. A few starts later the node served, without its last acknowledgement.

**Cause.** The check was made once etcd ran. etcd takes zeros for the log's end, and each start committed an entry, until the log had reached the database's index.

**Fix.** A lone node makes two checks before etcd opens anything. The log must hold the last entry that the database has applied. And no record beyond the point where reading stops may call a later entry committed: a lone node commits only what it has synced, so a torn write cannot look like that. Damage to the very last entries still looks like a tear, if the database lacks them too.

**Cost.** A lone node's start reads the whole of the log's last file, which is 64 MB and mostly empty.

**Tests.** `TestALoneNodeWithAGapInItsLogNeverServesAndChangesNothing`.
