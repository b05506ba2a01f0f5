# The web page

The page must say why the checkpoint is late, at 150,000 ranges, and while things are broken.

**It does not use `/v1/status`.** That needs a quorum, so that the horizon is never seen to fall. The page is wanted
most when there is none, so it reads what its own node has heard, and keeps time from the oracle's last answer.

**The server folds the map.** The reply has at most 2,000 cells, each the *slowest* of its ranges; a mean would hide
the one range that matters. With 150,000 ranges, 400 stores and ten minutes of history, made up in a benchmark, a
reply is 260 kB and takes 4.9 ms (median of three, on a shared 32-core machine). All open pages share two a second,
and the ranges are not visited while none is open.

**Lag is as of the report's arrival.** Stores tell control their watermark twice a second. Now minus that timestamp
would paint a cluster that is 30 ms behind as anything up to 530 ms. So the time since the report is left out, until
the next one is overdue. The price: within a cell, the slowest range is picked by raw timestamp, so one that is under
half a second late can hide behind a neighbour whose store reported earlier.

**Time to catch up comes from how fast lag falls**, over the last five seconds. Backlog divided by read rate leaves
out what is written meanwhile, and would give a finite answer for a consumer that will never catch up.

Looking at it under load, with stores paused, changed three things:

- One reading a second missed a store's failover altogether. The chart now keeps the worst of four.
- When the whole checkpoint was stuck, every consumer was marked *not gaining*, which blamed the wrong party. A
  consumer is now judged against its capture node.
- A woken store drew a spike that no consumer had seen: [bugs/woken-store-drew-a-false-spike.md](bugs/woken-store-drew-a-false-spike.md).

The picture in `docs/images/dashboard.png` is of a real run, with two of nine stores paused. It also shows a cost of
cross-range transactions: 90 ranges have no leader, and many more are late, most likely behind locks whose primaries
are in those 90.
