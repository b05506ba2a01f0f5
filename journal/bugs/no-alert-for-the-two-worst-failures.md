# No critical alert fired when all of control was down, or when a promise was broken

**Symptom.** After 55 minutes without control there were two warnings, one of which said that the stores were on time. A capture node
that found a change below a checkpoint exited, was restarted, and looked healthy.

**Cause.** The critical alerts compare series that only a living control node has. And a process that exits takes its metrics with it.

**Fix.** `RangefeedNoControl` fires on the absence of those series, and capture is not blamed meanwhile. A capture node writes a broken promise into
`broken-promises` in its directory before it exits. Its successors show that in `rangefeed_capture_broken_promise`, for `RangefeedPromiseBroken`.

**Cost.** A capture node's directory may have one more file, and its alert fires until a person removes that. `RangefeedNoControl` also fires if control is well and Prometheus does not scrape it.

**Tests.** Two cases in `deploy/prometheus/alerts_test.yml`, and `TestABrokenPromiseShowsInTheMetricsAfterARestartUntilItsFileIsRemoved` in `internal/capture`.
