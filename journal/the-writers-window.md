# The writers' window

## The problem

Offered two to four times their peak, the writers that users get told their callers of almost no commits. The queue that collapsed was never the stores' own.
It was in a link, which shed transactions filled; in the HTTP gateway, which began each request just as its caller gave up; and in the Go writer's gate, which did the same.
On 400 stores, one starved generator fell to nothing and never came back, and a surge drew 26 million refusals.

## What was chosen

A writer bounds its open calls, and the rest wait unsent (`internal/window`, with smaller copies in Python and Java).

- **The size follows Little's law.** Each call that ends says how many could have been open for it to take just the target time: those that were open when it began, times the target, over its own time.
  The size is the median of those. That needs no step size, does not lag behind the queue, and is not moved by a dead range.
- **The target is the best median seen, plus a fifth of the call's deadline,** from 0.5 to 1.5 s, or twice that best. If a third as many calls take just as long, the cluster has become slower, and the best is set anew.
- **The line is served in order until calls must be refused,** and then the newest go first. Calls are refused early only after a second in which more came than ended, and some did end. So neither a burst, a stall nor a fixed crowd of loops is refused anything.
- **A call that takes twice the target loses its place,** and one that waits for a leader gives it up at once.
- **A shed start is waited out in the writer.** One request in 20 ms asks the oracle for all who wait.
- **A transaction is not sent while one of its ranges has no leader.** Its other parts would only be locked and dropped.

## What it gave

These are single runs on five cores of a crowded machine, with twelve writer processes and deadlines of 3 s. The margin was then a fixed 500 ms.

| Limit | Before | After | The checkpoint's greatest age |
|---|---|---|---|
| Links of 12 Mbit/s, four times the peak | 0% of the peak | 103% | 0.5 s, against 8 s |
| The writers' and stores' cores, four times the peak | 2 to 49% | 87% | 0.6 s |
| HTTP, twice the peak, while the capture node had cores to spare | 5 to 20% | All that was offered, since the 256 places no longer bound it | 0.4 s |
| HTTP, twice or four times the peak, with the capture node's one core full | 2 to 20% | **0 to 5%** | 0.8 s |
| A burst of 5,000 updates of 50 counters, or control paused for 3 s | Did not recover on crowded cores | All of the load again | |

On a quiet machine one more run of HTTP at twice the peak carried all that was offered, with the node's core three quarters busy.

The HTTP case with a full core has [an entry of its own](refusing-http-cheaply.md).

Python and Java were later offered three times their peak over narrow links, once each on the crowded machine. Callers were told of 102% and 99% of the peak within their 3 s, and both were calm again after 2 to 3 s.

## What was wrong at first

- **A fixed margin of 500 ms was too small for 400 shared machines.** Their median swings between 200 and 600 ms with no queue that a writer could shorten, and the cluster carried 237,000 of 250,000 a second, where it had carried all.
  The margin now follows the deadline. With that, the next point and changes to the oracle's shedding, 400 stores carried all of the steady load, and 368,000 a second of 375,000.
- **The line for shed starts had the very fault that the window cures.** It asked for its oldest callers, who had given up by the time of the answer: in a model, none of 1,000 admitted timestamps a second was used. It also fell back to asking for 32 after one empty answer,
  and under a steady load was never empty, so never ended. On 400 stores that deepened the oracle's own cuts, down to 2,000 commits a second.
- **"Fewer calls are still slow" does not show that the cluster is slower.** At the start of an overload the window is several times too large, and a third of it is still slow. Twelve writers then took 800 ms for their best. The times must also be alike.
- **A window that shrinks lets in fewer calls than come,** even from a fixed crowd of loops. That passed for an overload, and the refusals then kept it up. It now compares with the calls that end.
- **A first size of 256 delayed a burst of slow updates by a second.** It is 1,024, and 256 in Python, where each costs more.

## Not chosen

These were reasoned about, and not built.

- **Refusing every call that has waited for 250 ms,** as a first trial did. It breaks programs that start many thousands of writes at once and wait for them.
- **Always the newest first.** It starves a fixed crowd of loops that is larger than the window.
- **Replacing the gate of `kv.Open`.** Nothing tells when a transaction of TiKV's client ends, so that keeps its gate, which goes by the runnable goroutines.
- **Taking out the stores' limiters.** Stock clients still need them all.
