# A reply waited for ever behind a shut window

**Symptom.** A client of a control or capture node that read its socket, but never opened a call's window, kept the reply in the node's memory for as long as it liked.

**Cause.** The door timed only writes to the socket. gRPC writes nothing for a call whose window is shut.

**Fix.** Each call's replies are timed too. The connection is closed if one call's move less than 256 KiB in 30 s, which is the rule for the socket. Ending only the call would free nothing.

A feed is never timed, nor is any call on a connection that has one open, since a stalled feed may have used up the connection's window. Those replies are still charged to their certificate.
gRPC drops a reply that is queued just after its call was reset, and does not say so. Such a call is no longer timed, or a client that cancels would be blamed.

**Cost.** A client that shares a slow link among many large replies needs 9 KB/s for each.

**Tests.** `TestAReplyMayNotWaitForEverBehindAShutWindow`, and the three after it.
