# Measuring lag when writer and consumer have different clocks

**Problem.** Lag runs from an acknowledgement on one machine to a checkpoint on another. A consumer whose
clock is 20 ms slow would take 20 ms off every figure, unseen.

**Options**, weighed on paper; only the last was built.

- *Trust NTP.* Nothing in the result would show when that is wrong.
- *Use the timestamps' physical part as the common clock.* It leaps or stalls when the oracle changes, which
  is just when lag matters, and it counts the commit's last round trip as lag.
- *Use only the timestamps' order.* If the consumer got a lower timestamp than the writer, it had asked
  before the writer was answered. Each such pair bounds the difference between the clocks from one side,
  and that is the only side that could flatter.

Every process probes 20 times a second at random gaps, so that some pairs fall close together. The merge
takes the tightest bound in each 20 s, then the loosest of those against drift, and adds it to every lag.

In `TestNoClockCanFlatterTheLag`, with a 1 ms round trip and clocks 700 ms behind, 900 ms ahead or drifting
by 50 ppm, a true lag of 33 ms comes out between 33 and 38 ms. In one process there is one clock, and nothing is added.

**What the check cannot see.** Counts and digests are per second of commit time. If a consumer stops in the
middle of a second, a change missing from that second shows only if its key is among those kept in full.
Such a run fails anyway, since later commits were never covered.
