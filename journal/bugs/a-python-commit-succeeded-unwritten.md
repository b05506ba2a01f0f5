# A Python commit returned normally with nothing written, or half

**Found by** a tester of the clients.

**Symptom.** With one store killed at a time, about one in a hundred successful commits of `tikv-client` 0.0.4 lacked a key, and some lacked all.

**Cause.** The Rust crate under it drops the keys of a range that it cannot look up or reach, and a request with no keys succeeds. Its newest release does the same. No answer of the cluster can cure a request that is never sent.

**Fix.** Stores refuse that client's prewrites by its user agent, so a program fails at its first commit on a healthy cluster. The Python package has a writer of its own, `rangefeed.writer`.
A patched build of the client worked, but would need a wheel for each platform, and has neither TLS nor typed errors.

That left two faults which no store hears of: a commit that reaches none returned normally, and a scan was short after a write in the same transaction. But each transaction needs timestamps.
So control now gives that client none, and does not let it connect, unless every store in service was started with `--allow-unsafe-clients`. The client drops the text of control's errors.
It does show the members that it could not dial, so control names one member, which has no address, and whose name is the message.

The refusal also covers two lesser faults of that client: some large transactions were refused though they were within the limits, and one whose first write was an insert that it deleted again could never commit.

**Cost.** Python and Rust programs stop at the upgrade, even those that only read, until they are changed or the stores get `--allow-unsafe-clients`. The writer needs `grpcio`, has no inserts or locks of reads, and locks its ranges one after another.

**Tests.** `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`, `TestOurWritersAreToldTheTruthThroughKillsPausesMovesAndSplits`, `TestOurWritersCommitWhatTheLimitsAllowAndNoMore`, `python/tests/test_writer.py`, `TestStockPythonCommitFailsIfItReachesNoStore`, `TestStockPythonScanShowsItsTransactionsOwnInserts` and `TestTheRustClientIsServedOnlyIfEveryStoreAllowsIt`.
