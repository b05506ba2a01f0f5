# A leader ingested rows without its followers

**What happened.** Three of four restores of 3,000 files failed their final count, while ranges were split, merged and moved about twenty times a second.
Had the replicas that lacked the rows been away during that count too, the cluster would have served with replicas that differ.

**Cause.** A leader checked that all members were ready before it read a file, but named its followers after that. If neither kept up by then, as just after a split or an election,
it ingested the rows and named nobody. The command took the file for loaded, and sent its first row, which is meant to prove that every replica has the rest.

**Fix.** `Host.Ingest` refuses unless all members are ready at that very moment. The command then tries again, through Raft if need be.

**Test.** `TestNotAllAreReadyToIngestWhileAReplicaIsAwayFullOrEmpty`.
