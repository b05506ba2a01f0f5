# A store with an old disk voted, and acknowledged commits were lost

**Symptom.** Stores 1 and 2 committed while 3 was away. Store 2 came back with an old disk while 1 was down, and elected a leader with 3. Of 418 acknowledged commits 417 were gone, a checkpoint
passed them, and when store 1 returned the replicas differed with nobody noticing. The documents excused a disk that was "under a second" old, but it could be of any age.

**Cause.** A store stopped waiting for a witness as soon as it suspected it. Control heard its count of synced writes only from the store itself, so a store that was cut off from control could lose
any amount unnoticed. And a witness said nothing of a range that was idle, or that the old disk had never had.

**Fix.** One rule, in `replica/witness.go`. After any start but a store's first, a replica takes no part in Raft until it has asked a majority of the voters without itself, old and new, for their terms, the ends
of their logs and their members. Any quorum that it was in had another member, whose disk is whole and who is among those. It then takes the highest term, casts no vote in that term, and until it has caught up
votes as if its log were as long as theirs. No timer ends the wait.

- Every replica answers, proven or not, so two cannot wait for each other. One that has been destroyed says so, and vouches for nothing.
- A witness is excused only while control calls its disk lost, in a view that is no older than this store's start. That ends when it returns, and once no range has it.
- A range that is new since the start needs no witnesses, or one failure would stop it. A split that no witness had in its log shows that, and so does a peer's highest range id.
- A question is repeated only after the peer has echoed a later probe, so that tens of thousands of them cannot pile up.
- A store answers `/healthz` only once the peers that are up have answered it, which makes a rolling restart safe.
- The call that checked a disk with every peer before the start is gone, with the 3 s lapse and the tails that peers pushed.

**The counts stay,** since timelines rest on control's, and peers' often give away two old disks. But a peer that shared no range with a store could retire it long after it had caught up, perhaps in the middle of
another disk's repair. So a store now tells its peers the last incarnation in which all of its replicas had caught up, and counts from before that are void.

**What failed.** Holding back only the vote passes the obvious tests, and is unsafe: a leader that was deposed unawares needs no vote, and the old disk went on supporting it.

**What no rule can catch.** A machine that is put back with its memory makes no start. To itself, and to every peer that missed the lost time, it has only been paused, and a paused store must go on. It is caught
if a peer echoes a probe that it has yet to make, or sees its count fall. And if a witness's disk is lost while another is old, nobody is left who knows. A witness that the range left during the lost time [needed a further rule](an-old-disk-and-a-witness-that-had-left.md).

**Cost.** A range stops, although a quorum is up, [after three pairs of failures](../../docs/guarantees.md#when-the-cluster-waits-for-you). It lasts until the absent store returns, or an operator gives it up.
The frames and control's protocol have changed. A restart costs one question to each other voter for each replica. These are medians of three runs
of `TestOrdinaryRestartsWaitForNobodyWhoIsAway` on a quiet machine of 32 cores, before the rule and with it:

| | 150,000 ranges on 6 stores | 3,000 ranges on 100 stores |
|---|---|---|
| From starting a rack until it is healthy | 1.8 and 2.5 s | 0.47 and 0.61 s |
| From starting all stores to a commit's checkpoint | 13.9 and 13.6 s | 1.5 and 1.7 s |
| From one store's death to a commit's checkpoint | 2.6 and 2.6 s | 0.29 and 0.29 s |

Calm lag did not change. At the reference load on such a machine, its p99 was 81 ms before and 74 ms after.

**Tests.** `old_disk_test.go` in `store` and in `store/replica`, `replica/proof_test.go`, `conformance/one_old_disk_test.go` and `conformance/witnesses_test.go`. The simulation sets disks back by any
amount with every witness away, and five bugs are [planted](../planted-bugs.md) in the rule.

Four tests restarted a store while another was away for good, and now tell the stores that it is lost. `TestARecoveryPeerThatIsLostIsNotWaitedFor` replaces the test of the lapse, which expected the unsafe behaviour.

`TestAnOldDiskAndALostWitnessLoseNoCommitInSilence` shows what no rule can catch, and is marked as expected to fail.
[The record of histories](../two-histories.md) does not help: in both, every disk and process that is left is one that the true history had too.
