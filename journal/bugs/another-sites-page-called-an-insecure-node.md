# Another site's page called a node that ran with `--insecure`

**Found by** a tester of security.

**Symptom.** A page had an image whose address was a feed's, on a node in plaintext beyond loopback. Chromium asked for it, and so created a consumer that held history back.

**Cause.** `checkOrigin` relies on `Origin` and `Sec-Fetch-Site`. A browser sends the first with no image, and the second only to loopback and over TLS.

**Fix, not yet made.** Refuse a browser's request that has neither header, unless it is for the page or has a `Referer` of the same origin. That would also refuse an address that an operator types, and programs whose user agent begins with `Mozilla/`, so they need a way forward first.

**Tests.** `TestAnImageOnAnotherSitesPageCannotCallAnInsecureNode` in `internal/node` is expected to fail.
