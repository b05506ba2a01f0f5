# A power cut in the middle of a move left a range without a leader

**Symptom.** One seed of the simulation with churn in over 5,000 left a range stopped for good, with all of its stores up.

**Cause.** The range had just become joint. After the power cut the incoming voter had the longest log, and did not know that the move was committed, so it never campaigned. The others knew, and had restarted, so they would
elect nobody with a shorter log. A pre-vote would have told it, but none of them sent one.

**Fix.** A question to a witness says what the asker knows to be committed, as a pre-vote does. A learner without a leader applies that much.

**Cost.** A question is about ten bytes longer, and the frames have changed.

**Test.** `TestAnIncomingVoterWithTheLongestLogLearnsOfItsMoveAfterAPowerCut`.
