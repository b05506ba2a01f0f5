# A horizon for each span

This is a design that has not been built.

## The problem

One stopped consumer of a small prefix keeps every key's versions, for up to 72 hours. With `--gc-ttl 3s` and a stopped reader of `rate/`, the stores still had all 100,000 versions under `load/` after 45 s.
At Harborline that would be about 100 TB.

## Two ways round

**Keep the horizon low, and publish a higher one for the keys that nobody holds.** Every read of history must then check the second horizon too. A check that is forgotten gives an answer with changes missing.

**Raise the horizon, and publish the spans that are spared below it.** A check that is forgotten then only refuses. This is the one to build. It needs these steps:

1. A hold records its spans. Today it has only a hash of them. A sink's keys change with its tables, so a sink must report them.
2. `horizon.Advance` passes over such holds, and the notice carries the spared spans with the horizon. The collector already uses only a horizon that came in a notice, so it can take the lower of the two for each range.
3. The stores' reads of changes, rows and previous values accept a start below the horizon within a spared span. The kinds of read that ignore the horizon exist only for changes and sums.
4. Admitting a feed, acknowledging and starting a hold use the horizon of their own keys.

## Why it is not a small change

The word *horizon* is in over 130 files, and it also says what else may be forgotten. Declared losses, timelines and leaps of the clock are all trimmed by it.
A consumer below the horizon would then pass a declared loss without being told, which is a silent wrong answer. A standby opens with its parent's horizon, so it would refuse the consumer after a switchover.
Those uses need the lowest horizon of any span, as a second number, and that separation should come first.
