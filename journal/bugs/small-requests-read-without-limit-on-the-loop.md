# Small requests read without limit on the store's loop

**Symptom.** Inserts of a key with many rollback records stalled a store for 6 s.

**Cause.** To see whether the key existed, the loop stepped back over every version that was not a change. Admission charged that as one seek.
Looking for more of the kind, we found three:

- Commits that only lock a key did the same to inserts and reads.
- A version's start timestamp was stored in front of its value. So a push, a check of status, a late commit or rollback, or an insert
  each read 4 MiB if the key had a value that large, and all but the push did so on the loop.
- A prewrite that met 1,000 locks made the loop copy their primary of 4 KiB for each of them.

**Fix.** Lock-only commits lie with the rollback records, apart from the changes. The start timestamp is part of the engine's key, so that
no decision reads a value. A refusal lists locks up to a number of bytes.

**Tests.** `TestNoSmallRequestCostsMoreForWhatWasBuiltUpBefore` crosses six histories with seven requests, and counts the engine's moves and bytes.
`TestARefusedPrewriteDoesNotRepeatALongPrimaryForEachOfItsKeys` has the last case.
