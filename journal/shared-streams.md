# One stream for all readers of the same keys

## The problem

The goal is 5 million changes a second from a capture node of eight cores to 1,000 readers. [The router](fan-out.md) reached that with values of 100 B, and only 1.0 million with values of 100 B to 8 kB (660 B on average), at a lag of seconds.

## The roofline

Five million such changes are 3.3 GB a second. Each byte must be copied into gRPC's write buffer and into the socket, which is two or three cores' work on loopback. Nothing else need touch it for each reader.
The two other copies that were made for each reader, out of the log and into a message, come to under one core. So the plan of sharing an encoded message could not explain a factor of five. That was the wrong guess.

## What the profile showed

Half of capture's time was in `readPending`. A reader of a prefix may get ahead of the log when another range holds the checkpoint back, and it does so with a pass over all the waiting changes.
A seal that merely waited for a core looked the same. So a thousand readers each made that pass, which left the seal still less time. The node fell into that state within a second, and stayed there.

Two more cliffs lay beside it. A reader that wanted a third of the log left the router and walked every frame, and the busiest tenant's hundred readers wanted just that. And a reader fell off the router once it was 2,048 changes behind, which for those readers was 130 ms.

## What was done

1. In a crowd, a reader does not look past the log's end if the seal that is due will bring it nearly as far.
2. The router keeps one *stream* for each distinct set of keys. Its chunks are only appended to, so readers take slices of them with no lock. A stream may keep as much as all its readers could before, so a hundred readers can be 32 times as far behind.
3. From four readers on, the router copies the changes into the chunks, and broad readers follow it too.
4. A group's workers share one stream, which has each change's slot. A worker copies only its own changes, and adds up the others' digests, which its history needs. It also no longer asks the stores for the other workers' previous values.
5. gRPC is handed the chunk itself, in one message for each batch.

## Figures

These are three alternating runs of `internal/lab/fanout` on 32 cores of an AMD EPYC, with eight for capture. The load offers 5.3 million changes a second. Steps 1 to 4 were measured together, and not each by itself.
The host was crowded during the first pair of runs, in which the machine's cores waited 80 and 160 s for it.

| | Before | Steps 1 to 4 |
|---|---|---|
| Million changes a second, of 100 B to 8 kB | 0.90, 0.65, 1.31 | 2.85, 5.29, 5.30 |
| Their lag at p99, in ms | 2,614, 3,020, 3,246 | 234, 137, 159 |
| Capture's cores | 5.5, 7.4, 7.8 | 4.6, 6.4, 6.7 |
| 1,000 readers of one tenant each: their own p99, in ms | 691, 8.6, 886 | 13.6, 5.2, 5.6 |
| Another reader's p99 beside those, and alone | 17.0 and 16.6, 8.2 and 7.6, 5.3 and 5.4 | 12.9 and 13.8, 5.1 and 6.3, 5.4 and 5.3 |

Step 5 was measured in three more pairs, whose first lost its earlier half to a time limit. The rate was the load's in all of them, 5.0 to 5.4 million.

| | Steps 1 to 4 | With step 5 |
|---|---|---|
| Lag at p99, in ms | 164, 172 | 119, 68, 97 |
| Capture's cores | 6.6, 6.7 | 5.7, 6.2, 6.3 |

In the first three pairs' later halves, eight readers followed 20,000 commits a second for 15 s: the first samples of the Python, asyncio, Java and groups pages word for word, a Go loop, `tail --ack`, a loop over HTTP, and one that slept 20 ms at each checkpoint.
At the end no acknowledgement was more than 0.97 s behind, and most clients send one a second.

## What it costs

- A stalled reader can keep up to three chunks alive, or about 300 KiB, where it held 200 KiB of its own.
- A reader that falls off its stream now loses the notes that it had not taken, and finds those changes again by the index.
- A worker that is behind the log's end, but still within the log, reads and checks all of its group's changes. The index knows nothing of slots.
- Readers over HTTP share the stream, but each encodes its own lines.
