# A leader's disk was set back by one sync, which no witness had seen

**Symptom.** An acknowledged commit was undone, and a watermark passed it. One of 420,000 seeds (593896, at `8688cd3`).

**Cause.** A follower's acknowledgement shows its count of synced writes, so whoever relies on it is a witness. A leader's
acknowledgement to itself shows nobody anything. It committed an entry with one follower, and its disk was set back to just before
that sync while the next frames were still on their way. Every peer was reachable, and none could tell. It then won an
election with the vote of the follower that lacked the entry.

**First fix.** A restarted leader neither voted nor stood while the other voters were alive, for up to 2 s. That left four holes, each
with the follower that had the entry within reach:

- it was slow, or cut off a moment later (seed 285704 of `1915379`);
- the lost sync held the term's first entries, so the old disk did not know that it had led;
- the lost sync held a whole new range, for which the old disk voted as an empty replica;
- the old disk was a follower's, and its leader had restarted and forgotten the count.

**Fix.** In every case the witness lacks the count but has the entries. So its first full frame to a store that has started says where
its logs end, for the ranges that are not idle. That store helps to elect no shorter log, its own included, while the witness
stands for election and for 3 s after. Until a live peer has spoken, it helps to elect nobody in the ranges that they share.
An ordinary restart waits for one exchange of frames, and no longer sits out the election.

We rejected counting the leader's own sync only once a peer has seen it: every commit would wait for the slower follower. We rejected
waiting for a silent witness without end: a power cut looks the same as an old disk, and the witness may be gone for good.

That second choice was wrong, and [has been undone](an-old-disk-voted.md).

**Tests.** `replica/witness_test.go`, five of which lost a commit before. The simulation sets a leader's disk back by its last sync
on purpose.
