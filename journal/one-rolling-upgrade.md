# One rolling upgrade

**The problem.** The binary could run in cluster versions 1 to 4, so about thirty places asked which one was active. They kept commits to two phases, left ids out of backups, and muted what a full follower says.
Each hid a second behaviour that few tests ran, and two known issues existed only below version 3. Those tests posed as the previous release with a linker flag, and none ran a real earlier build beside this one.

**The design.** The binary supports versions 3 and 4. It still opens every directory, and a stopped cluster of an older version goes on at version 3.
That needed no new migration. Raising a version had always only allowed new formats, and readers tell the formats apart by their bytes.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which version does a stopped old cluster get? | 3 | 4. Finalizing is one command, and until then `c8955f36` can still run the cluster |
| What if two of three control nodes are restarted with the new binary? | A node whose directory is below version 3 starts no etcd while a peer answers as a misfit | The handshake alone. The two would form a quorum and take their directories to version 3 for good, beside a third that still served the old stores |
| Who tells the operator to stop all nodes? | The new node, which adds that to an old node's refusal | The old node's words alone, which advise an older binary for good |
| What do the new `backup`, `restore`, `standby`, `demote` and `promote` do with a live old cluster? | One refusal, where they first ask control | Five branches that did without ids |

**Checks that stay.**

- Control refuses an old `promote` that would forget the ids, and an old `standby` that knows nothing of copies. Commands are clients and have no version, so an old one can still be run against a new cluster.
- `demote` refuses a standby whose note says `outdated`, and `promote` a demotion without its ids. An earlier build may have stored either.
- `recover control` still asks for `--files-checked` if the stores' files have no counts, since those are stored too.
- Control still sets `carries` in a survey, which the commands of `c8955f36` read.

**The fields that were added at version 3 after `c8955f36`.** We read what that build does with each. Its control drops `SinkReport.discards` from a report and goes by the count, as it did before.
It ignores `SinksRecord.deleted`, `ArchiveCarried.deleted` and `PeerStats.needed`. Its capture nodes take a loss with `of_copy` for any other from 0. Its stores answer the new probes of an id with the first commit.
In each case a mixed cluster does no worse than that build alone.

**What it costs.** A cluster of `d2c6d7c4`, or one that never finalized its upgrade from there, needs a stop. A cluster of `c8955f36` can avoid that by finalizing first.

**Tests.** `integration/upgrade` builds the four earlier commits. It stops six kinds of cluster and starts them with this build, restores their backups, promotes their standbys,
and runs `verify` while the real `c8955f36` is swapped with this build in both directions. `internal/lab/released` keeps stopped clusters of three of them.

**Planted bugs.** `copy-keeps-settled`, `dead-voter-counted` and `copy-accepted-unanswered` undo the new rules of `store accept-copy`, which the simulation does not run.
The test on real processes caught `dead-voter-counted` in only one run of three. In the one miss that we traced, the lost commit was not settled within the test's 25 seconds, so the position was refused for another reason. The first two bugs therefore have unit tests.
