# A backup of a machine's earlier store left its present one awaited

**Symptom.** A machine was store 9, was set back, and joined as 12. Then the same backup was put back again, and it joined as 13. Peers that restarted before the repair was over waited for 12 until an operator ran `store lost`. Nothing was lost.

**Cause.** Control took the store at a new one's address for lost only if the directory named no store. This one named 9, which was gone.

**Fix.** A directory of a store that is gone, or that has already been lost at this address, counts as an empty one. That also decides whether a timeline must begin.
A directory of a store that may still be elsewhere [does not](a-lost-store-was-not-replaced-while-another-restarted.md).

**Test.** `TestADiskOfAMachinesEarlierStoreMakesItsPresentOneLost`.

**Cost.** Such a directory, started at the address of an intact store that is down, gives that store up, as an empty one always has.
