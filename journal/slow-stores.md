# One authority moves leaders, from one budget

**Problem.** Three mechanisms moved leaders for slowness: a store [stepped aside by itself](sick-stores.md), such a store yielded in elections, and control had a judge of its own.
None knew of the others, and none was bounded. A leader that moves parks its requests, misroutes its clients and restarts its subscriptions, so moves fed the slowness that
caused them. On 100 stores on a busy machine, one run had 8,318 hand-overs and 418 elections with no fault at all.

## The design

- **Stores only measure.** Each times its peers' echoes, and scores one that is late by 100 ms and by four times its quicker peers. When all are slow, none stands out.
  A new verdict is reported at once, and not with the next report.
- **Control decides.** A store is slow when most of its peers say so. It gets one order to hand over everything, since a slow store would take long over hundreds.
- **One budget** covers those orders and balance: a store's share of the leaders in 30 s. Balance may use a quarter.
- **Suspicion is relative too.** A silence must last six times as long as the quicker peers' echoes, up to 3 s, before followers campaign.

The same load then had no election. The price is that news travels through control.

| On one machine, in alternating runs of 20 s | Stepping aside | Through control |
|---|---|---|
| One store behind a 300 ms delay: lag p99, ms | 541, 527 | 462, 502 |
| … and campaigns | 462, 352 | 577, 631 |
| One store frozen for 100 to 400 ms each second: lag p99, ms | 480, 402 | 230 |

An earlier run of the new design, with the delay, had a p99 of 634 ms.

## Two cases that an order cannot help

A store that alone has lost control resolves nothing and cannot hear an order, so it hands over unasked.

The other we learnt [on 400 stores](size.md). One VM's network queued for seconds. Its frames kept coming, so nobody suspected it. The order came 20 s late, because the budget had gone to
mild cases, and a transfer over that link never finished. Now followers elect a new leader when its store's echoes are a second old and four times as old as the others'. That is failure
detection, and outside the budget. So far only a test with a simulated network shows that it works.

We tried to repeat the case on 36 stores, by delaying all that one host sent by 2 s. In two runs the checkpoint was at most 711 and 534 ms old, and the load was carried. But under that delay the
host's peers also found it silent again and again, so plain suspicion may have done the work. Its four stores began about 1,800 campaigns a second, all in vain. The healthy stores began 1,508
in all, one for each leader that had to move.

## Who gets the budget

At first it went to whoever came first. One stall of 250 ms marked a store for 30 s, so on shared VMs the budget was always spent on stores that had long recovered.
Now only a store that its peers still find slow is ordered to hand over, the one that has been slow for longest goes first, and three quarters of the budget are kept for those that have been slow for 2 s.
[On 400 stores](size.md) the budget was still spent, but no machine held the checkpoint for more than 1.8 s.

## What is left

A store that cannot hand over is charged again every 5 s.
