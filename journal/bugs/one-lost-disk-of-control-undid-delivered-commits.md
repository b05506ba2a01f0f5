# One lost disk of control undid commits that the feed had delivered

**Found by** an outside test of the log of decisions.

**Symptom.** With the log on, the feed delivered changes and a checkpoint above them, and the stores later rolled 9 to 44 of about 6,000 back. Two of control's disks and all of the stores' were sound. A consumer that resumed with its history got `history_diverged`, and one with a bare timestamp kept rows that had never committed.

**Cause.** A stamp was on the oracle and on one peer, and no store had applied it. The peer came back with an empty disk, and the oracle was away for over five seconds. The next oracle then gave up on it, began a timeline, and recorded an end of the log that lacked the stamp. That end bound all later oracles, even once the old one was back with the stamp.
We had [chosen this](../the-log-of-decisions.md) for its availability, and overlooked that it lay inside the fault model. The model of the copies had no step for it, since its successor never gave up.

**Fix.** A segment stays open until its end is certain. Meanwhile a question about it is answered with "ask again", so it holds up no other question, and each other segment ends by itself. After five seconds `status` names the node that is awaited.

- An open segment is dropped once it is settled. So nobody is awaited unless some part is really in doubt.
- The way out for a node that is lost for good is the usual one: an empty node at its place. That may be a second lost disk, so a timeline then begins, and positions are checked.
- A segment that has ended is awaited in the same way if the oracle lacks its batches. That had the same five seconds.
- A node that has caught up counted as sound before it had synced what it was sent. It now counts only afterwards, and `status` gives that reason, where it used to blame the node's address.

**Options that lost.** The oracle could answer at once with the stamps that it does find. But any part in doubt holds the checkpoint, so that would only free some keys, and it needs a second rule of durability. It could also ask the capture nodes for their stamps, but they can show only that a stamp exists, and never that it does not.

**Cost.** After this double fault, the parts in doubt and the checkpoint wait for the old oracle's node, where they waited for five seconds. Nothing changes after a single fault.

**Tests.** `TestAStampOutlastsOneLostDiskHoweverLongItsOtherHolderIsAway`, and the four tests after it. The model has the rule `UncertainEndWaits`. `TestSeedsWithInquests` runs the real rule with real stores and the real join, and catches the planted bug `uncertain-end`.
`TestANodeThatHasJustStartedIsNoWitnessOfTheEndOfASegment` had a case that demanded the wrong verdict, which the first of those tests replaces.

The new faults failed seeds 131 and 135 with "a guard is false", and that was the audit's mistake. An oracle had logged a stamp in the batch that stops its log, and was lost before it named the gap. The audit knew only of named gaps, but capture is blind wherever no complete batch covers the time. The audit now knows of such stamps, and demands that no bridge spans them.
