# Unread replies took a store past 1.5 GiB, most of it garbage

**Symptom.** Clients that asked for values of 4 MiB and read no reply took a store past 1,536 MiB, though it held only 224 MiB of replies.

**Cause.** The collector's percentage was chosen every 2 s, and was 400 for a small heap. The live heap grew to 470 MiB in a tenth of a second, which
then allowed 2.3 GiB. Reads that find no room make gigabytes of garbage a second, so the allowance was used at once. With hundreds of connections
even 100 percent was too much.

**Fix.** The store also sets a soft memory limit: 1 GiB, or half as much again as its live heap. See [client-memory.md](../client-memory.md).

**Tests.** `TestNoClientMakesANodeHoldMemoryWithoutBound` in `internal/lab/hostile`: `unread gets of many keys`, and the two cases `on many connections`.
