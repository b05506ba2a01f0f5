# No merge could end where every store was slow

A merge was called off 300 ms after it began, and it needs several syncs in a row. On a machine so busy that
many timestamps took 200 ms, every attempt was called off for 20 s. We first suspected the batching of
acknowledgements and commits, but a range that is merging uses neither. Syncs of 120 ms on all three stores
are enough to reproduce it.

A merge now also gets five times as long as its first entry took to commit, up to 2 s in all. That entry needs
only a majority, so one stalled replica still costs the checkpoint only 300 ms. Doubling the limit after each
failed attempt would have lost that bound. `slow_merge_test.go` in `internal/store/replica` tests both cases.
