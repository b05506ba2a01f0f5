# A store that was cut off could get its healthy peers marked slow

**Symptom.** In a calm cluster of three, a store cut off from its peers was marked slow in some runs and not in others. With more stores,
a test of the judge showed its peers marked too.

**Cause.** Control takes a store's round trip as the median of what its peers report, and left out the zeros as not measured. But a round trip is
measured in fences, so on a quick network it *is* zero. The only report left about a healthy store was then the suspicion of the one that was cut off.

**Fix.** Zeros count.

**Test.** `TestTheWordOfAStoreThatIsCutOffDoesNotMakeItsPeersSlow`.
