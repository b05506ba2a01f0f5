# A test ordered two random timelines

**How it showed.** `TestAPeerThatHasYetToSayWhomItWaitsForKeepsNoTimelineGoing` failed in 28 of 60 runs.

**The cause.** The test took a new timeline to have a greater id than the one before it. Ids are random, so
half of the new timelines have a smaller one. The cluster had begun a timeline, as it should.

**The fix.** The test asks for a different id. No other test orders them.

**The cost.** None.
