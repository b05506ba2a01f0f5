# Two copies of a store's disk took its id from each other for over a minute

**Symptom.** All stores were stopped, and then started together with a copy of one's disk. That store and its copy each joined 25 times in 20 s, and nothing could be committed for over a minute. No commit was lost.

**Cause.** [A store that has lost its id joins again](a-store-whose-copy-had-joined-waited-for-ever.md), and did so at once. While its ranges have no quorum, a join begins a timeline and waits out the last one's leases.
The other took the id back during that wait, so neither ever got ahead.

**Fix.** A process that loses its id for a second time waits 2 s before it joins again, and twice as long each time after that, up to a minute. The other then runs, and gets ahead. While its peers are down it has nothing to write, so until they return the two still take turns, ever more slowly.

**Cost.** Such a store is away for that long, even if its copy has been stopped meanwhile.

**Test.** `TestTwoCopiesThatStartTogetherDoNotKeepTakingTurns`. It failed in two of three runs without the fix.
