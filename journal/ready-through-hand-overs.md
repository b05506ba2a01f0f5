# `ready` through hand-overs

**Problem.** On 1,008 stores with no fault, `ready` was true in 10 of 38 samples. It needed every range to have a leader at two instants, and one roll call to find each exactly once.
At that size some range is nearly always between two leaders, so a script could not wait on it.

| Option | |
|---|---|
| Count a range as led for a second after its leader has let go | `ready` would be true just after a real failure, and an operator destroys a disk on its word. Rejected |
| Pause balance while somebody asks | A page that polls would stop balance, and stores also hand over and split without it. Rejected |
| Let several roll calls add up | **Chosen** |

If the first roll call misses a range, the stores list the ranges that they have found whole, and control crosses those keys off. It asks up to ten times, 100 ms apart.
The promise is unchanged: since the request, each key's range has had a leader, and three replicas with all that was committed before it. The lists take about five bytes a range, and are sent only when they are needed.

With four clients handing over 200 ranges without a pause, `ready` was true in 10 of 20 samples before, and in 20 of 20 now (`TestReadyDoesNotFlickerWhileLeadersAreHandedOver`, one run each). It has not been measured at size.
