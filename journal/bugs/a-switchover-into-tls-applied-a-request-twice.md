# A switchover that turned TLS on applied a request twice

**Found by** an outside test of the operator's procedures.

**Symptom.** An HTTP request was repeated with its id on the promoted cluster. It committed again, over a later write.

**Cause.** An id's key is a hash of the id and the certificate's name, which is empty without TLS.

**Fix.** While a cluster may have another's ids, a request with a certificate first looks for its id without a name. That costs one more look-up for each such request, until the horizon has passed the promotion.

**Still open.** A cluster without TLS cannot find an id that was recorded under a name. Recording every id without its name too would cost each request under TLS another key, and would not help the ids that exist.

**Tests.** `TestARequestIsAppliedOnceAcrossASwitchoverThatTurnsTLSOn`, and the marked one for the other way.
