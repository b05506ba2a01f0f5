# The writers' window

## The problem

Offered two to four times their peak, the writers that users get told their callers of almost no commits. The queue that collapsed was never the stores' own.
It was in a link, which shed transactions filled; in the HTTP gateway, which began each request just as its caller gave up; and in the Go writer's gate, which did the same.
On 400 stores, one starved generator fell to nothing and never came back, and a surge drew 26 million refusals.

## What was chosen

A writer bounds its open calls, and the rest wait unsent (`internal/window`).

- **The size follows Little's law.** Each call that ends says how many could have been open for it to take just the target time. The size is the median of those.
- **The target is the best median seen, plus 500 ms,** or twice that best.
- **The line is served in order until calls must be refused,** and then the newest go first.
- **A shed start is waited out in the writer.** One request in 20 ms asks the oracle for all who wait.
