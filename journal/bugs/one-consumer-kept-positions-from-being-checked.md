# One consumer kept positions from being checked

**Symptom.** Found by reading. After a restart of the cluster, a consumer with over 2 KiB of prefixes that resumed with other keys got 503 for as long as another consumer liked.
It also did while four other such positions waited for a range without a leader, though none of its own keys were there.

**Cause.** Such a position is checked by a scan, of which a capture node runs four at once. One consumer could have sixteen checks under way, and a made-up history makes each last up to ten minutes. A scan kept its slot while it waited.

**Fix.** These scans queue as snapshots do. A consumer has one at a time, and queues for that before it queues for one of the four. A scan gives up both while it waits for a range.
At first two consumers with the same position still shared one scan, in the queue of whichever had asked first, so the other got 503 for as long as that one's slot was busy. Each now has a scan of its own.

**Cost.** One consumer's positions of that kind are checked one after another. In plaintext that is one address's. Consumers with the same position have it scanned once each. Four certificates that acted together could still fill the slots, each for ten minutes at a time.
That has [since become a minute](a-crowd-of-position-checks-timed-out-for-ever.md), after which a scan goes to the end of the queue, so the others wait only for their turn. `TestConsumersThatKeepAskingForEndlessScansCannotKeepTheSlots` has those four consumers, and a fifth that is served.

**Test.** `TestPositionsOfVeryLongPrefixesThatAreSlowToCheckKeepNoOtherConsumerWaiting`.

The queue could then [use up a check's time](a-crowd-of-position-checks-timed-out-for-ever.md).
