# The streams' windows outgrew capture's memory

**Symptom.** Against 400 simulated stores, capture's live heap rose to 1 GB with `--memory 512MiB`. The collector ran
without pause, and capture never caught up.

**Cause.** Every stream had gRPC's flow-control window of 2 MiB. When intake waited for a spill, all 400 filled: 800 MiB
that no budget counted. Collecting made intake slower still.

**Fix.** The windows share an eighth of the heap, by the number of stores, with a floor of 64 KiB.

**Test.** `BenchmarkSimulatedStores` reports memory, and fails if capture falls behind. No ordinary test covers it.
