# Our writer never sent a large transaction

**Found by** a tester of the core, who narrowed the links of real processes.

**Symptom.** Limit a writer to 50 Mbit/s towards the stores, open it with `client/kv`, and commit 30 values of 1 MB in one transaction. In five tries of five it sent about 150 MB, and after 20 to 27 s reported a write conflict with itself.
With `txnkv.NewClient` the same transaction committed in 6 to 9 s, in three runs of three. One value of 4 MiB at 4 Mbit/s does not commit either.

**Cause.** `send` in `client/kv/stores.go` gives each write two seconds, and one more for each MiB of its own size. A transaction's batches are sent together and wait for each other, so the later ones time out.
They are then sent again, behind their first copies and with the same limit. In the end the transaction's locks outlive their time to live, and are rolled back.

**Fix.** A write of 4 KiB or more also gets the time that all such writes under way need at 2 Mbit/s, up to the stock client's own limit. To repeat it with a longer limit would not do, since the copy waits behind the first while the locks age.

**Cost.** Such a write leaves a store that is cut off from its peers later, by 4 s for each MiB under way.

**Tests.** `TestOurWriterCommitsALargeValueOverANarrowLink` in `internal/lab/conformance`.
