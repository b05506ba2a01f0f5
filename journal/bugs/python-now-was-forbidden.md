# A consumer limited to a prefix could not ask the time from Python

**Symptom.** `Client.now()` raised `Refused` under a consumer's certificate.

**Cause.** HTTP had no call for a timestamp, so the client took the starting point of a feed of all keys,
which that certificate may not read.

**Fix.** `GET /v1/now`.

**Test.** `TestPythonPackageReadsMergedShardsWithAConsumersCertificate` in `integration`.
