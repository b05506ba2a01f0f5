# One client could take gigabytes from a control or capture node

**Symptom.** 5,000 scans of 3,000 ranges, never read, took a control node to 6.8 GiB and stopped the checkpoint for 7 s. Four requests of 16 MiB took it
to 4.4 GiB. 500 readers that stalled on values of 4 MiB took a capture node with `--memory 512MiB` to 1.8 GiB.

**Cause.** The limits counted connections and a consumer's calls, but never bytes, and a writer had none.

**Fix.** Each client's connection is charged for its calls, requests and unsent replies, and when all together hold too much the largest is closed. See
[hostile-clients.md](../hostile-clients.md).

**Tests.** `internal/node/memory_test.go`, `internal/capture/serve/memory_test.go`, and
`TestLargeScansTakeTurnsAndSmallOnesDoNotWaitForThem` in `internal/control/pd`.
