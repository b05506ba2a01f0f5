# A proxy's 503 was taken for a refusal

**Found by** a tester of the core. Behind Varnish, a capture node died amid a `POST /v1/txn` without an `id`. The caller got 503, sent the request again as the API's page allowed, and the feed had it twice.

**Cause.** That page said that any 503 means that nothing was written. Only the node's own does, and no node can keep a proxy from answering so.

**Fix.** The page now goes by the reply's JSON. Our own writers do not use this call, and so needed no change. There is no test, since no code has changed.
