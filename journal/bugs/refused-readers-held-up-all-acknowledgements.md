# Refused readers held up every consumer's acknowledgements

**Found by** a tester of the fixes.

**Symptom.** A reader died with its capture node after `gc --force`, and sixteen copies of it kept being refused, while control could not dial one store. Six of another consumer's ten acknowledgements failed.

**Cause.** Such a refusal [asks the other control nodes](a-dead-capture-nodes-feed-kept-a-grace.md) whether they hear that capture node, and their answers [wait for the stores](status-missed-a-control-node-that-could-not-dial-a-store.md).
It asked from inside its change of the horizon's record, for which all other changes wait in turn.

**Fix.** It asks before it begins that change.

**Cost.** None.

**Tests.** `TestRefusalsAfterTheDeathOfACaptureNodeDoNotWaitForEachOther`.
