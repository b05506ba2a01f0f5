# Import checks first, and keeps no progress

The only way to bring data in was to write a loader. [`rangefeed import`](../docs/import.md) is that loader.
The options below were weighed by reasoning, and only the chosen ones were built.

- **It reads the file twice.** One pass would allow pipes, but a bad row would leave half a file in the feed.
  The first pass took 0.8 s of 17.7 s, and also gives the split keys and the total for the time left.
- **It resumes by comparing.** Each transaction reads its keys and writes those that differ. A progress file would save the reads,
  but can go stale or belong to another cluster, and cannot tell whether a commit in flight succeeded.
  The price is that a second run reads everything, and [must tell what an application has changed since](bugs/import-forgot-deletions.md).
- **It refuses repeated keys.** Parallel transactions would otherwise choose the winner by chance. The check sorts a 64-bit hash of each key,
  and reads the file once more if two agree, so a collision costs only time. A billion rows need 8 GB for the hashes, and more while that list grows.
- **It uses transactions,** so consumers see the rows. Ingesting files into a new cluster is not built.

## Rates

These are single runs of 400,000 rows of about 200 bytes, with keys in scattered order. Three control nodes, three stores, a capture node
and the command shared four cores of a busy machine, with their data in memory. The eight writers and their batch size were not tuned.

| Run | Time | Rows a second |
|---|---|---|
| JSON lines, into empty keys | 17.7 s | 22,500 |
| CSV, resuming after a SIGKILL at 49,152 rows, with a store killed 8 s in and tests running on the same cores | 32.8 s | 12,200 |
