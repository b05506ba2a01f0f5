# The loop never reads the disk

## The problem

A store's loop read Pebble whenever memory could not answer a command. With the data in memory that took microseconds. On four stores that
each held five times their memory, with 0.75 ms added to each read that missed the page cache, 625 inserts a second a store kept the loop in reads for
58 to 78% of its time. The p99 lag was 1.1 s, and 28% of commits failed.

The loop read in four places.

| Read | Now |
|---|---|
| Whether an inserted key exists, and what became of a key since a transaction began (prewrite, commit, rollback, check of status, expiry) | The request is parked, and a reader looks the key up |
| A range's record, in splits, merges, rejoining, and for any message to a replica that is not loaded | The records are mirrored in memory, without their images |
| Whether a span was empty, before a range deletion, when a replica left or a small snapshot came | The goroutine that gives writes to Pebble looks instead |
| Locks, records and the Raft log at a start | Unchanged, since the loop has not begun. The Raft log is then in memory |

The simulation gives each host an engine that panics if it is read after the start, and `TestTheLoopReadsNoFile` watches a real store's files.

## Staying right while a request is parked

| Option | Verdict |
|---|---|
| Read the keys beforehand, only to warm the cache | Tried first, in 30 lines. Lag fell from 1.8 s to 136 ms at 3 ms a read. But the loop still reads whatever has been evicted, and nothing bounds the readers |
| Hold the keys' latches during the read | Not tried. The commit of a lock would wait for another transaction's disk read, and so would the checkpoint |
| Read again if the key may have changed | Not tried. It never ends on a hot key. With the hashed table of recent writes, it need not end for a prewrite of a few thousand keys either |
| **Add each version that is applied meanwhile to the answer** | Chosen. Versions are immutable, and the answers are a minimum, a maximum and a flag, so they merge in any order |

The answers are dropped if the range gets a snapshot, splits or merges, since versions may then have come without being applied.
Each class of admission has its own readers: 64 for small prewrites, and 8 for each other class. The wait for one counts toward shedding and refusal as the wait for a turn does.

## Filters

Pebble's Bloom filters need a comparer that splits a key from its timestamp. Its columnar blocks are laid out by that split, so old tables would have
needed a second key schema, and older builds could not have read the new ones. Those filters also serve only forward seeks, and our lookups go backward.

Instead each data block has a filter of ten bits a key as a block property, in the index. Tables without it are read as before, and get it when they are next compacted.
A search still reads one index block in each level, which is why `--memory` grows with the data.

One wrong guess: a filter that changes with an iterator's bounds looked safe after reading Pebble's forward seek. The test against the model failed at once on a backward one,
which starts from where the iterator stands and so passed a block that had been ruled out for the previous key. `SetBounds` now makes Pebble forget its place.

## Result

In one run of `aged` on 32 cores, 625 inserts a second a store had a p99 lag of 14 ms, and none failed. On three shared cores, with stores of 1.1 GB and no page cache, it was 100 ms, and none failed.
The figures at the top are from five shared cores and larger stores, and the store's loop was made faster in between. What parking and the filters each gain by themselves has not been measured.
