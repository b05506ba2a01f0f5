# Snapshots of large values outgrew a capture node's memory

**Found by** an outside tester.

**Symptom.** With values of 4 MiB in many ranges, each snapshot took about 64 MiB, so eight took a node to several times its `--memory`.

**Cause.** A snapshot reads sixteen ranges ahead, and asks each for 128 KiB. But an answer can exceed that by a whole value.

**Fix.** A store withholds an answer that is over twice what was asked for. The snapshot asks again once that range's turn has come, and a node has only four such answers on their way at a time. A reader that stalls gives up its place among those with its turn.

**Cost.** A large value that follows small ones, or begins a range, takes one more round trip, and the store reads it twice. Large values are no longer read ahead of their range's turn.

**Tests.** `TestSnapshotsOfLargeValuesStayWithinTheMemory` in `internal/lab/conformance`, and `TestRowsReadNoLargeValueAhead` in `internal/lab/streamtest`.
