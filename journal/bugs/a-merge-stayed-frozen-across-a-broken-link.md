# A merge stayed frozen across a broken link

**Found by** a tester of the core.

**Symptom.** The link between two stores was broken, and the third was stopped amid merges and restarted. One range took no request and held the checkpoint until the link was mended.

**Cause.** The stopping store had handed the two ranges of a merge to the two stores that could not hear each other. Each leader reads the other range from its own store's replica, so the frozen one never learned that the merge had been aborted.

**Fix.** A leader whose range is in the same merge at two upkeeps in a row, which are two seconds apart, hands it to a voter that it hears. That one hears both.

**Cost.** A merge that cannot end for another reason changes its leaders every few seconds.

**Tests.** `TestAMergeEndsThoughItsTwoLeadersCannotHearEachOther`.
