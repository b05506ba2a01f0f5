# The documented bill hid an accepted loss

**Found by** a review of the promises.

**Symptom.** The guide's query gave the bill of a period that overlaps an accepted loss as if it were whole.

**Cause.** Only `billing_period_losses` recorded the loss, and the query did not read it.

**A first fix** gave the guide's query a call of `billing_lost_nothing`, so that no answer of a closed period would turn into an error. Every program that had the earlier query stayed wrong.

**Fix.** The guard of `_in_period` and `_as_of` fails for such a period, unless the setting `rangefeed.accept_loss` lists each of its losses. States fail too, since the guide calls their difference the bill. Periods close as before, and that function is gone.
An acceptance is a setting, and no row, so that a reader needs no right to write, and one program's decision does not hide the loss from another.

**Cost.** A query over many periods fails if one of them has a loss, even one that closed before the upgrade, until it accepts that loss.

**Tests.** `TestTheDocumentedBillFailsForAPeriodWithAnAcceptedLoss`, which follows the error's hint, and `TestAnyBillFailsForAPeriodWithAnAcceptedLoss`.
