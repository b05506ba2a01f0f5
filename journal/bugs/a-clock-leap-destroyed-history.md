# A clock that leapt for a second destroyed held history

**Symptom.** Two of three control clocks were a year ahead for one second. A consumer that had acknowledged 27 s before got 410, and timestamps
stayed a year ahead, so no later commit fell in a real hour. After a pause of over ten minutes, the oracle's own wrong clock was enough.

**Cause.** The oracle took any forward step of the median for good, and the retention and holds were measured in timestamps. It also forgot its
peers' clocks after ten minutes, and on waking read its own before it heard theirs.

**Fix.** Four rules, which [control.md](../../internal/control/oracle/doc.go) has in full.

- A peer's clock is never forgotten.
- The oracle keeps a *ceiling*, the latest time that it would believe. It runs by the monotonic clock, 30 s ahead, and is written with the mark.
  Every node carries it forward, so a failover grants nothing new, and one that has stayed up vouches for the time to those that have not. If none did, an hour is allowed, and beyond that control waits for an operator.
- Whatever timestamps gain on the monotonic clock is written with the mark as a leap, and counts towards no age.
- Until the first range exists, a store does not join if timestamps are over an hour ahead of its clock.

Believing a leap once it had lasted for some minutes was rejected: a bad time server can last for longer. Going on from the mark after a long outage
was too: a week's commits would be billed to the week before.

**Cost.** After all control nodes were down for over an hour, or were restored from disks that old, nothing commits until `rangefeed clock confirm`.
After a suspension that stops the monotonic clocks, or a correction of clocks that were behind, timestamps are late until that command. Clocks that are
up to an hour ahead at a restart of all control nodes are believed, and that takes up to ten hours to wear off. Each failover keeps history a second or two longer.
A founding at which every node's clock is wrong cannot be noticed, since nothing in the cluster knows better.

**Found in review.** Every restart of all control nodes was allowed an hour of its own. Three restarts, on clocks that had leapt 50 minutes further each time, left
timestamps so far ahead that it took months to wear off. Now what they gain without a monotonic clock's proof is recorded with the mark, and comes off the hour.

The hour was then earned back at a tenth of real time, as fast as a lead wears off. But a lead does not wear off while the clocks stay wrong, so restarts that were hours apart still added up.
Nothing can tell those from real outages, so now there is a hard limit. The hour is earned back only as a lead is really given up, by an operator's confirmation, or at the thousandth that a clock
may drift anyway. A node that vouches for an outage used to confirm the clocks, and so renew the hour. It now only brings the mark forward. The cost is that outages of all control nodes
which come to over an hour within six weeks need the command.

A leap that was believed also cut short the wait before a timeline is called settled, which was measured in timestamps. That wait now begins again after each leap.

**Tests.** `TestAClockLeapDoesNotTakeANamedConsumersHistory` and `TestOneWrongClockChangesNothingAfterALongPause` in `internal/lab/hostile`, and those of
`internal/control/clock_test.go`, `oracle/clock_test.go` and `horizon/leaps_test.go`, and `TestALeapOfTheTimestampsDoesNotEndTheWaitForTheCounts`. `TestTimestampsSurviveWrongClocks` used to expect that timestamps
follow three clocks five hours ahead. It now expects that they do not, confirms the clocks, and goes on as before.

**A founding on wrong clocks is a limit, and not a bug that could be fixed.** If every clock is wrong by the same amount, each disk and message is the same as in a sound founding at that other time, so no test can tell the two apart.
No change is lost or reordered, and only the times of commits are wrong. If the clocks were behind, correct them and confirm them, as in `TestAClusterThatWasFoundedInThePastCatchesUpWhenItsClockIsConfirmed`. If they were ahead, timestamps cannot go back, so found the cluster again.
