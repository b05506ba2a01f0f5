# `status` said `ready` and `3 up` from old news

**Found by** a tester of the operator's tools.

**Symptom.** A script that replaced one disk or machine after another, and waited for `ready` and `3 up` before each, destroyed the last copies.

**Cause.** A control node counted as up for half a second after its last hello, and a store for two seconds after its last report.

**Fix.** `status` calls the roll, and counts only answers to questions that were sent after the request. The page and the metrics do the same for `ready`, though a scrape waits only a quarter of a second before it says no.
The stores do not answer in one instant. So each adds up a number for every range that it leads, which comes to 1 over all stores only if each key was looked at once. Control asks up to five times.

**Cost.** With 5 stores and 1,000 ranges, a first version of the roll took a median of 7 ms when idle and 35 ms under 16 writers. It takes a second or two just after a node falls silent. Each roll visits all of a store's replicas, at most ten times a second for each control node. It has not been measured on a large cluster.

**Tests.** `TestTheRunbooksProceduresLoseNothingAndStopNoRange`, `TestANodeIsDownFromTheMomentThatItStops`, `TestARangeThatNoLeaderHasLookedAtIsNotReady` and `TestStatusAllowsNoStepWhileOneMoreFailureWouldStopTheCluster`.
