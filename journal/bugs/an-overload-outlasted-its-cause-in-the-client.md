# An overload outlasted its cause, in the client

**Symptom.** Writers that try each transaction for 10 s offered 15,000 a second to stores that carry about 5,000, and then 3,000. Through `client/kv`, or TiKV's Go client with deadlines, next to nothing committed from then on, while the stores stood idle.

**Causes.** The client's counters and profiles showed three.

- A refused try costs the client nearly as much as a commit, and each of 10,000 open transactions came again every second or two. That filled its core, so those that were let in outlived their locks, and came again too.
- So starved, `client/kv` could not finish a health check in 500 ms, and called stores silent that were replying to it. The client then drops their ranges, and every waiting request asks control by itself. Those look-ups time out, and come again.
- TiKV's client does the same whenever a caller's deadline passes during a request, since it checks the store with the context that has just expired.

**Fix, in `client/kv`.** It holds the refusal of a transaction that was shed for longer the more others wait, so that at most about 2,000 prewrites come again each second, and does not send its rollback.
Any reply counts as a sign of life. A caller's deadline reaches the stock client as a cancellation.

**Cost.** A refused `Commit` takes up to 10 s, unless its context ends first. `errors.Cause` of a deadline can be `context.Canceled`, though `errors.Is` still finds the deadline.

**Tests.** `stores_test.go` and `deadline_test.go` in `client/kv`. `internal/lab/surge` repeats the whole case with `-carry -kv`.
