# Seeing the lag, and who makes it

## The problem

No metric gave the p99 of the checkpoint lag, or the latency of a commit. A store behind a link of 30 ms each way took the median lag from 18 to 75 ms, and stayed `active` on a green page.
A disk with syncs of 80 ms showed only in its own histogram. `slow` gave no reason, and `status` showed a lag of 120 to 220 ms when the real one was 20, since it showed the age of a report.

## The lag's histogram

| Option | Verdict |
|---|---|
| Sample the checkpoint's age at random moments | An idle cluster rests for 250 ms between fences, and would show that as lag though a change wakes it |
| **Observe each change as it is sealed** | Chosen. It is the number that the benchmark reports, less the way to the consumer |

For some seconds after a change of oracle, timestamps are up to a second ahead of the clocks, and a lag by the clock was as low as −630 ms. So "now" is the later of the clock and the newest timestamp that has arrived. In those seconds the lag lacks the newest change's way from its store.

With the 30 ms link, a consumer measured a median of 70 ms and a p99 of 88 to 97 ms. The histogram had the bulk of those changes between 50 and 75 ms, and nearly all the rest under 100.

## Naming the store

We first meant to name the store that comes last for most checkpoints. That counter is exported, and showed the slow link with 24 of 36 seconds. But some store is always last, if only by 0.1 ms, so a share says nothing of the cost.
The page therefore goes by three times, each against the median store's:

| Time | From | What it found |
|---|---|---|
| How far its watermarks are behind the median store's, averaged over 5 s | Capture's samples of the spread | The 30 ms link, as 62 ms |
| Its syncs | Its own report | The disk of 80 ms, as 82 ms, though that held no checkpoint |
| The least that three quarters of its peers wait for its echo | Their reports | A zone behind 150 ms each way, but as only 41 to 61 ms, and not the 30 ms link |

The echo is the weakest, since it is counted in ticks of 20 ms and an idle store rests between them. It is kept because it alone shows a bad link on a store that leads nothing.

A store that stands out is only shown. Control does not evacuate it for that, since [evacuations have a cost of their own](balance-amid-evacuations.md). An operator can, with `store evacuate`.
