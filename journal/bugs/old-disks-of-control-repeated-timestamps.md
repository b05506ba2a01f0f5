# Old disks of control with slow clocks repeated timestamps

**Symptom.** Control was restored from a backup on machines whose clocks were ten minutes slow. It handed out the timestamps of those ten minutes again.

**Cause.** After a cold start the oracle trusted its own disks and clocks, and served writers before any store could contradict it.

**Fix.** A cold claim is recorded as unchecked, and writers wait until [the stores' memories and clocks bear it out](../../docs/control.md#cold-starts).

| Not taken | Why |
|---|---|
| Wait for every store's clock | One wrong clock would stop the cluster |
| Wait only for a majority of the roster | Dead stores stay in the roster, and may be most of it. The cluster would then never recover unaided |
| Leap to the stores' clocks | Timestamps cannot go back, so wrong clocks would put commits in the wrong hour for good. A wait ends when they are corrected |
| Keep the state in each process | A single restarted control node would refuse writers while the stores are down, though nothing can have been lost |
| Make `status` and capture nodes wait too | They are needed to find out why stores are missing, and their timestamps name no transaction |

**Cost.** After a cold start with slow clocks, writers wait for about as long as the outage lasted, or until the clocks are right. While most stores' clocks are ahead, they wait until those are corrected or overruled.
While half of the stores are down and some range has no leader, a cold start also stops the writers of the other ranges.

**Tests.** `internal/control/cold_start_test.go`. The earlier expected failure had no stores at all, so nothing could have passed it.
