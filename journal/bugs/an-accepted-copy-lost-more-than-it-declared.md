# An accepted copy lost more than it declared

**Found by** an outside tester, as a lead that we then showed on real processes.

**Symptom.** A range's third store was behind, on a narrow link or a slow disk. Of the other two, one was lost, and one came back as an older copy. After `store accept-copy`, a commit was gone that lay before the declared loss, and capture still replayed it.
Even with no lag, a repeated request got 200 for a write that was gone, since its id was in a range that had kept its quorum.

**Cause.** The loss began at the settled timestamp. That rests on the counts of any quorum, which may be the lost store and the lagging one. The command also treated its loss as one of the whole cluster's last moments, though it takes commits from some ranges only.

**Fix.** It declares a loss of some ranges, with no lower bound. So all that guards a recovery of ranges applies: capture sets its log aside, ids are doubted, a backup under way is refused, and sinks record that their destination may differ.
Unlike after a recovery, positions are still checked by their evidence, so `Loss.of_copy` is a field of its own.

**Other options.** Settling could await every replica's count, but one store that control cannot hear would then stop backups and collection, and a store that dies at once would still not be covered.
The copy's own memory of the settled timestamp gives a bound, but it is overwritten once the copy runs, and sinks know a loss of ranges only by its lack of one.

**A wrong turn.** Our first test let the lagging store hear from the copied one. It then refused the copy by its count, as it should.

**Later.** A settled position was still taken, even if it had a lost change. [That has its own entry](a-lagging-voter-let-commits-settle.md).

**Cost.** Every earlier audit needs the loss's id, and requests that may be repeats are refused for `--gc-ttl`, or until `recover ids`.

**Tests.** `TestAnAcceptedCopyLosesNoSettledCommitInSilence` and `TestAnAcceptedCopyConfirmsNoRequestAndNoPositionThatItHasLost`.
