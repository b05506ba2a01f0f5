# Calls that had ended held memory, without limit

**Symptom.** With a limit of 16 MiB on clients' memory, one connection made a node hold 76 to 114 MiB within seconds, and that was only where the test stopped. Any role could do it to a store.

**Cause.** gRPC keeps a call until its end is written, and with it a window of whatever the client still sends. The door took a call for gone once its handler had returned.

- A client that left its socket unread could put a whole window into each failed call, which was charged 2 KiB.
- A client that shut its own windows kept each health reply of a store, with its call, for ever. That was charged nothing.
- The same client could put 64 KiB into each stream of timestamps that had ended with a reply unsent, which was charged 8 KiB.

**Fix.** What arrives while a connection's writer waits is charged, up to a window for each call that has ended since its queue was last empty. A store charges for its health replies.
A stream of requests that has ended is charged its window until its replies are written.

**Found in review.** Calls that had been read to their end counted too, though gRPC keeps nothing more for those. An honest client with wide windows, whose replies
filled its link while it sent requests of 1 MiB, was charged 212 MiB in 16 s, and at 256 it would have been dropped. Such calls no longer count.

**Cost.** A client whose replies fill its link without a pause is charged up to a window for each call that fails or is cancelled, until they do pause.

**Tests.** `TestCallsThatHaveEndedCannotBeMadeToHoldMemory` and `TestAClientWhoseRepliesFillItsLinkIsNotChargedForRequestsThatWereRead` in `internal/node`.
