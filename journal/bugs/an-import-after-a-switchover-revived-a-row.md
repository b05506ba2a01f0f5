# An import after a switchover brought back a row that had just been deleted

**Found by** an outside test of the operator's procedures.

**Symptom.** The application deleted a key, a new standby was promoted, and an older dump was imported. The row came back with no error, though the manual says that a deletion is remembered for `--gc-ttl`.

**Cause.** A backup has no deletions, so the new cluster's history begins at its backup.

**Fix.** The status says when that backup is younger than `--gc-ttl`, and a missing key then needs `--existing`. `gc --force` is left as it was, since the operator has asked for that history to go.

**Test.** `anImport` in `TestANewClusterHasEachFactOrKnowsThatItIsMissing`.
