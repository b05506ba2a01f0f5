# Peers kept sending to a store whose copy had taken its id

**Symptom.** A store was cut off from control, and an older copy of its disk was started at another address. The range that the original led had no leader for the 100 s that we watched, although two sound voters were up. No commit was lost.

**Cause.** A connection for frames outlasted a change of the store's address. The peers refused the copy, and sent that refusal to the original. So the copy never heard that it was behind,
and the original could confirm nothing, while its answers kept the peers from missing it. It could not [join again](a-store-whose-copy-had-joined-waited-for-ever.md) without control.

**Fix.** A store hangs up on a peer's address once control gives another for it, or none. It looks at each receipt, so about once a second.

**Cost.** A store that was given up as lost while it ran hears nothing from its peers until it has joined again.

**Test.** `TestPeersLeaveAnOriginalThatIsCutOffFromControl`, in which the copy waited for ever without the fix.
