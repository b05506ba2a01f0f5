# A voter's news of a commit ended the campaign that it voted for

**Symptom.** Of 3,100 elections after a rack's loss, about a dozen took 640 ms where the rest took 100. They set the checkpoint's lag.

**Cause.** An answer to a pre-vote [carries the voter's commit index](leaderless-replicas-never-learnt-a-commit.md). Raft takes such news only from a
leader, so we pose as one, and a candidate that hears from a leader gives up. The vote in the same message was then ignored. The candidate tried
again after 200 ms, which is just how long the voter had agreed to wait. Both stood, split the vote, and waited twice as long.

**Fix.** The candidate begins again before the vote is counted. A voter waits until after the candidate's next try, and keeps its rank while it does.

**Tests.** `TestACandidateThatLearnsOfACommitFromAVoterStillWinsAtOnce`, `TestTwoCandidatesAtOnceDoNotSplitTheVote`.
