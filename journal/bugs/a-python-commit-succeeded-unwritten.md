# A Python commit returned normally with nothing written, or half

**Found by** a tester of the clients.

**Symptom.** With one store killed at a time, about one in a hundred successful commits of `tikv-client` 0.0.4 lacked a key, and some lacked all.

**Cause.** The Rust crate under it drops the keys of a range that it cannot look up or reach, and a request with no keys succeeds. Its newest release does the same. No answer of the cluster can cure a request that is never sent.

**Fix.** Stores refuse that client's prewrites by its user agent, so a program fails at its first commit on a healthy cluster. The Python package has a writer of its own, `rangefeed.writer`.
A patched build of the client worked, but would need a wheel for each platform, and has neither TLS nor typed errors. A commit that reaches no store at all still returns normally, and is a known issue.

**Cost.** Python and Rust programs that write stop at the upgrade, until they are changed or the stores get `--allow-unsafe-clients`. The writer needs `grpcio`, has no inserts or locks of reads, and locks its ranges one after another.

**Tests.** `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`, `TestOurWritersAreToldTheTruthThroughKillsPausesMovesAndSplits`, `TestOurWritersCommitWhatTheLimitsAllowAndNoMore` and `python/tests/test_writer.py`. `TestStockPythonCommitFailsIfItReachesNoStore` is expected to fail.
