# A move that was called off left a range without a leader after a power cut

**Symptom.** Found in review. A leader proposed to make its range joint and was deposed. Its successor removed the learner, which destroyed itself. The power failed before any voter had saved that the removal
was committed. All stores returned, and the range never elected a leader again.

**Cause.** The deposed leader still had the move in its log, so every restarted voter waited for the members of that move. One was the learner, and a replica that has been destroyed never vouches.

**Fix.** A witness also says the term of the last entry that it has applied. A log that ends in an earlier term has no move that can still be committed, and if one already was, that witness's descriptor shows it.
So such a log's move is ignored. Whoever removes a learner has first committed an entry of its own term, and the removal takes that news to a majority's disks.

**Cost.** An answer is a byte or two longer, and the frames have changed.

**Test.** `TestAMoveThatWasCalledOffKeepsNoRangeFromElectingAfterAPowerCut`.
