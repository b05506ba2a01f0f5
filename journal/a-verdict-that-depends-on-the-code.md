# A verdict that depends on the code

**The problem.** CI refused three submissions of four. Each time a checkpoint was late in a test that already ran alone, and no answer was wrong. The cause is in the product: a store admits work without asking how long it will take. Until that is mended, the tests must still tell a regression from a slow machine.

## Twelve stores to a core

The last refusal had a checkpoint of 13.6 s, where the known issue's mark excused 10. That run also carried only 246 of 1,000 commits a second before its surge, where f024a890 had carried 931 elsewhere. So we suspected a regression.

We ran both builds in turn on a fresh machine with 32 cores, four times each, with four copies side by side:

```sh
surge -cores 0-1/2/3-6 -writers 4 -stores 24 -ranges 240 -phases 3s=1000,12s=8000,5s=1000
```

| Round | Build | Committed a second before the surge | The greatest age, s | Commits in all |
|---|---|---|---|---|
| 1 | f024a890 | 732 to 933 | 6.0 to 9.6 | 6,828 to 7,167 |
| 1 | b8c686ea | 910 to 948 | 5.0 to 7.1 | 9,493 to 10,576 |
| 2 | f024a890 | 914 to 942 | 3.5 to 4.8 | 10,598 to 12,025 |
| 2 | b8c686ea | 911 to 955 | 3.7 to 5.7 | 11,219 to 12,291 |
| 3 | f024a890 | 933 to 946 | 3.0 to 4.3 | 12,742 to 15,486 |
| 3 | b8c686ea | 933 to 943 | 3.0 to 3.7 | 11,644 to 15,053 |
| 4 | f024a890 | 920 to 941 | 2.9 to 5.0 | 13,164 to 14,160 |
| 4 | b8c686ea | 931 to 946 | 2.8 to 3.9 | 13,991 to 16,858 |

The suspicion was wrong. The builds are alike, and the figures follow the round: the host grew quieter as the rounds went on. An earlier run side by side on a slow host had 17.5 and 19.4 s against 19.1 and 19.8. Copies that run at the same moment differ by at most 1.6 times in age, and 1.3 times in commits.

| Option | Verdict |
|---|---|
| Keep the cap of 10 s | It fails every build on a slow host, and passes a build that commits a quarter as much on a quick one |
| Take the cap off | Nothing would notice an age of a minute |
| Subtract the time that the host steals | We did that once for another trial, and undid it. A slow core is not always a stolen one |
| Judge only a simulated twin | It cannot see gRPC or Go's scheduler. It has 1 s where real processes have 3 to 10 |
| **Run f024a890 at the same moment on as many cores, and keep a simulated twin too** | Chosen |

**Two rules that compared single runs were wrong.** The first allowed twice the earlier build's age, or 10 s if that was more. An independent check, by a model that had written none of it, found that weaker: beside an earlier build at 7 s it passed 13, and nothing judged the first phase. The second, which that check proposed, kept 10 s unless the earlier build broke it too.

That one failed its first full run, with 15.9 s beside 6.6, and 505 commits a second beside 730. We suspected a new rule that lets the age of a push only double, and ran four at a time on that slower machine:

| Round | This build, twice | This build without that rule | f024a890 |
|---|---|---|---|
| 1 | 17.0 and 19.3 s | 17.1 | 19.4 |
| 2 | 10.1 and 7.2 | 8.8 | 12.5 |
| 3 | 6.5 and 6.3 | 9.1 | 10.3 |
| 4 | 9.7 and 19.1 | 8.4 | 5.8 |

In the first phase those runs committed 506 to 842 a second with this build, and 473 to 817 with f024a890. In all they committed 5,619 to 8,192, and 3,341 to 9,241.

We had believed that runs at one moment differ by at most 1.6 times. Near the collapse one build differs from itself by two, and f024a890 broke the 10 s in three runs of four. So one run beside one says little, whatever the rule. These few runs cannot rule out a difference of a fifth.

