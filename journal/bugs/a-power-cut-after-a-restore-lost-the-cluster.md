# A power cut after a restore lost the cluster

**Found by** a tester of the operator's tools.

**Symptom.** A cluster was restored as the page on backups says, became ready, and confirmed a commit. The power failed seconds later. Files that had been unpacked were then empty on every node, and the commit was gone with the rest.

**Cause.** `tar` syncs nothing, and a node synced only what it wrote itself. So confirmed writes rested on files that were only in memory.

**Fix.** A store or control node syncs [its own files](a-file-of-no-use-stopped-a-node.md) in its directory before it reads them. That also covers any other copy, and data that is moved back from `retired/`. The page now syncs the backup's own file too.

**Cost.** One sync for each file at each start, sixteen at a time. After a restore, a node starts only once its data is on the disk.

**Tests.** `TestFilesThatWereJustUnpackedSurviveAPowerCutOnceTheirTreeIsSynced` and `TestANodeSyncsTheFilesThatItFindsBeforeItServes`.
