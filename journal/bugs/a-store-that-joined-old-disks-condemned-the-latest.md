# A store that had joined control's old disks condemned the latest

This is open.

**Symptom.** After a power cut, control was started by mistake on disks that were 8 s old. They ran for 15 s, and a store with an empty directory joined them. The other stores came up, and the old disks stopped, as they should.
The latest disks were put back, and the new store made those stop for good too. No answer was wrong.

**Cause.** The new store had heard revision 85, and the latest disks had about 55. A later revision counts as proof of a setback, in whichever history it was heard.

**An attempt that failed.** We only refused a node whose timeline control has never had, and did not count its revision. The latest disks then served.
But any restart of all of control begins a timeline, so disks from before one have never had the timeline of any store either. They no longer stopped, and went on handing out timestamps and taking acknowledgements.
`TestControlStopsForGoodWhenANodeShowsThatItWasSetBack` failed. That is the usual way to be set back, and this bug needs old disks that run for longer than they are old, so we undid it.

The two cases mirror each other: each set of disks meets a store that has heard more, in a timeline that it lacks. A store could also remember its first timeline, which would tell one that was new.
It would not tell one that had been down since before the copy, and then joined the old disks. We have not tried that.

**What to do.** Copy the latest directories before you start them, and keep such a store stopped until it has an empty directory.

**Test.** `TestAStoreThatJoinedOldDisksDoesNotCondemnTheLatest` is an expected failure.
