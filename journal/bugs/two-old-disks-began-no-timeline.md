# Two stores that were set back began no timeline while the third was up

**Symptom.** Two of a range's stores committed while the third was out of their reach, and both were then set back by a moment. The commit was gone, which two old disks excuse. But a consumer that had
read it was let back in, against promise 13. The guarantees listed this as a restore that cannot be detected.

**Cause.** Control began no timeline as long as any one replica of each range had stayed up, because that one could notice a rollback. It cannot notice what it never heard of.

**Fix.** A store's return ends the timeline unless each of its ranges has a quorum that stayed up without it. A peer that itself still waits to hear from that store does not count.
One that has only just started is given time to say whether it does.
This was already the rule for a store that had lost its disk, so there is now one rule in place of two.

**Cost.** Capture nodes read their last seconds again after two stores of a range were down together, and not only after three. That range was stopped meanwhile in any case.

**Tests.** `TestAQuorumThatIsSetBackOutOfReachOfTheThirdStoreEndsTheTimeline` and `TestAPeerThatHasYetToSayWhomItWaitsForKeepsNoTimelineGoing`.
