# A sudden load

## The problem

Twelve stores on 32 cores carried 68,000 commits a second through the Go client, but 15,000 to 36,000 when they were suddenly offered 80,000 or 150,000. Half of the machine was idle. [Room for parts](room-for-parts.md) left three guesses.

We took CPU, mutex and goroutine profiles of the generators' process. What told most was one line for each second, with the windows' sizes, their open and waiting calls, the goroutines, the collections and the page faults.

## The causes

There were four, and each fed the others.

1. **The window's mutex became a queue.** Once a goroutine has waited for a millisecond, Go hands a mutex from sleeper to sleeper, and each use costs a wake-up. The window also woke callers, and walked its whole line, while it held the mutex. Calls that had committed stood in that queue with their places. The window had over nine tenths of all waiting for mutexes at 80,000 a second.
2. **The window allowed 1.5 s of queue,** and so grew to between 100,000 and 190,000 open calls. The stores refuse at 4,096 each, and a refused transaction wastes its other parts. The window heeded refusals only once they were over half of all calls.
3. **Every waiting call keeps a goroutine, for 2.5 s.** That made 300,000 to 500,000 of them. Their stacks raise the collector's goal, so it did not run for eight seconds, and every allocation touched new memory. This virtual machine gives a process about 200,000 new pages a second, and all its threads waited for those. That is the idle half of the machine.
4. **The lab's driver had the first fault too,** in its list of idle workers, its callbacks and the parent of its contexts. That showed only once the window's was gone.

## What was chosen

- **Nobody waits for the window's state** (`internal/steps`). A caller pushes its step without a lock, and whoever finds nobody running steps runs them. Callers are woken afterwards. Two heaps replace the walk. The lab's driver uses the same queue. It offers the same calls as before, each on a goroutine of its own.
- **At most 4,096 calls may use the margin,** beyond those that twice the best time needs. A writer of 3,000 a second can still ride out swings to 1.2 s.
- **Refusals halve that number,** down to 1,024, if they are a twentieth of a round while callers wait. It grows back by 256 a second.
- **A flood's line is cut to a quarter of a second's service.** A flood is 8,192 waiters after half a second in which more calls came than ended, while the window kept turning over. So a stall is none. Calls with a deadline of 40 s or more are exempt, since a batch may mean to wait.

## What each step gave

These are single runs of `rangefeed bench --consumers 1 --stores 12`, for 8 or 11 s after a warm-up of 3 s at the same rate. Runs of one build differ by about 10,000, so only the large differences count.

| Build | Of 80,000 a second | Of 150,000 |
|---|---|---|
| Before | 15,583 to 32,525, in the earlier entry | 24,389 |
| Heaps, waking outside the lock, an unfair mutex, and a margin that refusals cut | 27,732 | 20,038 |
| The same, and the line cut after a second of overload | 30,790 | 29,247 |
| The same, with the heap touched beforehand, which was only a trial | 67,122 | 47,986 |
| Steps, the bound of 4,096, its halving and the flood's line, with the driver as it was | 62,994 | 26,400 |
| **The same, with steps in the driver** | **67,777** | **55,566** |
| That without the halving | | 41,799 |
| That without the flood's line | | 45,946, and the generator itself shed 361,303 |

The whole change was then timed in turn with the commit before it, three times, for 11 s. Every history was clean.

| Offered a second | Committed before | After | Commit p99 before, and after | The checkpoint's greatest age before, and after |
|---|---|---|---|---|
| 80,000 | 34,811, 33,165, 30,201 | **69,277, 68,685, 72,647** | 10.0 to 10.4 s; 1.3 to 1.7 s | 1.3 s; 0.3 s |
| 150,000 | 27,833, 31,623, 27,959 | **54,947, 60,013, 61,131** | 14.6 to 16.6 s; 1.6 to 2.7 s | 3.6 s; 0.5 s |

The build was later timed in turn with c8955f36, three times, with `bench --stores 12 --rate 80000 --duration 30s`. It committed 56,100, 56,800 and 63,300 a second, against 37,100, 58,000 and 57,400.
Those rates are the stores' cores divided by their time for each commit. The worst window's commit p99 was 1.3 to 1.4 s, against 10.9 to 12.0 s, and its lag p99 was 200 to 212 ms, against 98 to 106.

## What is left

- **The first seconds are still slow.** Of 150,000 a second, 10,000 and 18,000 committed in the first two, about 50,000 in the next seven, and then 53,000 to 74,000. The rate follows the page faults.
- **Of 280,000 a second only 36,634 committed.** The process then has ten writers, each with a line of its own, and its generators started most calls late. A bound on all of a process's waiters might help. We did not try one.
- **The peak is still about 70,000.** The stores then use 16 cores and refuse some calls. One run on 18 stores carried less, before most of these changes.

## What was wrong at first

- **We took the mutex's fairness for the whole fault.** [An unfair mutex](a-sudden-load-unfair-mutex.patch), which newcomers may take while others sleep, gained nothing. A holder that meets a page fault or helps the collector sends thousands to sleep, and they still wake one by one. We found 102,000 goroutines in it.
- **The earlier entry ruled out the first touch of memory,** because touching 48 GB in another process did not help. It did not help us either. Touching the writer's own heap did.
- **Refusals first cut the margin's time,** down to 100 ms. One stalled store of 400 could then have throttled a writer whose commits take 500 ms for other reasons. A bound on the number only touches fast writers.
- **A second of overload was too late for cutting the line.** With the mutex in the way, calls did not even seem to come faster than they ended.
