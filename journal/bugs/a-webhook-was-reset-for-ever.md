# A webhook sends a large request for ever

**Found by** an outside tester, by reading. It is open.

**Symptom.** An endpoint, or its proxy, ends the connection at a body above some size. The sink sends the same request again without end, and its error asks for a 413.

**Cause.** Only a 413 halves a request. One without an answer may have been taken, and its halves would bring its events again under other ids.

**What was tried.** After ten seconds of resets, the sink sent sixteen requests without events, half of them padded to the failed one's size. If just those failed, that counted as a 413.
A tester of that fix ran a Go endpoint with a `WriteTimeout` behind a slow link. It applied each large request and then closed the connection, so it applied 60 events for 30 rows, and the fix was undone.
A failure that goes with size does not show that the request was not taken. Nor may the sink exit on that evidence, since a slow link can recover.

Only a body that was never sent in full would show it, and that for every attempt, including those of an earlier process. The kernel takes a body before the endpoint has read it, so that would need `Expect: 100-continue` and a durable record of each attempt.
It would change every request to every endpoint, and not help with one that reads up to its limit before it resets. It has not been tried.

**Tests.** `TestARequestThatIsResetForItsSizeIsHalved` is expected to fail. `TestARequestWhoseAnswerIsLostComesAgainWhole` has the tester's endpoint.
