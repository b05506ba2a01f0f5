# Taking the leaders from stores that are short of cores

**Problem.** On 400 stores that carried 250,000 commits a second, nine stores in ten were within 47 ms of the newest watermark, and the last was 483 ms behind at the median. Lag p99 was 2.5 s.
The machines were shared, and the worst lost two thirds of its time to other tenants. All figures here are from that one run, unless they say otherwise.

**Our wrong guess** was that such stores stall, and we had modelled them so. They hardly do: a store woke 8 ms late at p99. They are *saturated*, for tens of seconds. Every turn of the loop takes longer, and a commit needs about six turns to reach the checkpoint.

| | The median store | One on the worst machine | The same, without its leaders |
|---|---|---|---|
| Syncs a second, which is about its turns | 152 | 13 to 50 | 25 to 58 |
| Cores | 0.48 | 0.5 to 0.67 | 0.34 |
| Requests that wait for admission | 0 | Up to 754 | 0 |

That store kept its 381 leaders for 55 s, and another kept them for 160 s. There were two causes.

- **The verdict was blunt.** Peers call a store slow when an echo takes four times the *longest* of the quicker peers. One stall of 250 ms does that, and a steady 70 ms does not. So 16 to 59 stores counted as slow at any time, and they were often not the worst.
- **The budget was spent.** It allowed one store in 7.5 s, and control's log shows orders at just that pace. But 3 to 5% of the leading stores had under 70 syncs a second at any time, and the set wandered: 144 stores were in it within 170 s.

## The options

| | |
|---|---|
| Judge by who holds the checkpoint | Not built. A client's old lock or a dead follower makes a sound store hold it too, and control hears of it only twice a second |
| Judge by stolen time | Not built. It is one cause among several, and a container does not see it |
| Judge by the wait for admission | It was zero in most samples, even on the worst stores, and is always zero without leaders |
| **Judge by how late the loop's ticks are** | Chosen. A tick goes through the inbox at a known time, so that is the wait of any input. It costs nothing, and still shows once the leaders have gone |
| One budget, ten times as large | Built first. A capture node that was slow to connect then had 15 stores evacuated, where a test allows 8 |
| **A second budget, for saturated stores only** | Chosen. At first it was a tenth of all leaders in 30 s, or 1.3 stores a second among 400 |

**Balance must keep up.** It could move 12 leaders a second, while evacuations would move 260. A store gains leaders from its evacuated peers until it is evacuated itself, so in the long run the counts would spread exponentially, and the fullest stores would saturate for that reason alone.
So each leader that a saturated store gives up earns balance one move.

**It must not feed itself.** A store that leads nothing leaves its peers 6% more leaders each. The limit is a multiple of the median store's delay, so it rises with the load. An eighth of the stores at most are found saturated at a time, and a third may be slow in all.
Clusters of under 16 stores are left out, since the few others would saturate in turn.

An evacuated store also passes over a successor whose echoes take far longer than another voter's. That one is probably saturated too.

## The first run with it, and why it now does less

The limits were at first 15 ms and four times the median, for one second, with a tenth of all leaders in 30 s. On 400 stores that spent the whole budget all the time: 20,454 hand-overs in 35 s, against 2,104 before. About 60 stores led nothing, and the others a fifth more.
Waits for a new leader became a large part of the lag. That run also had the log of decisions in shadow, so its lag does not show what evacuation gained.

**Our second wrong guess** was that saturation lasts. The median store's loop was 4.5 ms late. Of the stores that were later than 30 ms:

| Seconds later | 5 | 10 | 20 | 30 |
|---|---|---|---|---|
| Still over 20 ms, with or without leaders | 51% | 41% | 33% | 26% |

So at any time, about half of the stores over 30 ms still led their ranges, and the checkpoint follows the worst. Evacuation cannot catch the short spells. In 35 s, 83 stores were over 20 ms in some sample, but only 21 were over 30 ms in two samples running.
The limits are now 30 ms and six times the median, for three seconds, with a fortieth of all leaders in 30 s. That is for the machines that stay starved. The short spells need a checkpoint that does not follow the worst leader.
