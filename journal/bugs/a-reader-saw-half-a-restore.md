# A reader saw half a restore

**Symptom.** A transaction began on an empty cluster. A restore then loaded the backup's rows, and the transaction read a value that the log had yet to replace.

**Cause.** Only control refused clients. One that already has a timestamp and its routes asks control for nothing more.

**Fix.** A restore begins a timeline whose lineage says that the cluster is being filled. Stores refuse every client's request in it, and take a load only once they have heard of it.
That also aborts the open transactions. The timeline that gives the cluster its parent, after the final count, opens the stores again.
A flag in control's notices would have spared the extra timeline, but would have left those transactions open.

**Test.** `TestAnEarlierTransactionCannotReadHalfARestore`.
