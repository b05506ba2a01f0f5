# A damaged file of options cost a store its data

**Symptom.** Found by damaging each of the engine's files in turn. With Pebble's `OPTIONS` file cut short, a store retired all of its data, which was sound. With a wrong letter in it, every start failed.

**Cause.** Pebble compares its options with the last start's, and that file has no checksum.

**Fix.** A start deletes the file first. It holds no data, and Pebble writes it anew.

**Cost.** Pebble no longer checks that its order of keys is the same as before. The manifest and each table name that too.

**Tests.** `TestADamagedFileOfOptionsCostsNothing` in `internal/store/engine`. `TestAStartWhoseReadFailsIsNotTakenForDamageAndLosesNothing` fails each of a start's reads in turn, and found nothing.
