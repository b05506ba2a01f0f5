# An authority expired with no alert

**Found by** a tester of the operator's tools.

**Symptom.** The authority expired before the nodes' certificates. No client could connect any more, no alert had fired, and a renewal succeeded without helping.

**Cause.** The metric, `cert show` and the renewal all looked only at the holder's own date.

**Fix.** The metric and `cert show` give the authority's date if that is sooner. A renewal says so if it would outlast the authority, and is refused once that has expired.

**Cost.** None.

**Tests.** `TestACertificateExpiresWithItsAuthority` and `TestAnAuthorityThatHasExpiredRenewsNothing` in `internal/certs`.
