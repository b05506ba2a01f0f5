# One client with TLS broke every plaintext client in the process

**Symptom.** On a heavily loaded machine, a sink's contract test could no longer commit or scan: "region
unavailable", for good, while the feed of the same cluster went on. It did not happen again when run alone.

**Cause.** Another test in that process had opened a cluster with TLS. client-go's health checks take their
certificates from a global variable, so they now spoke TLS to the plaintext stores. That is harmless until a slow
request makes the client doubt a store, after which no check can ever clear it. Pausing all stores for four
seconds showed it at will: the client recovered when alone, and never beside a client with TLS.

**Fix.** The global is client-go's, so `client/kv` at first only documented the limit, and a program that overlooked it still hung.
Now `Open` refuses a client that would trust another authority than those that are open, or none, and the global always holds
the certificates of a client that is open. That takes away clients of two such clusters in one process at one time.
`TestAClientThatTheHealthChecksCouldNotServeIsRefused` shows it. The test with TLS
(`TestSinkNeedsNoMoreThanItsOwnConsumerCertificate`) now writes through a separate process. The contract
test was left as it was.
