# One client could have the others dropped, and a monitor could keep control busy

**Symptom.** A client that opened a few health watches on each of many connections filled the memory for clients, and the node then closed an honest connection that had more calls.
And one monitor could have 256 lists of ranges made at once, beside the oracle. We did not measure what that does at 150,000 ranges.

**Cause.** The node closed the connection that held the most, whoever's it was. And control's turns count bytes, of which a dear request has few.

**Fix.** The certificate that holds the most in all loses its largest connection. A monitor's certificate runs four HTTP requests at a time, and the rest wait.

**Cost.** Four readers that stall hold up the others of the same monitor's certificate, for up to 30 s. Plaintext has no certificates, so neither rule helps there.

**Found later.** A reply behind a window that its client kept shut [had no limit on time](a-reply-waited-for-ever-behind-a-shut-window.md).

**Tests.** `fairness_test.go` in `internal/node`.
