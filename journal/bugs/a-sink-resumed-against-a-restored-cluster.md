# A sink resumed against a restored cluster

**Symptom.** Every directory was copied while the cluster was stopped. Invoice 2 was written and reached PostgreSQL, the
copies were put back, and invoice 3 was written. The sink resumed without a word and went on closing audited periods,
with invoices 1, 2 and 3 in the table and only 1 and 3 in the store. A new cluster at the same address did the same.

**Cause.** A position was only a timestamp, and every cluster has those. Capture had the same fault: its log was marked with the
cluster's id, which a restore keeps.

**Fix.** [A position names its history](../one-history.md). A sink has that checked before it does anything else, even when it has
already reached `--until`.

**Tests.** `internal/lab/conformance/history_test.go`, `TestSinkTouchesNothingOnceTheClusterHasBeenSetBack`, and the
`set-back` fault of `verify`.
