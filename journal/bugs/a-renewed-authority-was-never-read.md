# A sink never read a renewed authority

**Symptom.** After a destination's authority was replaced, the sink neither connected nor exited.

**Cause.** `sslrootcert` and each `--tls-ca` were read once, at the start.

**Fix.** PostgreSQL's URL is parsed for each connection. Kafka, its token provider and OpenSearch share `certs.Outside`.
One fixed `tls.Config` with a `VerifyConnection` would have been shorter, but that callback is not told the host if it is an IP address, and so could not check it.

**Tests.** `TestHostedPostgres/AuthorityIsRenewedUnderARunningSink` and `TestRenewedAuthorityOfAnOutsideServerIsRead`.
