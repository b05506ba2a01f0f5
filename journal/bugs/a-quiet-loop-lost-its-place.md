# A consumer that looped over changes lost its place on a quiet prefix

**Symptom.** A Python consumer looped over `transactions()`, and called `ack()` after each. Its prefix was quiet for longer than `--max-hold`. It stopped all collection meanwhile, and its next restart got `ResumeTooOld`.

**Cause.** That loop shows no checkpoints, and `ack()` names the last checkpoint, which lies before the item. `changes()`, both loops in asyncio, and Go's `Changes` and `Transactions` did the same. Java shows every checkpoint.

**Fix.** Once the program has acknowledged all that it has been given, the loop acknowledges the checkpoints that it hides. Go has a new `Reader.Ack` to say so. Python has `ack(all_done=True)`. An acknowledgement of the last item's own timestamp says so too.

**A wrong first fix.** Python's plain `ack()` was at first taken to say so as well. That lost changes of a program that had been right: it saved a full batch, called `ack()`, and put the item in hand
into the next batch. The loop acknowledged that item with the next checkpoint, and a kill a second later lost it. The client cannot tell this program from one that handles the item and then calls `ack()`.
So a plain `ack()` covers the item only once half of `--max-hold` has passed with no other item. Collection waits that long, and an item that stays in a batch for longer is no longer protected.
That half was at first counted from the consumer's position. A program that had been away for 36 hours then had its item acknowledged within a moment of getting it. It is now half of what is left of the hold.

Go's `Reader.Ack` at first forgot a call amid a snapshot. A loop that acknowledged every row then never acknowledged the snapshot on a quiet prefix.

We once gave Go's `Client.Ack` of `Reader.Checkpoint` the same rule, and took it back after a review. A pool of workers may still have the item, so a batch that was stuck for 36 hours and then crashed would have been skipped in silence. A lapsed hold at least gets an error.

Two other cases are left alone on purpose:

- A feed with `from` may begin beyond its name, so it moves nothing until the program has acknowledged once.
- A program that takes the feed's `history` resumes from its own position. Moving the hold past that would cut its allowed absence from 72 hours to four.
