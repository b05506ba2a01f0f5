# A restored cluster refused an untouched ledger

**Found by** a rerun of an outside tester's script.

**Symptom.** After a restore, a ledger that had never discarded anything, and whose database nobody had touched, was refused until it was given `--discards-repeated`.

**Cause.** A restored cluster does not know of the last discards, so it took every ledger for a possible backup from before one.

**A fix that we undid.** PostgreSQL can prove that a database was not set back. Each commit stored its own transaction's id in the progress, with the database's id and the start of the server, and a sink whose row still agreed went on unasked.
We had judged it harmless that this says nothing of a copy which the sink has used meanwhile. A tester of the fix moved billing to a copy, discarded a version there, restored the cluster, and fell back to the first database. A closed bill went from 0.00 to 9999899.00.
So the refusal stays. Only the lost cluster knew which database was the latest.

**Other proofs that we tried to find.**

- That the ledger has never discarded anything proves nothing, since a backup from before the first discard says the same.
- That every later change fits, or has no correction, proves nothing either. A constraint may have come and gone, and the correction may be among the lost commits.
- That the ledger is at the end of the restored history misses the rows of a table that was added later. It is also rare.

**Kafka has no such proof,** so `--topics-checked` stays. A broker that is set back [can keep its leader epoch](a-broker-lost-records-under-the-same-leader-epoch.md).
Nor does it help that the topics have all that the cluster has: their readers may have been beyond the present end, and would skip the next records.

**Why no rule can decide.** Let the log stop with a version that the ledger has yet to take. In one world the cluster is then lost.
In the other, billing first moves to a copy of its database, which refuses that version. The key is corrected, the version is discarded, and the period is billed without it. Then the cluster and the copy are lost.
The location and the first database have the same bytes in both worlds, whatever we add to the log or to the progress. To go on is right in the first, and changes a closed bill in the second.
So the question stays, as a step of the restore. To put the discards into the log would only make the second world rarer.

**Fixed later.** That argument assumes that a period can close on a discard which the log lacks. [The close now waits for the log](../the-cluster-keeps-the-discards.md), so the second world is gone, and only a cluster without such a log asks.
The test is `TestANewClusterRepeatsEveryDiscardOnWhichAPeriodHasClosed`.
