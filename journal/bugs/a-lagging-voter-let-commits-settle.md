# A lagging voter let commits pass for settled

**Found by** a tester of [the fix to `store accept-copy`](an-accepted-copy-lost-more-than-it-declared.md).

**Symptom.** A range's third store was on a narrow link. Of the other two, one was lost, and one that control had not heard came back as an older copy. A reader that accepted the loss went on from a position whose last change was gone.

**Cause.** Control settled a timestamp once it had the counts of [any quorum that the leader hears](unheard-stores-passed-for-settled.md). A lagging voter answers, and its count covers none of the commits. A settled position is not checked.

**Fix.** A leader's stats name each peer without which no quorum has what was committed at its previous stats, half a second earlier. While the leader hears that peer, control settles nothing beyond its last count.
So a commit that a copy can lack stays above the settled timestamp, where a position's evidence covers it.
A feed that begins afresh looks back only ten seconds. If its evidence does not reach the settled timestamp, and a copy is then accepted, its position is refused as one that cannot be checked.

**A wrong turn.** That rule at first refused sound readers of other keys too, which a tester showed. One that was resumed amid the outage had its evidence cut to ten seconds, and now keeps all that is unsettled.
And a position in the timeline in which the copy is accepted needs no such evidence, since the copy's ranges have never served in it.

**A peer that has died.** At first control awaited a dead peer too. A tester saw what that does beside a full store, which stays behind until garbage is collected: collection and backups need the settled timestamp, so they would wait for good.
So a dead peer is not awaited, and its uncounted writes can be settled and then lost.

The oracle's record therefore has a second timestamp, `counted`. It follows the settled one, but stands still while a leader needs a peer that it does not hear, until every range has been resolved beyond the last such report.
It also stands still while any store runs a build that names no needed peers, and under a control node that does not know it. So it is a fact on record, and no absence is taken for proof.
`accept-copy` lowers the ended timelines' settled timestamps to it. A position beyond is then checked by its evidence if that reaches so far, and is refused if not. `TestAnAcceptedCopyOfAStoreThatDiedFirstLosesNoSettledCommitInSilence` shows it.

We first put the uncounted period into the loss, and refused the positions of earlier timelines in it. A unit test showed the mistake: a position names the timeline in which its timestamp fell, so a reader that replayed that period after the loss was refused too.
Leaders could instead relay the counts that they have heard, and control could then refuse the copy. That would leave only `recover ranges`, which checks no position at all.

The command could also declare its loss while the range's third store had yet to hear the copy. If that store then knew of later writes, the copy set its data aside, and the range stayed down.
The command now waits for that store's answer, and its refusal names `recover ranges`. `TestACopyIsNotAcceptedBeforeTheThirdStoreHasAnsweredIt` follows that advice.

**Other options.**

- Refusing every earlier position would cost each sink its destination, though as a rule nothing is lost.
- Checking the evidence of settled positions too would catch only the last seconds' changes.
- The time of the copy's last count is a true bound, but a store that was down for a minute would then have every reader refused.
- Awaiting every voter's count would stop backups and collection whenever control misses one store. So would naming each peer that lags, once some store is dead and another nearly full.

**Cost.** One field in the stats, and a visit twice a second to each led range that has been written, or in which a voter is behind. While control does not hear a running store and another of its range lags, backups and collection wait.
Leaders of an earlier release name nobody.

**Tests.** `TestAnAcceptedCopyLosesNoSettledCommitInSilence`, `TestALeaderNamesThePeersWithoutWhichNoQuorumHasItsCommits`, `TestNoQuorumIsHeardWithoutAVoterThatItsLeaderNeeds`, `TestAFeedThatIsResumedAmidAnOutageKeepsItsEvidenceFromTheSettledTimestamp` and `TestAfterAnAcceptedCopyEvidenceMustReachTheSettledTimestamp`.
