# A short string hung OpenSearch

**Found by** a tester of the sinks.

**Symptom.** A value had the string `"1e-400000000"` in a field that was mapped as a `long`. The sink hung and named no key, even with `--dead-letter`. By the code it sends the document again every two minutes, and each try takes another of OpenSearch's threads.

**Cause.** OpenSearch works out such a number in full, and the sink guards only against depth.

**Fix,** not yet made. Send the documents of a request that has timed out one by one, so that the key can be named. To refuse every such string would also refuse ids in hexadecimal that happen to look like one.

**Tests.** `TestNumberWithAHugeExponentDoesNotHangOpenSearch`, marked as expected to fail.
