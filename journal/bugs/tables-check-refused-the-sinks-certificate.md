# `tables check` failed with the sink's own certificate

**Found by** a tester of security.

**Symptom.** With a certificate that permitted exactly the file's prefixes, it printed no report and exited with 1, though the file fitted.

**Cause.** It also looks between the prefixes, for a mere note, and took a refusal there for a failure.

**Fix.** It passes over a gap that it may not read.

**Cost.** The report has no note of the keys in such a gap.

**Tests.** `TestTablesCheckNeedsNoMoreThanTheSinksCertificate`.
