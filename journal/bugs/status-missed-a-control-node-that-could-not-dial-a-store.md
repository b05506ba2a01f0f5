# `status` missed a control node that could not dial a store

**Found by** a tester of control, from reading, and then shown on real processes.

**Symptom.** A firewall kept one control node from dialling one store, whose reports still reached it. Asked at either other node, `status` said `ready` and `3 up`. Had that node become the oracle, it could have repaired and split none of the ranges that the store led.
A cut in the other direction was already named.

**Cause.** Only the node that was asked called the stores.

**Fix.** In a roll call of control, each node asks every store who it is. One that gets no answer from a store which has answered another is not up, and `status` says why.

**Cost.** A field in the stores' roll call. Each `status` makes one more call from each control node to each store, which visits no range. Callers that overlap share those. While a store that reports is silent, `status` can take half a second longer.

**Tests.** `TestStatusNamesAnotherControlNodeThatCannotDialAStore`, and a row of `TestTheRollNamesANodeThatCouldNotGoOnWithEachOther`.
