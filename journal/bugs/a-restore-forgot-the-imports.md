# A restore forgot the imports

**Found by** a tester of the fixes of `import`.

**Symptom.** After a restore, a promotion or a rebuild of control, `import` put back the rows of a file that had all been deleted, and exited with 0.

**Cause.** Only control's record of imports knows of such a file. The new control began with an empty one, and took that for "never imported".

**Fix.** A backup and a demotion carry the record, with the time at which it was read. A cluster whose history goes beyond that time, or whose control was rebuilt, records from when on it may lack imports, and passes that on too.
Once the horizon is above that time, `import` refuses a file with missing keys until it is given `--existing`. Until then the stores still show the deletions.

The log could carry the record as well, which would narrow the gap to its last seconds. But a gap of any length has the same effect, so that gains nothing unless each segment waits for control.

**Cost.** After such a disaster, even a new file needs `--existing keep`, for good. A manifest grows by up to 400 kB.

**Test.** The fact `anImport` of `TestANewClusterHasEachFactOrKnowsThatItIsMissing`, and `TestARebuiltControlKnowsThatItLacksTheImports`.
