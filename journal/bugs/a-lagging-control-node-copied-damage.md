# A lagging control node copied damage, and helped to outvote the sound one

**Symptom.** One node's database had lost a record, and every checksum was right. All three restarted. The third lagged, so the damaged node sent it a copy of the database. The two
then agreed, the sound node set its data aside, and a consumer's hold was gone.

**Cause.** Only the comparison with peers could see such damage, and it took a copy for a second witness.

**Fix.** A database now shows by itself that a write is missing, before etcd starts on it. So no vote is needed, and a lone node notices too.

- Each revision writes one record, and etcd counts each record's writes. The counts must add up to the last revision.
- That leaves the last writes. Each names the revision that it replaces, so none that the log has as applied may name a record's present one. A node that was sent a copy, and has no log of it, notes the copy's revision.
- A node that began ahead of its log looks again once it has caught up, unless a peer agrees with it.
- A copy from the leader must pass the checks of a start before etcd sees it, since the leader may have been damaged while it ran. Every node also checks its records every two seconds, so such a leader gives way.

**Found in review.** That check reads only the records. A leader whose list of members was damaged while it ran sent copies for ever, and each was refused, so the third node never caught up.
A node that refuses a damaged copy now asks for the lead to pass to the other node, at most every ten seconds. The damaged one finds out at its next start.

**Rejected.** To refuse copies from a node that no peer has agreed with would leave two nodes that differ, and a third that can never catch up. To call a database damaged
because it is ahead of its log is wrong: a follower may apply an entry before it has saved it.

**Cost.** A start reads the log once more. A copy is written to disk twice.

**Tests.** Those of `internal/control/quorum/copied_damage_test.go`.
