# Rolling snapshots

## The problem

A snapshot read one range at a time, in key order, at one timestamp. On four stores that held five times their memory, that gave 17 MB/s in all, and more stores added nothing.
Four partitions together read 16 MB/s, because each copied every value before it looked at the key's hash. At 17 MB/s, 90 TB take 61 days, and the snapshot's hold lapses after three.

Reading in parallel solves only half of that. A destination that takes 100 MB/s needs ten days for 90 TB however fast the stores are, and ten days of garbage cannot be kept for it.

## Options

These were compared on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| Read in parallel at one timestamp | It needs the long hold. It remains as a special case, `until` equal to `from` |
| Read each span at a fresh timestamp, and send only the changes of finished spans | Checkpoints' digests no longer equal an audit, and transactions arrive in part. No billing period that overlaps the load could be closed |
| Read each span at a fresh timestamp, and send all changes | A change can come before its key's row, and the row then repeats it. Flink would count it twice, and PostgreSQL's history would have no previous value for it, and no opening balance |
| **Keep one timestamp for the rows, but read them at fresh ones** | The consumer gets exactly the rows and changes of an ordinary snapshot. It costs one lookup for each change to a key that has not been read yet |

The last is copy-on-write. Call the snapshot's timestamp T, and the feed's checkpoint C. A key that has not changed between T and C has the same value at both, so the stores can be asked for it at C.
Collection keeps each key's last version with its timestamp, so they can tell which keys those are. Any other key's row is the value that its first change after T replaced, and that change is above the horizon when it is sent.
"First" needs no memory: it is the change whose predecessor was written at or before T. So the feed alternates. It sweeps for five seconds at C, and then sends the changes up to the present, each after the row that it replaced.

Sinks needed little as a result. A load takes only the rows from that feed, and now and then the sink copies the changes in the ordinary way, up to where the load has come.
Kafka keeps the sums of those changes in its progress until a topic's first checkpoint. PostgreSQL audits periods during the load, or its second hold would lapse.
Resends do not move the checkpoint, because PostgreSQL and Kafka match their rows by it. That could be lifted, and was not tried.

## Keeping the position small

If each store goes through its own ranges, fast stores run ahead of slow ones, and the finished keys soon have a hole for nearly every range.
So only 128 spans are open. The end of a range opens the next in key order, and only when two spans meet is a new one opened, on the store that has least to do.
`TestASweepOfAnySizeKeepsTheStoresBusyAndItsPositionSmall` runs the real planner in simulated time, with stores whose speeds differ by two:

| | Time, over the least that 96 calls in flight allow | Most spans | Their bounds, with keys of 16 bytes |
|---|---|---|---|
| 150,000 ranges scattered over 400 stores | 1.00 | 127 | 4.1 KB |
| 8,000 ranges, with neighbours on one store | 1.22 | 96 | 3.2 KB |
| 4,500 ranges, unevenly on 12 stores | 1.00 | 128 | 4.1 KB |

The node sends the position *before* the rows that it announces. The position and the last row's key are then exact after any row, so clients need no set of spans, and Go, Python and `curl` resume alike.
A count of rows would have served in place of the key, but could not notice that a restore had taken back the change that a row came with.

At first the changes caught up only after a whole turn. A reader that reconnected more often than that would never have moved its hold. A connection that begins over a second behind now catches up after its first rows.

## Previous values, and the stores' budget

A store read previous values one key after another, in four lookups. With 0.75 ms added to each read that missed the page cache, a live reader lagged by 2.5 s, and a replay ran at 0.2 times the live rate.
Scans also rested for as long as they had taken, including their waits for the disk.

Earlier trials had shown that 64 small lookups bring the live lag to 97 ms, and that 16 lanes alone bring the replay only to 0.71, since the rests remained.
Small lookups each cost a view and an iterator even when everything is in memory. So a lookup now starts with one lane, and adds six whenever a key takes over 100 µs.
The same code serves live feeds of all keys, feeds of prefixes and replays. The budget now charges time on a core, and separately bounds the steps and lanes in flight.
Returning predecessors with the scan of changes was not built: it would not help a replay whose changes come from capture's log.

## Measurements

`rangefeed bench --scenario aged --only previous,replay,snapshot,partitions`, **once**, on 32 quiet cores of an AMD EPYC. Four stores held 2.7 GB each, with 512 MiB, under 2,500 commits a second.
The history was clean, and every row and previous value exact. The changes were not measured one by one. The figures before are from a different rig, on five shared cores.

| | Before | After | Others' lag p99 meanwhile, against 53 ms in calm |
|---|---|---|---|
| Lag p99 of a reader with `before=true` | 2,500 ms | 57 ms | 54 ms |
| Its replay, in times the live rate | 0.2 | 2.95 | **783 ms** |
| One snapshot, MB/s for each store | 4 | 58 | **843 ms** |
| Four partitions together | 4 | 40 | **1,144 ms**, and 8,966 commits failed |

That run was made while the store's loop still read the disk for each insert. A scan probably made those reads slower, and with them the whole store, but this was not traced.
Twelve stores of 1.4 GB read 23 MB/s each. That run says little, since the machine was overloaded before the snapshot began, with a lag of 1.7 s.

Partitions then still cost more than one feed where the disk is the limit. Skipping another partition's key is cheap for the CPU, but its block must be read all the same.
We thought that sharing those reads would need one checkpoint for all partitions, but [it does not](shared-scans.md).
