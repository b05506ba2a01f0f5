# A chain of certificates expired with no alert

**Found by** a tester of the operator's tools.

**Symptom.** With an authority of one's own, and an intermediate in `tls.crt`, `RangefeedCertificateExpiring` did not fire before the intermediate or the root expired.

**Cause.** [The earlier fix](an-authority-expired-with-no-alert.md) looked only for the leaf's own signer, and only in `ca.crt`.

**Fix.** The metric follows the chain up to a trusted signer, and gives the earliest end on the way.

**A second fix.** A tester of the fixes put the root before the intermediate in `tls.crt`, which TLS accepts, and the metric passed over the intermediate again. It now follows the signatures, and not the file's order.

**Cost.** None.

**Tests.** `TestAChainExpiresWithItsEarliestCertificate`.
