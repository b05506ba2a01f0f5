# One slow answer from control let a stalled feed send on

**Symptom.** After one slow answer from control, a feed could send 41 MiB with no further word, where it used to stop after 4.

**Cause.** To stop [a slow control from capping feeds](../sequenced-at-size.md#consumers-could-not-read-fast-enough), we had let a [lease](a-capture-node-that-was-cut-off-served-its-log-for-ever.md) cover as many bytes as 500 MiB/s would send during control's last answer.
So one answer that took 60 ms gave every feed of the node 34 MiB, even a feed that had sent nearly nothing. The lease's half second still held. We had wrongly taken that for the only rule that matters, but the limit on bytes is the one that needs no clock.

**Fix.** Each feed earns its own allowance, as TCP's window does. It starts at 4 MiB, doubles whenever the feed has used it before control's answer came, and halves when the feed is slow. It is at most 256 MiB.

**Cost.** A feed that starts at 100 MiB/s under a control that takes 350 ms waits for about five answers, and not one. So the test that allowed it only one wait now measures it after eight answers, and requires 99% of the rate in place of 95%.

**Our wrong guess.** We found this by reading the code after `TestAStalledFeedSendsNothingOfWhatARestoreHasLost` had failed, and took it for the cause without trying the failure's seed.
The test still failed, with one seed in twelve, because its own cursor made batches of up to 20 MiB, which no real one does. Run a failure's seed first.

**Test.** `TestASlowAnswerGivesAFeedThatHasSentLittleNoMoreBytes` fails every time on the old code.
