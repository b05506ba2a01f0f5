# An overload stopped the checkpoint, and capture logged nothing

**Symptom.** With 400 stores offered more than they could carry, the checkpoint did not move for 200 s. `status` said
`catching_up`. One capture node made 1.5 million new subscriptions, and its log was empty.

**Cause.** We could not repeat that run, so these come from reading the code, and each was then shown in a test.
A store's heartbeats went through its loop, so a busy store looked dead, and capture dialled again without a word and
subscribed to all its ranges. Each of those needed a scan, whose steps queued behind the store's other input. On a
full stream, events erased the watermarks, short catch-ups went before the oldest, and a catch-up that was dropped
before the next watermark had achieved nothing.

**Fix.** See [recent-changes](../recent-changes.md).

**Test.** `internal/lab/streamtest/overload_test.go`, `TestAStalledLoopDoesNotBreakItsStreamsButAStoppedOneDoes` and
`TestACatchUpAndItsFramesDoNotWaitInABusyStoresInbox`. Each cause is also a planted bug.
