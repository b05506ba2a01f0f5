# A look at a feed ended the grace of a consumer that had read on

**Found by** a tester of the fixes.

**Symptom.** Force passed the hold of a consumer whose feed was open beyond the new horizon. Somebody else asked for a feed under its name, and was refused. The horizon then went on to the retention, and the consumer's next acknowledgement was refused.

**Cause.** [A refusal ends the grace](a-forced-gc-stopped-collection.md), since it was taken to show where the consumer had read to. A second reader under the name shows nothing about the first.

**Fix.** Control ignores the refusal if a capture node's latest report has an open feed under that name at or above the horizon.

**Cost.** A reader that is restarted within a second of having read on keeps its 90 minutes.
Control still cannot see a consumer that has read on without its name, or has no feed open, or is not among the 100 furthest behind on its node. A refusal under its name is then taken for its own, and it gets an error and no gap.

**Tests.** `TestALookUnderItsNameDoesNotEndTheGraceOfAConsumerThatIsReadingOn`.
