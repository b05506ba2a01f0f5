# Races, planted bugs, fuzzing and fresh seeds

**The problem.** About 400 commits of fixes had gone in since the tools that CI leaves out were last run. They were run again, at `d541555`
unless another commit is named, on ten cores of a busy machine. They found no bug in a node or a client.

## The race detector

The tests of 62 packages ran with `-race`, and the nodes that they start were built with it too. That is all of `client`, `cmd` and `internal`,
but for `store/replica`, which has no goroutines, and of `lab` only `streamtest` and `conformance`. Of 805 tests, 801 passed.

- One found [a race in the lab](bugs/a-rig-read-its-nodes-while-one-was-added.md).
- One measures the memory of a call, which the detector enlarges. One gives a thousand joins a deadline. One needs the binary to be named `rangefeed`, and it was not.

`rangefeed verify` ran three times with the detector in every process, and with `--rate 50 --stores 4`. It reported no race.

| Commit | Flags | Result |
|---|---|---|
| `d541555` | `--seed 7301 --overlap 3 --trial=false` | Failed, because verify's own client hid the fates of stray keys from it. `9d89b7e` fixed that |
| `e6be35d` | The same | Passed |
| `e6be35d` | `--seed 7302 --shards 2 --duration 90s` | Only the limit on the checkpoint's age broke, among hostile writers: 44 s, or 12 without what the busy machine took. Without the detector it passed, at `e3ceece` |

At `e6be35d`, the tests of `lab/hostile`, `lab/fault`, `lab/lean` and `lab/oddreaders` ran against nodes with the detector, which reported no race.
Of those 43, only the one that bounds a node's memory failed, since the detector multiplies that.

The sinks were not run against their outside systems with the detector.

## Planted bugs

`make mutants` would have taken hours. So each of [the 171](planted-bugs.md) was planted, and met only the test that its row named, or the simulation
if there was none. That caught 162. Of the rest:

- Four are caught by the named test only in some runs, or by a neighbour of it, and by the simulation within 16 seeds.
- Four are now caught by another test than the one that was named. Their rows are corrected.
- `oracle-keeps-lead` survived in seven runs of nine, because etcd's lead moved by itself. It now has a test of its own, which caught it in six runs of six.

All were planted again at `9b31a07`, with 100 seeds, and [each was caught](planted-bugs.md#the-last-run).

## Fuzzing

Each of the 61 fuzz tests ran for 20 s with one worker: 6.5 million inputs, and no failure. That is shallow for the slow ones, of which two ran under 200 inputs.

## The simulation

No seed failed.

| Test | Commit | First seed | Seeds |
|---|---|---|---|
| `TestSeeds` | `d541555` | 7,200,000 | 6,000 |
| `TestOnPebble`, `TestAWholeClusterIsSetBack` | `d541555` | 7,200,000 | 600 each |
| `TestWithChurn` | `d541555` | 7,100,000 | 5,000 |
| `TestWithChurn` | `e6be35d` | 7,400,000 | 6,000 |
| `TestSeeds`, `TestWithChurn` | `e3ceece` | 7,500,000 | 6,000 each |
| `TestAWholeClusterIsSetBack` | `e3ceece` | 7,500,000 | 600 |
