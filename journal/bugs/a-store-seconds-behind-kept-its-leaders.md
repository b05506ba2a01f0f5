# A store that was seconds behind kept its leaders

**Symptom.** On 400 stores, one VM's network began to queue packets for seconds. The checkpoint fell behind, and the whole cluster followed.

**Cause.** Only silence made followers campaign, and its frames never stopped coming. Control's order to hand over came late, and a transfer over such a link runs out of time.

**Fix.** Followers give up on a leader whose store's echoes are a second old, and four times as old as their quicker peers'. [More](../slow-stores.md).

**Test.** `TestALeaderWhoseFramesComeSecondsLateIsReplacedWithoutControl`.
