# The test of disks that are put back failed in one crowded run of three

**Symptom.** `TestTheLatestDisksMayBePutBackAfterCopiesThatOnlyAPeerRefused` left its range without a leader in 7 of 24 runs on crowded cores.

**Cause.** It assumed that the third store would refuse both old copies, but two followers hear each other's counts only every 100 ms. If one copy was admitted, it caught up and the range was repaired.
The test then overwrote two of the range's three present disks with older ones, which [the runbook](../../docs/runbook.md#rangefeedrangesleaderless) forbids and nothing can survive.

**Fix.** The test now brings about what it assumed. The third store commits with each of the others alone, control hears neither, and both copies must be seen to be refused. Its limit and its verdict are as they were.

**Cost.** None to the system, since only the test changed.
