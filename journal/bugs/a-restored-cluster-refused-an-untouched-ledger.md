# A restored cluster refused an untouched ledger

**Found by** a rerun of an outside tester's script.

**Symptom.** After a restore, a ledger that had never discarded anything, and whose database nobody had touched, was refused until it was given `--discards-repeated`.

**Cause.** A restored cluster does not know of the last discards, so it took every ledger for a possible backup from before one.

**Fix.** Only a database that was set back can have lost a discard, and PostgreSQL can prove that it was not. Each commit stores its own transaction's id in the progress, with the database's id and the start of the server.
If the row's `xmin` and those two still agree, the sink does not ask what the cluster may have forgotten. A discard that the cluster does know of still refuses it.
The proof is about this database. It says nothing of a copy that the sink has used meanwhile, and in which it may have closed other bills.

**Other proofs that we tried to find.**

- That the ledger has never discarded anything proves nothing, since a backup from before the first discard says the same.
- That every later change fits, or has no correction, proves nothing either. A constraint may have come and gone, and the correction may be among the lost commits.
- That the ledger is at the end of the restored history misses the rows of a table that was added later. It is also rare.

**Kafka has no such proof,** so `--topics-checked` stays. A broker that is set back [can keep its leader epoch](a-broker-lost-records-under-the-same-leader-epoch.md).
Nor does it help that the topics have all that the cluster has: their readers may have been beyond the present end, and would skip the next records.

**Cost.** One more field in the progress, which earlier builds ignore. A restart of PostgreSQL since the sink's last commit ends the proof.

**Test.** `TestARestoredClusterAsksOnlyALedgerThatMayBeABackupForItsDiscards`.
