# The documented bill hid an accepted loss

**Found by** a review of the promises.

**Symptom.** The guide's query gave the bill of a period that overlaps an accepted loss as if it were whole.

**Cause.** Only `billing_period_losses` recorded the loss, and the query did not read it.

**Fix.** The query calls `billing_lost_nothing`, which fails for such a period. Making `invoices_in_period` fail was rejected, because answers that closed periods have given would turn into errors.

**Tests.** `TestTheDocumentedBillFailsForAPeriodWithAnAcceptedLoss`.

**Still open.** A query without that call still shows no loss, as `TestAnyBillFailsForAPeriodWithAnAcceptedLoss` shows.
