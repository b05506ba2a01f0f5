# Hot keys and refusals in status

**Problem.** A store paces the losers on a hot key and refuses what it has no room for, so neither holds the checkpoint.
The page then says that all is well, while some clients are slow. The metrics counted both, but a metric cannot name a key.

**Choice.** Each store works out its own figures over the last three seconds, and sends them in the report that it already
makes twice a second. Control keeps no history of them. So every control node shows the same, one that has just started is right
at once, and they end with their cause. We considered sending counters for control to take differences of, and did not build
it: control would have to allow for restarts and for gaps in the reports.

- **Three seconds**, because conflicts and refusals come in bursts, and someone who runs `status` once should see them.
  The price is that a key is still named for about five seconds after its writers stop.
- **Fifty conflicts a second** is a judgement, not a measured knee. It is an eighth of the pace of replies to one key's losers, so
  a key is named well before its writers are held back. In `bench --scenario hot-key` at 1,000 commits/s on three stores,
  on a very busy machine, `status` named the key in none of the 8 seconds of one looping writer, in 6 of 8 at 400 transactions a
  second, and in 8 of 8 with 1,000 looping writers.
- **Any refusal shows**, since a healthy store makes none. The alerts wait for minutes of them.
- **A monitor is not told the key**, only its range. It already sees where ranges begin, but a hot key tells which account or
  item is busy just now. The page shares one overview among its viewers, so it now keeps one with keys and one without.

**A wrong guess.** The test floods a store with more reads than one connection may have open, and expected `connection_full`.
The main reason was mostly `queue_full`: the reads that the port lets in are still more than admission will queue.

**Limit.** A store reports only its hottest key. A second one on the same store shows once the first has cooled.
