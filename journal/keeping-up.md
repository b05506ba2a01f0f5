# Readers that keep up

## The problem

The first sample of each client acknowledged every checkpoint, as its page told it to. A live feed has about 450 checkpoints a second, and an
acknowledgement is a durable write that took 5 to 17 ms. So at 500 commits a second the Python sample was 32 s behind after 40 s, Java 30 s, and Go 23 s after 30 s.
The recipe for exactly once, with a commit of 20 ms, was 125 s behind after 300 s. Our own benchmark never acknowledged, and so never saw it.

Quiet feeds got the same checkpoints. A hundred of them were sent 505,000 checkpoints for 2,576 changes.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Pace checkpoints on the node, for everybody | The lag that the project is built around would become that pace. Kept only for named consumers over plain HTTP, which have no library to help them |
| Let the node merge when its reader is behind | The node cannot tell. A socket holds megabytes, which is over 20 s of small checkpoints |
| `interval` alone | It is an option, and the samples were to stay unchanged. It exists, for readers that want it |
| Acknowledge in the background | Chosen. By itself it cures the samples, but not a program that saves its own place |
| Always merge all the checkpoints that have arrived | A program that takes 10 ms for each change would see no checkpoint for minutes, and after a crash would never get further |
| Hold a checkpoint back by its timestamp, without looking at what has arrived | It needs no read-ahead. But on a quiet feed the next checkpoint is 200 ms away, so it adds lag exactly where there is time to spare |
| Merge what has arrived, for four times as long as the last checkpoint took, and for a second at most | Chosen. A quick program sees every checkpoint as before, and a slow one spends at most a fifth of its time on them while it is behind |

## What each client needed

"Has already arrived" was the hard part, and it differs in each client.

- **Go** reads up to 2 MiB ahead, and counts the checkpoints in its queue. Sinks and a node's relay choose their own checkpoints, and are left alone.
- **Python's `http.client`** returns one chunk at a time, and keeps the line end after it in its buffer. So the client peeks without blocking, and then asks the socket. A reading thread would pay for the interpreter's lock at each hand-over.
- **asyncio** starts a read, and gives it four turns of the event loop. Our first version let that read update the feed by itself, which could have mixed two connections' bytes after a hang-up.
- **Java** has a reading thread, since under TLS `available()` sees only what has been decrypted.

A wrong guess: we expected a quick program never to merge, since four times nothing is nothing. But Python takes as long to decode a checkpoint as an empty loop takes to handle one,
and its own tests saw every second checkpoint vanish. So a program that takes under 0.2 ms gets no merging.

An acknowledgement is built when the program calls for it, and not when it is sent. It says whether a rolling snapshot has ended. Had that been looked up at the time of sending,
a partial checkpoint could have been recorded as a whole one, and a restart would have skipped rows.

## Quiet feeds

A feed of some keys gets a checkpoint without changes every 200 ms. Two kinds of feed are exempt. A reader that merges shards cannot hand out one shard's change until the other
shards' checkpoints have passed it, so it paces after merging. A sink closes its periods by its checkpoints.

## Resuming inside a transaction

A proxy that ends each stream after 15 s never let a transaction of 20 MB pass at 1 MB a second. The node could simply have started at the reader's last key.
But readers use the repeats to notice that a restore has taken back a change, before they hand out another. So the node sums what it leaves out, and sends that sum.
All the readers' checks then stay as they were. The key travels in a header, because an earlier node refuses a parameter that it does not know, and would have ended the feed amid an upgrade.

## What it costs

- A program that is killed gets up to a second more of its changes again.
- A failed acknowledgement is reported by a later call.
- A reader that waits for a quiet prefix to pass a timestamp waits up to 200 ms longer, unless it gives `until`.
- A Go or Java reader that stalls holds up to 2 or 4 MiB.

## The same problem inside the node

A feed sends only under a lease from control, which lasts half a second. With the oracle 150 ms away the answer took longer than that, so each batch waited for a lease of its own.
Batches were one small checkpoint each, and the feed gained 60 ms a second. A feed that has had to wait now joins the batches that are ready, as one that waits for previous values does.
The rule for leases is unchanged, since all of a joined batch has been read by the time that the feed checks its lease.

On a real cluster with a slow control, that alone was not enough: three consumers at 500 commits a second were 17 s behind after 22 s, where they had been 21 s.

## What was measured

These are single runs on a machine that was busy with other tests. We have not run the samples at 20,000 commits a second.

| Reader | Before | After |
|---|---|---|
| The Python, Java and Go samples at 500 commits a second: their checkpoint's age after 30 to 40 s | 23 to 32 s | 2 to 8 ms |
| A program that takes 20 ms over each checkpoint, at 400 changes a second | 125 s behind after 300 s | Level, with 41 checkpoints a second |
| A quiet prefix, with 5 ms for each checkpoint | 10 s behind after 30 s | 10 ms, with five checkpoints a second |
| A transaction of 20 MB through streams of 15 s at 1 MB a second | Never passed | Passed on the second stream, in Python and Java |

At 1,000 commits a second, the samples of Python, asyncio, Java and a group, taken word for word from their pages, all had acknowledgements under 0.8 s old. So had `tail`, Go and a plain HTTP loop.

## Changes as blocks

Python and Java parsed JSON inside JSON, and rebuilt each change's encoding to hash it. They now ask for the encoded bytes. With values of 640 B, on the same busy machine, Python took 3.5 to 4.2 µs a change
and Java 2.0, where both had been measured at 11 to 19. The aims were 3 and 1.5. Python's asyncio reader took 6 to 7.5. Parsing JSON by hand had been tried for Java, and gave under four times the rate.
