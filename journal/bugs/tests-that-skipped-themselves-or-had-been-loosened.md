# Tests that skipped themselves, or had been loosened

**Symptom.** A review of the tests' history found some that could pass without having tested what they name.

| Test | It was | It is |
|---|---|---|
| Three suites of attacks in `internal/lab/hostile` | Run only with raised limits on locks | Run at the defaults, and again with raised limits where locks matter |
| `TestTimestampsFromTheFutureAreRefused` | Skipped on a slow machine | Tries again with a new timestamp, and fails after four |
| The test of `up` | Skipped if the default ports were taken | Waits for them, and then fails |
| The tests of stuck disks and of who dials a node | Skipped if the kernel lacked something | Fail, unless `RANGEFEED_SKIP_UNSUPPORTED` is set |
| `FuzzStoredProgressIsRefusedOrResumedFromExactly` | Did not judge a sink with a load or dead letters | Judges every input that is accepted |

**Cost.** About a minute of `make test` on two cores.

**Left.** The writer `largest` still plays only in the longer runs. We put it back, and on two cores with two busy loops its ten consumers were 20 s behind, of which the machine
accounted for 17: that is [the known issue](large-transactions-committed-together.md), and would fail the suite by chance. The overloaded subscriber keeps its slices of a second, [for the reasons given](the-overload-test-depended-on-its-seed.md). The test of the benchmark's script still skips itself without `curl`.
