# Near the peak, skewed keys did not calm after a store's fault

This bug is open, and no fix has been tried.

**Symptom.** At 20,000 commits a second on 32 cores, the benchmark `skewed` took 44 s to calm after a killed store, and did not calm in the 50 s after a wiped store or a lost rack.
The history was clean, and the checkpoint was never more than 0.81 s old. It is the writers that stay slow. [The figures](../../docs/performance.md#skewed-on-32-cores) are of single runs.

**Likely cause.** The load takes 25 of the cores with no fault. Shed transactions are tried again for ten seconds, and that backlog competes with new work and with control's repairs. We have not told these apart.

**Test.** `TestSkewedKeysCalmAfterARackIsLost`, which is marked as expected to fail.
