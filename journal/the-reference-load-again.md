# The reference load again

We ran `rangefeed bench --duration 30s` three times each with c8955f36 and with 2ef985bd, in turn, on 32 quiet cores. Every history was clean. Times are in milliseconds.

| Figure | c8955f36 | 2ef985bd |
|---|---|---|
| Lag p99 | 7.7, 7.6, 7.4 | 8.0, 8.3, 8.5 |
| Commit p50 | 14.4, 14.5, 14.5 | 15.1, 15.5, 15.9 |
| Commit p99 | 20.4, 20.5, 20.2 | 21.8, 22.0, 22.8 |
| From sending to checkpoint, p99 | 24.5, 24.6, 24.0 | 26.3, 26.6, 27.3 |
| The stores' CPU for a commit, in µs | 468, 477, 482 | 408, 429, 447 |
| That of the generators and consumers | 78, 80, 81 | 91, 94, 98 |

**The stores use a tenth less CPU, and every p99 is 7 to 9% longer.** Both differences lie outside the runs' ranges.

The two benchmarks do not use the same writer. The older has one of the lab's own, and the newer writes through `client/kv`, as users do. That probably explains the generators' CPU, and may explain some of the time. We did not time the changes apart.
