# Exported certificates hung the local cluster of `bench`

**Found by.** A tester of the fixes.

**Symptom.** With the exports of [security.md](../../docs/security.md), `bench` said that `RANGEFEED_CERTS` had no effect. It waited for two minutes, and failed with `400 Bad Request`. Its warning about `RANGEFEED_CONTROL` was not JSON under `--log-json`.

**Cause.** Since [it ignores the exported cluster](bench-wrote-into-the-exported-cluster.md), `bench` starts its own. Those nodes inherited the variable, and so wanted TLS from clients that spoke plaintext. `up` starts its nodes in the same way. The warning was given before the log was set up.

**Fix.** The nodes of a local cluster get certificates only from their command lines. The warning comes after the log is set up.

**Cost.** None.

**Tests.** `TestNodesTakeNoCertificatesThatWereExportedForAnotherCluster` and `TestTheWarningOfAnIgnoredTwinIsLoggedLikeAnyOther`.
