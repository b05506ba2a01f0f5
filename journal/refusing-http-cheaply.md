# Refusing HTTP writers cheaply

## The problem

HTTP callers with a deadline of 3 s offered a capture node twice what its one core could commit. They were told of 1 to 6% of that peak, and the node did not recover when the load fell.
[The writers' window](the-writers-window.md) did not help, because the queue stood in front of it, in the line where a node's clients take turns at its CPU.

Over HTTP/1.1 each request that waits is a connection. Callers dialled thousands more, gave up, closed them and dialled again, until accepting and closing took the whole core.

Two causes made that worse than it had to be:

- **The line was judged by the least wait of any request.** A node lets a trickle of requests pass without a turn, so one lucky request in each second said that no line stood. In one run the mean wait reached 2.7 s before anything was refused.
- **A refusal cost about 40% of a commit,** and more once its body had been parsed. That is our estimate from a profile, in which Go's HTTP server and the system calls were nearly half of all the time.

## The roofline

Let a refusal cost the share ρ of a commit, and let callers offer k times the peak. A node that answers everybody can then commit (1 − kρ) / (1 − ρ) of its peak.

| ρ | At 1.3 times the peak | At twice | At four times |
|---|---|---|---|
| 0.40, through the HTTP server | 80% | 33% | Nothing |
| 0.16, which is one read and one write on loopback | 94% | 81% | 43% |
| 0.09 | 97% | 90% | 70% |

A commit costs about 160 µs, and the two system calls of a refusal about 25. So **90% at twice the peak is out of reach** while the node's own core is the limit. A request that gets no answer costs more still, since its caller closes the connection and dials another.

## What was chosen

`internal/node/overload.go` replaces the gateway's own check.

- **The line is judged by its length,** measured in what the node serves in 0.4 s. An overload begins when the line has twice that and has not shrunk for 0.4 s. A burst's line shrinks, so a burst is still served in order.
- **A connection that has been refused leaves the HTTP server for a *porch*.** There a request is recognized by its first line and its `Content-Length`, and gets a reply that was encoded once. Anything less plain goes back to the server. A fuzz test compares the two on where a request ends.
- **Connections stay where they are.** They go to the porch while the line is long, and come back only when it is half as long, or after five seconds. A caller's pool reuses each connection as it is answered, so the same ones take the refusals.
- **The porch answers a connection four times a second at most.** It pauses before it reads, so the next request is mostly there, and one read suffices.
- **New connections are accepted eight times as fast,** and go straight to the porch.

## What it gave

These are three runs of each build, in turn, on a quiet machine. The capture node had one core, twelve writer processes had three, and the round trip to the stores was 30 ms. The peak was 4,500 to 6,200 commits a second, from 1,500 callers in a loop.

| Offered | Before | After | Calm again after |
|---|---|---|---|
| 1.3 times the peak | 85%, 57% and 5% | 82%, 78% and 84% | 2 to 3 s. Before, one run had no calm in 10 s |
| Twice | 2%, 1% and 6% | 41%, 60% and 56% | 2 to 4 s. Before, no run had calm in 10 s |
| Four times | 3%, 3% and 12% | 3% in each | No calm in 10 s |

With a peak from only 384 callers, which leaves half of the core idle, both builds carried all of twice that. The checkpoint was never more than 0.6 s old after the change.

At four times, the writers' own cores were full and the node's was almost half idle: the callers could not dial as fast as they wanted to. So that row says little about the node, and the case is open.

From the first two rows, a refusal still costs about 42 µs with its share of the moves, and a commit in an overload about 190. We think that the rest goes to the garbage collector, which scans thousands of waiting connections, but did not measure that.
The parts of the change were not timed apart on the quiet machine.

## What was wrong at first

These were single runs on a crowded machine.

- **The porch alone, under the old test of the least wait,** gave 40%, 0% and 89%. In the bad run the overload was not noticed for three seconds.
- **Beginning whenever the line had grown by 40%** refused a fixed crowd of 900 loops as it started. Their retries then kept the overload going, since the porch held the line at 32. A line that is measured in time serves such a crowd without a refusal.
- **The porch first shared the line for brief reads,** where 660 refusals stood ahead of other clients' pings. It has a line of its own.

## Not chosen

These were reasoned about, and not built.

- **Leaving connections in the kernel's backlog.** That costs the node nothing, but the backlog and the callers' pools both serve the oldest first, and new readers would wait there too.
- **Serving `POST /v1/txn` on the porch as well.** It would make commits cheaper, but needs a second copy of the server's guards.
- **Parsing the body faster,** which is a seventh of a commit. That raises the peak, and not the share of it.
