# A control node that had heard no store answered as if there were no ranges

**Symptom.** After a restart of control, `store drain` printed "store 1 is drained" and exited with 0 while the store held its replica. `abort` said that the
transaction had finished, and `range list` printed nothing.

**Cause.** The directory is not stored, and those answers took what it lacked for what did not exist.

**Fix.** `drain` also waits until every range has a leader. `abort` searches all of its keys whether or not their ranges are known, and a store's refusal to list locks is an error.
A list of ranges waits 3 s for its gaps to fill, and is then a 503 that names the first. Their siblings gave a 409 for "not known yet", and now give 503: `gc` before every range has been
resolved, and `store drain` and `store remove` in the first 5 s without word from a store. `store remove` no longer trusts the last report of a leader that is down.
`status` and the page no longer say that they wait for three stores.

**Cost.** While a range has had no leader since the node started, only the keys on either side of it can be listed. A drain does not end while any range is leaderless.

**Tests.** `TestAControlNodeThatHasHeardNoStoreDoesNotCallOneDrained` in `cmd/rangefeed`. `TestAControlNodeThatHasHeardNoStoreSaysToTryAgain` and
`TestAListOfRangesHasNoGaps` in `internal/control`.
