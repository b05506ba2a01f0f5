# A consumer that looped over changes lost its place on a quiet prefix

**Symptom.** A Python consumer looped over `transactions()`, and called `ack()` after each. Its prefix was quiet for longer than `--max-hold`. It stopped all collection meanwhile, and its next restart got `ResumeTooOld`.

**Cause.** That loop shows no checkpoints, and `ack()` names the last checkpoint, which lies before the item. `changes()`, both loops in asyncio, and Go's `Changes` and `Transactions` did the same. Java shows every checkpoint.

**Fix.** Once the program has acknowledged all that it has been given, the loop acknowledges the checkpoints that it hides. Go has a new `Reader.Ack` to say so. An acknowledgement of the last item's own timestamp says so too.

Three cases are left alone on purpose:

- Go's `Client.Ack` of `Reader.Checkpoint` says nothing of later items, which a pool of workers may still have.
- A feed with `from` may begin beyond its name, so it moves nothing until the program has acknowledged once.
- A program that takes the feed's `history` resumes from its own position. Moving the hold past that would cut its allowed absence from 72 hours to four.
