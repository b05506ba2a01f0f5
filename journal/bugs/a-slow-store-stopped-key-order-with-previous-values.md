# A slow store stopped a feed in key order with previous values for good

**Symptom.** If a store needed over two seconds for a lookup, as it does for a large value on a slow link, a feed with `order=key` and `before=true` never sent that change, or another checkpoint.

**Cause.** A lookup gives a silent store twice as long at each retry. This feed [postpones a change](a-dead-range-stopped-feeds-that-should-go-on.md) in place of a retry, and later begins a new lookup, with two seconds again.

**Fix.** A call that has timed out is not a wait for a range. The lookup asks again, as a snapshot's does.

**Cost.** The feed's other keys wait for a silent store, until it answers, its connection fails or control no longer names it the leader.

**Test.** `TestALookupThatWillNotWaitForARangeGivesASlowStoreLonger`.
