# A deposed leader ignored the only replica that could tell it so

**Symptom.** A range stayed without a working leader after a disk was lost. One of 450,000 seeds (190067, at `1915379`).

**Cause.** A cut-off leader came back after both of the voters that it knew had left, one by a move and one with its disk.
Nobody answered it, so it never saw a later term. The new voter needed its vote, but a leader ignores pre-votes.

**Fix.** A pre-vote shows its sender's term. A replica that is behind that term moves to it, and so steps down.

**Test.** `TestADeposedLeaderStepsDownForACandidateThatItHasNeverHeardOf`.
