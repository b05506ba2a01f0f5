# A late copy of a commit could give a secondary another timestamp than its primary's

**Symptom.** None seen in a run. It was found by reading, and a script then showed one transaction in the feed at two
timestamps.

**Cause.** A commit at 20 times out, its retry is turned back, and the client commits at 30. If the values are large,
that request commits the primary and leaves some secondaries to the resolver. Now the first request arrives. It found
the primary committed, did not look at when, and committed the secondaries at 20: apart from their transaction, and
perhaps below a checkpoint.

**Fix.** A commit that finds any of its keys committed takes that timestamp for the rest.

**Test.** The last story in `internal/store/txn/testdata/late.txt`.
