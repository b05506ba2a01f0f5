# Stores of an earlier release hide a backup that is called moved

**Found by** a tester of the restores. It is still open.

**Symptom.** With this control and stores of `d2c6d7c4`, `restore --moved` of an old backup declares no loss, and a feed across a lost commit succeeds.

**Cause.** Only later stores set `JoinRequest.Copied`, and control takes its absence for an original disk. No fix has been tried. One would be to count every store that cannot tell as a copy.

**Test.** It has none.
