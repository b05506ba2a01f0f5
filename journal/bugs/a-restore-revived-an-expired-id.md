# A restore revived an expired id

**Found by** a reading of the code, as a lead that we then showed on real processes.

**Symptom.** An id expired, and was used for a second request. After a restore, a repeat of that request was told that nothing had been written and that it needed another id, so it would have been applied twice. It could also get the first request's 409.

**Cause.** A restored cluster's horizon is at its backup, and so lower than its parent's. It has both commits of the id, and answered with the older.

**Fix.** Our clients commit an id only if it is not on record, so a second commit proves that the first had expired. A store passes over an inherited commit that has a successor, both in its answer and in its own backups.
The second commit may also be among the lost ids. So while later ids are lost, a request is not told that its id belongs to another, and is told of its old 409 only if its writes have not been made since.

**Other options.** The Go client of `d2c6d7c4` commits an id again with each repeat, so to answer everybody with the last commit would have changed its timestamps. It asks with another start, and still gets the first.
We first doubted only ids that were older than `--gc-ttl`. The test showed that this misses a forced horizon, as it would a parent with a shorter retention.

**What the fix broke.** A tester of the fix found two second commits that prove no expiry.

- Go's `Once` kept the lock of an id that a recovery had put in doubt. If the transaction committed, a once restored cluster then confirmed the request, even with its write gone. `Once` now drops that lock too, and `Commit` refuses the writes as for any repeat. `TestAnIDStaysInDoubtThoughATransactionThatAskedForItCommits` shows it.
- A repeat that a client of `d2c6d7c4` has committed gave an upgraded client its timestamp. So a client now asks for the first commit, and for the last only if the record of a request's content proves a later use.

That left a use without content, which had no such record, so its repeat was told of the expired use. `Once` now records it as a request of unknown content, which matches any other.
One more key would have done, but each repeat would then have had to ask for two.

**Earlier libraries.** A new use by the library of `d2c6d7c4` looks just like its repeat, and so does a use without content by that of `c8955f36`: each commits the key alone.
We first answered with the expired use, or took a repeat for a use without content, which confirms any request. The client now answers only if the key's last commit is the one that recorded a request, or is its only commit.
Otherwise it returns an ambiguous `ForgottenError`. A restored cluster's backup keeps only the last commit of a key, so after a second restore "its only commit" proves nothing, and the stores say so to a third kind of probe.

That refuses some requests which used to get the right answer: a mere repeat by the old library, after a restore, and any key without a record after two restores.
Each segment of the log could record the horizon, which would show that a first use had not expired. That needs four new fields, helps no log that exists, and serves only writers that mix two libraries, so we did not build it.

**Amid an upgrade.** The stores of `c8955f36` know only the first kind of probe, and date a restored id just above the backup for the other two. A new client took that for a later use, so a repeat got a timestamp at which nothing had committed.
We saw it on upgrading a restored cluster's capture node first. The client now recognizes the first commit by its start. Until the stores are upgraded, they still answer for the first use of an id that was used twice.
`TestARepeatKeepsItsAnswerWhileARestoredClusterIsUpgraded` runs the real earlier build.

**Cost.** Two more calls to a store for each repeat, and another for a 422 or a repeated 409. A `Once` without content locks three keys, as `OnceFor` does, where it locked one. So at the default limit, one range takes a batch of 8,192 requests of one write each, and no longer 16,384. A tester of the fix showed that, and the changelog has the step. While ids are lost, some of those become 504.

**Tests.** `TestAnIDThatWasUsedAgainAfterItExpiredStandsForItsLastRequest`, `TestAnIDThatAnEarlierClientRepeatedIsInDoubtOnlyAfterARestore` and `TestOnlyAnInheritedCommitOfAnIDGivesWayToTheNext`.
