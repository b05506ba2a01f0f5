# The manual's recipe for exactly once billed twice

**Found by** an outside test of the groups, which followed the four steps to the letter.

**Symptom.** After three killed workers, 6,000 invoices of one cent added up to about 6,100. With a kill just after the snapshot's commit, they added up to 12,000.

**Cause.** The manual said to store each slot's checkpoint. A new owner begins at the last acknowledgement, so storing its first checkpoints lowered the stored one, and the following changes counted again. There was no rule for rows, which have no timestamp. No test had run the recipe.

**Fix.** The steps say to raise the checkpoint, and to skip the rows of a slot that has one. `examples/groups/totals.py` is the whole program.

**Test.** `TestTheManualsWorkersCountEachChangeOnceThoughTheyAreKilled`.
