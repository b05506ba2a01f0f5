# An amended invoice was billed twice

**Symptom.** An invoice of 100, amended to 125, was billed as 225, by the guide's query and by `examples/billing`.
A cancelled one was never credited.

**Cause.** Both added up every put. The history had no previous values, so the query could do no better.

**Fix.** Each change bills its new amount and takes back its previous one. The PostgreSQL history now has those.

**Test.** `TestExamples/billing`, and `TestBilling/EveryPeriodsBillAndStateEqualTheStores`, which runs the guide's own
queries against scans of the store. Both are in `integration`.
