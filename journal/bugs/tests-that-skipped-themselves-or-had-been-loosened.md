# Tests that skipped themselves, or had been loosened

**Symptom.** A review of the tests' history found some that could pass without having tested what they name.

| Test | It was | It is |
|---|---|---|
| Three suites of attacks in `internal/lab/hostile` | Run only with raised limits on locks | Run at the defaults, and again with raised limits where locks matter |
| `TestTimestampsFromTheFutureAreRefused` | Skipped on a slow machine | Tries again with a new timestamp, and fails after four |
| The test of `up` | Skipped if the default ports were taken | Waits for them, and then fails |
| The tests of stuck disks and of who dials a node | Skipped if the kernel lacked something | Fail, unless `RANGEFEED_SKIP_UNSUPPORTED` is set |
| `FuzzStoredProgressIsRefusedOrResumedFromExactly` | Did not judge a sink with a load or dead letters | Judges every input that is accepted |
| The test of the benchmark's script, and the steps of the README and the tutorial that use `curl` or `make` | Left out in silence without those programs | Fail in CI, which installs `curl`. Elsewhere they are still left out, since `make test` must pass with nothing but Go |
| The brawls in `internal/lab/hostile`, the workloads of the sinks' tests, and those of `internal/capture/serve`, among others | Made random choices with no seed | Log a seed, which `RANGEFEED_SEED` gives again. Identifiers, addresses, filler bytes, benchmarks and the uniform keys of `internal/lab/surge` still have none |

**Cost.** About a minute of `make test` on two cores.

**Left.** The writer `largest` still plays only in the longer runs. We put it back, and on two cores with two busy loops its ten consumers were 20 s behind, of which the machine
accounted for 17: that is [the known issue](large-transactions-committed-together.md), and would fail the suite by chance.
On two idle cores it later failed in one of two runs, with consumers 15 s behind, and in three of three when it played alone.
`TestTheLargestTransactionsDoNotHoldTenConsumersOnTwoCores` in `make test-integration` shows that as an expected failure. The overloaded subscriber keeps its slices of a second, [for the reasons given](the-overload-test-depended-on-its-seed.md).

## Five more that had become weaker

The first three changed when a full store began to honour every time to live, [which was a fix](one-writer-used-up-the-reserve.md). Their old limits were met only by rolling back locks before the time that had been granted.
They stay as they are, and `quota_patience_test.go` in `internal/store/replica` has each old limit twice: where the store keeps it, and as an expected failure where it does not. The README has one entry for those three failures.

| What had changed | What passes at the old limit | What does not, or is left |
|---|---|---|
| `TestAWriterThatHasGoneDoesNotKeepAStoreFullButALiveOneIsSpared` allows 61 minutes, and allowed 70 s | Locks that were granted a minute keep a large transaction out for under 70 s | Locks that were granted an hour keep it out for longer |
| The transaction of `tryPut` asks to live for 20 s, and asked for an hour. That is weaker where it must get in, and stricter where it must not | A store that one writer has filled takes a small transaction of an hour | One that a writer has filled by passing for many still refuses it after 8 s |
| `TestAWriterThatPassesForManyDoesNotKeepTheReserve` allows 24 s and more, and allowed 8 | Locks of 5 s keep the reserve for under 8 s | Locks of 20 s keep it for longer |
| The simulation's odd seeds have certificates, so 1,000 seeds ran in plaintext where 2,000 had | `TestOddSeedsInPlaintext` runs the first 250 of them again without | `make test-integration` runs the other 750, in about two minutes of CPU. The odd seeds of the other runs, such as those on the real engine, still have only certificates |
| The tutorial brings `store1` back, so its audit and its sinks ran with every store up | `TestTheTutorialsAuditAndSinksWorkWithAStoreDown` kills that store again, and takes all the remaining steps | It runs only in `make test-integration`, where the sinks' systems are |

**Cost.** About 45 s of CPU in `make test`, and 37 s of `make test-integration`.
