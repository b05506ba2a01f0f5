# A loss ended before the lost commits

**Found by** a tester who recorded clients' requests.

**Symptom.** The original's clocks were 25 s ahead. After `restore --at`, billing closed the period of a commit that had been given up, with no mark of the loss.

**Cause.** A loss ends at the new cluster's own time, which had only to pass the restored time.

**Fix.** `restore` and `promote --force` first let it pass the latest time that the location shows. To put the loss's end into the future instead would have refused every new feed and log until then.
A lead of over two hours takes a wrong `clock confirm`, which a restore must be able to undo, so that only gets a warning.

**Cost.** The command waits for up to a minute, and beyond that is refused until the clocks agree, as a restore of the latest time already was.

**Left.** Nothing shows a lead that the location has not recorded. `restore --copied` and `promote --offline` have no location to ask. A rebuild already passes what the stores have heard, and the other losses keep their oracle.
That remains a known issue, which `TestALossReachesTheCommitsOfAnOriginalWhoseLeadTheLocationDoesNotShow` shows. Its clocks jump after the last file was written, so the location is byte for byte that of a cluster with right clocks. We weighed these cures, and built none:

- Only the largest possible lead covers that case, and it is over an hour. To wait for that would stop every restore for as long.
- To leap there would put the next hours' commits into the wrong billing periods after every restore, and the next restore would need twice the lead.
- To end the loss there without a leap would refuse a new backup's log for that hour, since a log never crosses a loss. The new cluster's first commits would then have no second copy.
- The files' own times could show a steady lead, if the location's clock is right. That narrows the case, and does not end it.

**Test.** `TestALossReachesTheCommitsOfAnOriginalWhoseClocksWereAhead`. `verify --restore` leaves up to half a minute of that wait in place, and checks that the loss covers the rest of the log.
