# One part in doubt spread to thousands

**Found by** a tester of sequenced commits. Ten seconds after one blind write was sealed beside a range without a quorum, 4,347 parts were in doubt, and a sound range refused writes.

**Cause.** New parts shared the sealed part's keys. They committed elsewhere, had to wait here, and made others wait on their own keys.

**Fix.** A key is not shared once a part on it has been in doubt for 100 ms, or waits for such a part. The second condition is inherited at once. With an age alone, each new sharer would have had 100 ms in which to pass it on. The same run now leaves one part in doubt. Blind writes to those keys are refused and tried again, where they used to wait with an unknown outcome.

**Test.** `TestAPartInDoubtDoesNotSpread`.
