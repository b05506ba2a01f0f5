# A commit ten years ahead blocked its key for good

**Symptom.** A store accepted any `commit_ts`. Every later transaction on that key then met a write conflict.

**Cause.** Nothing compared a client's timestamps with the oracle's.

**Fix.** Each command says the highest timestamp that it would store or act on. If that is over 250 ms ahead of the latest fence, the store waits for two more fences and then refuses it.

**Tests.** `replica/liar_test.go`, `lab/hostile`, the simulation's liar, and `verify --hostile future`.
