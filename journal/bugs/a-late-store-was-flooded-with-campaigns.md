# With a rack down, a late store was flooded with campaigns until it was restarted

**Symptom.** After ten slow seconds on one store of 30,000 replicas, its ranges stayed leaderless and its peers campaigned 35,000 times a second, long after the link was well again.

**Cause.** Followers give up a leader whose answers are a second late, but with the third voter down they need its vote. It poked them before it granted that. The poke ended the campaign and reset its
back-off, and another began at once. That kept the store late.

**Fix.** A replica does not campaign again until a quorum has echoed a probe that followed its last campaign. Frames are read in order, so no store ever has more than one of a range's campaigns in its queue.

**Cost.** A second campaign waits for one round of probes, which its back-off already outlasts unless a peer is late.

**Test.** `TestALateLeaderIsNotFloodedWithCampaignsWhileTheThirdVoterIsDown`, which saw 6,711 campaigns for 11 ranges in 20 s.
