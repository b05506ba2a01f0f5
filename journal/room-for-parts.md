# Room for parts

## The problem

Twelve stores on 32 cores carried 47,700 commits a second with cores to spare, and 62,000 to 70,000 with admission's window four times as wide. Forty-eight stores that were offered 50,000 carried 11,000. Under injected stalls the oracle shed all but 1,000 a second.

We found two causes by reading, and then showed each in a model.

1. **A starved store closed its own window.** No more entries may be in flight than settle in one round, and [a store whose ticks are late](bugs/a-starved-store-kept-its-rounds-long.md) aimed at 40 ms, or 80 for sequenced commits.
   If a round takes longer for any other reason, a smaller window settles fewer entries, and so shrinks again, down to 32. With rounds of 200 ms that is 160 parts a second, where Harborline needs 1,250. The queue in front then had the oracle shed.
   That rule was made for two-phase commits, whose checkpoint waits for five rounds in a row. A sequenced commit's waits for one.
2. **The oracle shed for late echoes.** A store added to its delay whatever its peers' echoes took beyond their best. Stalls and slow machines cause that at any load, so the limiter cut and cut, and nothing improved.

## What was chosen

- **A part takes an eighth of an entry's room,** and another eighth for each 512 bytes. So 3,072 small parts may be in flight, and never fewer than 256. One of 4 KiB counts as before, which keeps a narrow link's rounds short.
- **Parts may have rounds of 300 ms, however late the ticks are.** Two-phase commits have exactly the window that they had. Both share one queue, and a mix gets a round in between.
- **Late echoes do not count towards shedding while nine entries in ten are for parts.** The writers of parts have windows, which see such delays. And if load makes the rounds long, the store's window fills, and the queue shows it. Echoes still slow snapshots and hasten pushes.
- **A turn's budget of work is unchanged.**

## What it gave

In the queue's model, a store with ticks of 50 ms and rounds of 200 now lets in all of 2,000 parts a second. The echoes' part was not timed by itself.

These are single runs of `rangefeed bench --consumers 1` on 32 cores, for 7 s unless they say otherwise. A run with a star left transactions unfinished, so its history was checked only in part.

| Stores, and commits offered a second | Before | After | After: commit p50 / p99 in ms, and the machine's idle time |
|---|---|---|---|
| 12; 50,000 | | All | 23 / 59; 46% |
| 12; 70,000 for 50 s | | **67,960** | 967 / 3,557; 31% |
| 12; 80,000 | 20,461\* | 32,525\*, 15,583\*, 19,907\* | Seconds; 50 to 54% |
| 12; 150,000 | | 36,464\*, 24,767\* | Seconds; 48 to 55% |
| 48; 50,000 | 28,603\* | 33,258\*, 28,444\* | Seconds; 43% |

**So 80,000 is not reached, and a sudden load beyond the peak still gets under half of it.** The runs do not show that this change gains anything there. The host withheld time from the two lowest.

## What that fall is not

We had blamed the window and the limiter for it. Both faults are real, but neither is its cause.

- **Not the oracle.** We read its limit each second. It hardly ever had one, and with shedding switched off 31,625 and 33,183 committed.
- **Not a turn's budget.** Four times as much gave 32,580.
- **Not the first touch of memory.** After 48 GB had been touched, 19,907 committed.
- **Not the stores' cores.** They used 0.6 to 1.0 each, against 1.4 while they carried 68,000.

In these runs the median commit was acknowledged only after the checkpoint had passed it, though the consumer is in the same process. So the queue is in the generators, or on the replies' way to them. Eight generators in place of three, with other settings too, committed 44,748.
We had three guesses. [A later entry](a-sudden-load.md) found the causes.

1. A generator that is late submits all that is due at once, so the cluster gets bursts of seconds and idles between them.
2. Thousands of goroutines queue for one mutex, in `lab/lean` or in the writer's window. The window walks its whole line under that.
3. The window allows 1.5 s of queue, which here is 100,000 transactions. A store counts as crowded with 4,096.

## The marker

A commit writes a marker beside each part's anchor. A build that simply left them out took 276 µs a commit against 291, at 50,000 a second, in one short run each. So 5% is about the most that it can gain there, and Pebble is only 4% of a store's profile among 400.
We did not build it. A version's key has room for 63 bits of the digest where 128 are needed, so it takes a new form of version, in every reader, snapshot and backup.

## Not chosen

- **A window four times as wide for everything.** [In the simulation](limiting-to-what-is-carried.md) two-phase locks then lived longer, and a stall did not calm. It also leaves the first cause in place.
- **A window of their own for parts.** They wait in one queue with prewrites, so either kind would block the other at its head.
- **A limiter that notices when its cuts do not help.** That is one more rule in a controller that has too many, to make up for a signal that we can do without.

## What we took back

We first took the echoes out for every load. The simulation's overloads still committed 91 to 95% of the peak. We also had [a patch](room-for-parts-age.patch) for the age of pushes.
One seed of 200 in the simulation had left a calm checkpoint 317 ms old, where 300 are allowed. Five commits had queued for one key, their median raised that age from 60 to 520 ms, and a dead client's lock held for so long. The patch lets a few commits only double the age.

With both, `verify --seed 110 --duration 3s --faults reshape,collect` did worse in its siege. The old and the new build ran side by side, on a machine with a load average of 200 to 400.

| The checkpoint's greatest age, without what the machine took | Runs, in seconds | Over the limit |
|---|---|---|
| Before | 1.01, 1.48, 1.18, 1.10, 2.35 | None |
| Both changes | 2.19, 1.57, 4.12, 1.92, 3.03 | Three |
| With the echoes again | 1.28 | None |
| Without the patch | 1.67 | None |

That does not tell which was to blame, so two-phase loads keep the echoes, and the patch is left out. The final build then had 1.23 and 1.20 s, beside 1.24 and 1.02.

**That left the weakness that the seed showed,** and a second. [Both were mended later](bugs/a-waiting-lock-held-a-large-clusters-checkpoint.md). At the pace of 400 stores no lock is pushed before 300 ms, which is all that the simulation allows a calm checkpoint.
A two-phase lock that waits for a part can so break that check. One seed in 700 did (`TestAmongManyStores`, seed 306), against none in 700 before these changes. Every change of timing draws CI's seeds anew.
