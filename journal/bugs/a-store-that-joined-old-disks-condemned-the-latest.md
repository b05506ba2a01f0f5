# A store that had joined control's old disks condemned the latest

**Found by** our check of every promise.

**Symptom.** After a power cut, control was started by mistake on disks that were 8 s old. They ran for 15 s, and a store with an empty directory joined them. The other stores came up, and the old disks stopped, as they should.
The latest disks were put back, and the new store made those stop for good too. No answer was wrong.

**Cause.** The new store had heard revision 85, and the latest disks had about 55. A later revision counts as proof of a setback, in whichever history it was heard.

**An attempt that failed.** We only refused a node whose timeline control has never had, and did not count its revision. The latest disks then served.
But any restart of all of control begins a timeline, so disks from before one have never had the timeline of any store either. They no longer stopped, and went on handing out timestamps and taking acknowledgements.
`TestControlStopsForGoodWhenANodeShowsThatItWasSetBack` failed. That is the usual way to be set back, and this bug needs old disks that run for longer than they are old, so we undid it.

**Fix.** A node with a later revision stops control only if it has also heard a later settled timestamp or horizon, since those rise only while every range works. At a tie, control must know the node's first timeline. Any other node is only refused.

If a whole copy has worked for longer than the latest disks did, one of its stores still stops them. That mirrors a real setback, so no rule can tell them apart. The message now names a timeline, and `rangefeed control --abandon-timeline` lifts the stop.

**Cost.** Old control disks that have settled something with most stores are no longer stopped by a later one, which they only turn away.

**Tests.** `TestAStoreThatJoinedOldDisksDoesNotCondemnTheLatest` and `TestAnOperatorLiftsTheStopThatAStoreOfAGivenUpHistoryHasCaused`.
