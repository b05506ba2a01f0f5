# Leaders were handed to a store that capture did not hear

**Found by** a tester of the fixes.

**Symptom.** Capture had lost its link to one of three stores, which had given up its leaders. Then the oracle lost its link to another. The checkpoint stood until a link was mended, though the third store could have led every range.

**Cause.** The second store [was told to hand over its leaders](a-store-that-the-oracle-did-not-hear-kept-its-leaders.md), and gave half of them to the first. The oracle now heard two stores, which are too few to find one of them slow.

**Fix.** While a node gives that order for the oracle, it also gives it to the stores that it finds slow because capture does not hear them.

**Cost.** One store of three may lead every range for as long as both links are broken.

**Tests.** `TestAStoreThatCaptureDoesNotHearGivesUpItsLeadersWhileTheOracleMissesAnother` in `internal/lab/conformance`.
