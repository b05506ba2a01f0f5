# A catch-up stepped over a commit that landed below a rollback

**Symptom.** A consumer never got one committed change, and its checkpoints passed it. Three of 100,000 seeds of the
simulation showed it (53799, 61848 and 88271, at `186f2b8`). The 2,000 that run in CI, 24,000 others and 148 runs of
real processes had not.

**Cause.** A catch-up reads in steps, each from a new snapshot. A step that ran out of allowance inside a key noted
"this key is done up to just below the next version". That holds if the next version is a change, since a key's changes
are written in timestamp order. But it could be a rollback record, which stands at its transaction's *start*. With the key
still locked by an older transaction, that one's commit could land below the rollback between two steps. The publisher
left it for the next snapshot, and the next step began above it.

It takes a lock, a conflicting transaction that has rolled back, a step's end exactly there, and the commit within
the following milliseconds. Real steps are 1 MiB; the simulation's can be 100 bytes.

**Fix.** Inside a key, a step ends only at a change.

**Test.** `TestAStepDoesNotEndAtARollback` in `internal/store/scan`.
