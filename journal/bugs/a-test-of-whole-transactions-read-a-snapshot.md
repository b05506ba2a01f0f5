# A test of whole transactions read a snapshot

**Symptom.** `TestBilling/TablesMoveInOneTransaction` failed once on a crowded machine: four invoices had no loads.

**Cause.** The test was wrong. It began to read at the sink's first acknowledgement, which comes before the snapshot, and a snapshot may be loaded in several commits.
With `--interval 0` it failed in at least 15 runs of 40, each time while the progress said that the snapshot was loading.

**Fix.** It waits until the progress has a checkpoint. It judges as many commits as before, in the same way.

**Cost.** None.
