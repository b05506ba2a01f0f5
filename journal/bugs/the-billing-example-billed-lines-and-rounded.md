# The Go example of billing billed an invoice's lines, and rounded

**Found by.** A tester of billing.

**Symptom.** For invoices of 100.00 and 12.505, with the lines that the guide to tables shows, it printed 160.00, 12.51 and 40.00 for a carrier with no name. Then it said that the stores agreed.

**Cause.** It took every key under `invoice/` for an invoice, accepted a missing carrier, and printed two decimals.

**Fix.** It bills only `invoice/ID`, fails on an invoice without a carrier, and prints every decimal that a total has. The other keys still count towards the audit.

**Cost.** None.

**Tests.** `TestExamples/billing`.
