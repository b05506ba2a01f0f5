# The baseline

Commit `0bd07b4` is the first in which a commit reached a consumer with its checkpoint and `bench`
measured it. Later versions are compared with it.

The reference load (20,000 commits/s, 9 stores, 3,000 ranges, 2 capture nodes, 3 consumers, fsync on), on a
32-core AMD EPYC VM that ran nothing else, in six runs of 20 s. Every history was clean.

| | Runs | Median |
|---|---|---|
| p99 checkpoint lag, ms | 131, 144, 158, 167, 180, 496 | 163 |
| p50 checkpoint lag, ms | 56 to 64 | 59 |
| Maximum checkpoint age, ms | 171 to 642 | 237 |
| p99 commit latency, ms | 82, 83, 84, 86, 87, 268 | 85 |
| Store CPU per commit, µs | 792 to 828 | 809 |
| Splitting and scattering to 3,000 ranges, s | 0.8 to 1.2 | 0.9 |

The 496 ms run was the first, during which the VM's CPUs waited 79 s in all for the host's. The others
waited 6 to 57 s.

The stores took 16 of the 32 cores. We had guessed about half that. [store-loop.md](store-loop.md) says where it went.