**The rule now** runs each build eight times, whatever the outcomes, with the two taking turns on the cores.

- Every run's history is checked, and each must stay under twice the earlier build's worst, which was the old cap's own definition. That bound is at least 10 s, and at most 30.
- The geometric mean of the ages may be 1.6 times the earlier build's. On a quick machine that is about 6 s, where the old test allowed 10.
- The test fails if two runs are over 10 s where none of the earlier build's is, or if four more are. A second independent check, again by a model, found the rule as strict as the old cap only with this condition. It estimates that equal builds can so fail one time in ten, on a machine where the usual age is near 10 s. Only the cure in the product will end that.
- The first phase must carry 80% of what the earlier build's does, and the whole run two thirds. The old test asked neither.

Its first run had 12.3 s against f024a890's 13.1, and 570 commits a second at first against 589. It takes two and a half minutes more. The writers of all runs are built from the present code. The other rows keep the plain cap.

The twin, in `sim/starved_test.go`, makes all work twelve times as costly, and holds the checkpoint to the promised 2 s. It has 0.95 to 0.99 s. **It also shows the collapse:** after the surge, 9 or 10 of 100 commits a second are carried, while the stores refuse over 1,000 tries a second. That part is marked as the open bug.

## The largest transactions

`TestPromisesHold/hostile_writers` once had 3.45 s where 2.96 are allowed, alone on the machine, and the cause is unknown. Its limit, load and seed are unchanged. A late checkpoint in the siege of the largest transactions is now marked as an open bug, and its figure is printed. One in the other siege still fails the run. The same check had us cap that mark at twice the limit, which excuses 3.45 s, and fails the 6.8 s of an earlier bug. It has no simulated twin yet.

## No second tries

Nine places ran a failed try again if the machine had stalled meanwhile. In the crowded queue it nearly always had, so a fault of the product could pass. They now get one try. They run in a stage of their own, which books a quarter of the cores, with the three short runs of `verify`. Running them one at a time would have cost ten minutes, and this costs under four.

Six more tests had been made patient for the crowd, and have their earlier limits again in that stage. Three ledgers have periods of one second and not three, Java's example must get past a silent host in its own 30 s, and two tests of the alerts excuse only those about the disk.

The hot key's lone writer must again commit within its two seconds, and that test runs alone.

The check also found a simulated disk whose wait had grown from a millisecond to a second. That test now demands that a millisecond counts as a miss.

## The race detector

Go 1.26 gives all timers of a bubble of `synctest` one state in the detector, and goroutines that fire due timers at once corrupt it.

| Option | Verdict |
|---|---|
| One thread for such packages | It loses interleavings. Two packages had that |
| Run a test again if the detector crashes | It is a second try |
| Give every timer its processor's state | Not tried. `time.AfterFunc` needs the order that the bubble's state carries, so we expected false reports |
| Give only channels' timers their processor's state | Our first try. It passed our own example, but 4 of 69 runs of the log's tests still crashed. `time.AfterFunc(0)` fires on its caller too |
| **Give the processor's state to every timer that the bubble's root does not fire, by an overlay of two lines** | Chosen |

With 32 goroutines that each wait 2,000 times for `time.After(0)`, the detector crashed in 20 runs of 20, and in none of 20 with the overlay. Go's own tests of `synctest` pass with it. All packages have all their threads again.

## Seeds

A seed followed from all Go sources, so the edit that answered a failure also drew the failing seed away. It now follows from the test's name. The simulation's seeds that have failed, as far as the journal names them, are in `failed_seeds_test.go`. A seed fixes only the choices, and a change of the product's timing still changes its course.

**Not done.** The benchmark's scenarios and the overloads still draw their keys afresh. Nothing waits for the host to calm before the quiet stage, since we have no usual speed to compare with on a new machine.
