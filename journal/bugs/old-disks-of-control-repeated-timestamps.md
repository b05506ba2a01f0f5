# Old disks of control with slow clocks repeated timestamps

**Symptom.** Control was restored from a backup on machines whose clocks were ten minutes slow. It handed out the timestamps of those ten minutes again.

**Cause.** After a cold start the oracle trusted its own disks and clocks, and served writers before any store could contradict it.

**Fix.** A cold claim is recorded as unchecked, and writers wait until [the stores' memories and clocks bear it out](../../internal/control/oracle/doc.go).

| Not taken | Why |
|---|---|
| Wait for every store's clock | One wrong clock would stop the cluster |
| Wait only for a majority of the roster | Dead stores stay in the roster, and may be most of it. The cluster would then never recover unaided |
| Leap to the stores' clocks | Timestamps cannot go back, so wrong clocks would put commits in the wrong hour for good. A wait ends when they are corrected |
| Keep the state in each process | A single restarted control node would refuse writers while the stores are down, though nothing can have been lost |
| Make `status` and capture nodes wait too | They are needed to find out why stores are missing, and their timestamps name no transaction |

**Cost.** After a cold start with slow clocks, writers wait for about as long as the outage lasted, or until the clocks are right. While most stores' clocks are ahead, they wait until those are corrected or overruled.

**What a review then found,** all since fixed:

- With three of six stores down, a restart of control let none of 16 ranges take a write, where `ee6a5eae` served the 9 that had quorums. The wait for most stores now ends after five seconds if any range has a leader, and 8 of 16 took writes with another placement. A majority was never a proof, since the lost history may have run on the others.
- `kv put` said only "context canceled", because control held its request for longer than the client waited. `status` gave no reason either.
- `/v1/now` and a feed's default `from` did not wait. Capture's other timestamps still do not, so that feeds can resume.
- By reading: a confirmation ended the wait up to 250 ms before the timestamps leapt. And the timeline's first timestamp came from the slow clocks, so a transaction of the lost history could still lock and commit.

**Tests.** `internal/control/cold_start_test.go`. The earlier expected failure had no stores at all, so nothing could have passed it.
