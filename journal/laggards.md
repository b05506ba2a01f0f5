# A watermark of fixed size

**Problem.** A range more than 200 ms behind the fence was left out of its store's watermark, and listed in it as a laggard. When everything took
200 ms, every busy range was one. Each watermark then listed hundreds, and capture and control cut and mended their frontiers for each, many times a second.

## Options

- **List the worst few, and hold the watermark back to cover the rest.** It is bounded and needs no new state. But a store with many ranges that lack a quorum would
  then stop feeds that have nothing to do with them. Control gets this form, with 16 names, since it only needs to say who is to blame.
- **Tell capture when a range begins and ceases to lag.** The watermark is then a bare timestamp, and a range that is stuck costs nothing. Chosen for the stream.

Besides, *far behind* is now relative: three times the [age at which locks are pushed](pacing-pushes.md), counted from the store's best ranges and not from the fence.
A store that is slow all over has no laggards. One watermark may leave out 16 more ranges, and waits for any others.

## What we got wrong

- **A busy range never stopped lagging.** It always has some lock, so it never drew level with a watermark that idle ranges set. The watermark now waits
  for a laggard that is no longer far behind.
- **We told of 16 laggards' progress with each watermark.** One transaction over 1,000 ranges makes them all lag, and the checkpoint then waited for each one's turn.
  Now it is 16 or an eighth of them, whichever is more. So laggards *that move* still cost capture work in proportion to their number. That is not the hard bound that we wanted.

Capture's check for a broken promise does not cover a range while it lags, and a merge of a laggard costs a new subscription.
