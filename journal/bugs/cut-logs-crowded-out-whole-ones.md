# Logs that had been cut crowded out whole ones

**Symptom.** A store or a zone that had been away for a few minutes under load was sent nearly every range whole.

**Cause.** At the limit on logs, the longest was cut, even though others had been cut before and were of no use. The limit was also 192 MiB, whatever the store's memory.

**Fix.** Cut logs go first, and the limit follows `--memory`. [The journal of zones](../zones.md#a-zone-that-returns) has the numbers, and what is left.

**Tests.** `TestLogsThatHaveBeenCutDoNotCrowdOutWholeOnes`, `TestAStoreThatReturnsCatchesUpFromSpareLogs` and `TestOneRangeTakesNoneOfTheSpareLogs`.
