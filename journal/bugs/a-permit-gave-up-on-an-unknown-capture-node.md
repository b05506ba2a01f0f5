# A permit gave up on an unknown capture node

**Found by** a tester of the operator's tools. Just after control had restarted, `permit take --wait` ended with "there is no node". That also failed one rolling upgrade.

**Cause.** Control knows only the capture nodes that have joined since its start.

**Fix.** The asker tries again for ten seconds after a 404. Control could have answered 503 at first, but amid an upgrade it may be of the earlier release. A mistyped name now fails after those ten seconds.

**Test.** `TestAnAskerWaitsForACaptureNodeThatHasYetToRejoinControl`.
