# Another site's page called a node that ran with `--insecure`

**Found by** a tester of security.

**Symptom.** A page had an image whose address was a feed's, on a node in plaintext beyond loopback. Chromium asked for it, and so created a consumer that held history back.

**Cause.** `checkOrigin` relies on `Origin` and `Sec-Fetch-Site`. A browser sends the first with no image, and the second only to loopback and over TLS.

**Fix.** In plaintext beyond loopback, a browser's request that has neither header is refused, unless it is for the page or `/healthz`, or has a `Referer` of the same origin.

**Cost.** There an operator can no longer type an address such as `/metrics` into a browser, and a program whose user agent begins with `Mozilla/` must send a `Referer`. The refusal says so.

**Tests.** `TestAnImageOnAnotherSitesPageCannotCallAnInsecureNode` and `TestAnInsecureNodeStillAnswersItsOwnPageAndPrograms` in `internal/node`.
