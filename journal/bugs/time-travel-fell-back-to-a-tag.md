# Time travel fell back to a tag

**Found by** a tester of the Iceberg sink.

**Symptom.** On SeaweedFS, a query as of an expired snapshot's time gave an older tag's rows.

**Cause.** That catalog does not cut a table's history where a snapshot is removed.

**Fix.** When the catalog's answer shows such a gap, the sink removes the tagged snapshot and adds it again outside the history, in one update. That left the gap open between two updates, so on SeaweedFS, which the sink knows by its metadata files, it now does both in one. To do so everywhere would change a tag's `committed_at` for nothing. Keeping the next snapshot listed without its files would close the gap too, but users could then tag a state that is gone.

**Test.** `TestSpark/ReadsAnEarlierStateRightlyOrNotAtAll` and `TestSeaweedFS/NeverShowsATagForAnExpiredTime`.
