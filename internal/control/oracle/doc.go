// Package oracle hands out timestamps that follow real time: one that is asked
// for after another was returned, on any control node, is above it.
//
// # How
//
// One node holds an epoch, claimed in etcd together with a mark. It hands out
// timestamps above the previous mark and at or below its own, and can raise its
// mark only while the epoch is its own.
//
// Before it answers, a majority of nodes must say, in a round begun after the
// request arrived, that they know of no later epoch. A node that is asked thereby
// learns of the epoch. So once a successor has answered anything, a majority knows
// of it, and the old holder can never answer again, however long it was paused.
// There is no lease, and no disk on that path: a node that restarts learns the
// latest epoch from etcd before it says anything.
//
// # Clocks
//
// Timestamps cannot go back, so they follow the wall clock forwards only as far as
// a monotonic clock bears it out, give or take MaxStep, or MaxOutage if no node
// stayed up. A longer leap takes an operator's word. Whatever they gain is recorded
// with the mark, and does not age history; see horizon.Leaps.
//
// # Timelines
//
// A process that claims an epoch without having heard any holder since it started
// cannot rule out that every node was just restored from older disks. So with its
// claim it begins a new timeline; see package timeline. No timestamp is over maxLead
// ahead of a wall clock that is right, and that timeline's first is so far ahead. So
// a transaction of the lost history cannot pass for one of the new.
//
// # Timestamps
//
// The oracle claims an epoch in etcd. It hands out timestamps below a mark, which it keeps on disk, a second ahead of the
// present.
//
// Before it answers a request, a majority of the nodes must confirm that they know of no later epoch, in a round that began
// after the request arrived. So an oracle that was paused and replaced cannot answer when it wakes. That path needs no lease
// and no disk. A confirmation counts only if it names the expected member of etcd, so a wrong or shared --advertise confirms
// nothing.
//
// While the mark cannot be raised, timestamps stand still just below it. Once that is 900 ms behind the clock, requests wait
// for the next mark, or for another oracle. So nothing commits while each write of a mark takes over 1.8 s.
//
// Any node forwards a request to the oracle. Stores and capture nodes ask all three as soon as an answer is 40 ms late, and
// stores' requests do not queue behind clients'.
//
// A request may take up to 131,072 timestamps. One for more than 64 waits until they fit within 2 ms of the physical time,
// and such requests are served smallest first. So no client can run timestamps ahead of the clock, or delay others by asking
// for more than they do. While the oracle sheds load, timestamps may be 4 ms ahead of the clock.
//
// # Failover
//
// If the oracle is silent for 400 ms, or closes its connections, etcd's leader claims the next epoch. Shorter freezes only
// delay timestamps, however many there are. While one control node is away, the other two need each other anyway, so the
// oracle keeps its place through a freeze of up to three seconds.
//
// Timestamps may then jump ahead by up to a second, and fall back in step with the clock over the next ten. They never get
// further ahead, since a second failover within those ten seconds first waits for the clock, for about a second at most. An
// oracle that begins a timeline starts a full second ahead, and so above all that a restore may have lost.
//
// The oracle also gives up its place in these cases:
//
// When, and how often:
//
//   - No round has been confirmed for three seconds, so another node may reach more peers: At most once a minute.
//   - For four seconds it has heard under half as many stores as a peer has. That peer takes over, or a node that reaches
//     it. For a smaller difference, see broken links: .
//   - For a few seconds its syncs have taken 100 ms, and four times as long as those of both other nodes, which are serving
//     and hear as many stores. etcd's leader resigns likewise, since each new mark waits for both their disks: At most once
//     in two minutes.
//   - For four seconds its nearer peer has been 50 ms away, and four times as far as the two others are from each other: At
//     most once in two minutes.
//   - For four seconds, counting votes has taken 60% of its time, and a peer could have half as many cores again on its
//     machine. That works only on Linux, and does not see a limit on a container's CPU: At most once in two minutes.
//
// TiKV's Go client waits 3 s on a silent oracle before it looks elsewhere, and no server can shorten that. client/kv does
// not wait. TiKV's client can also take 15 s to find a store that has returned at another address, where client/kv takes
// two.
//
// # An oracle that is short of cores
//
// A busy machine slows the oracle, and the cluster then asks less of it:
//
//   - Stores send their votes in fewer and fuller messages. If the answers still take over two seconds, the oracle sheds new
//     transactions until they are quicker.
//   - Each store has one look-up of ranges under way at a time, and asks for fewer keys while the answers are slow.
//   - Stores keep their leaders, as long as the oracle is slow for most of them.
//
// Give control's nodes machines that nothing else keeps busy. journal/collapses.md describes what these rules prevent.
//
// # Clocks
//
// The order of timestamps never depends on a clock. Their physical part is the median of the control nodes' wall clocks, so
// one wrong clock changes nothing. Timestamps can never go back, so even the median is checked against the nodes' monotonic
// clocks, which are trusted to run at about the right rate.
//
// If the wall clocks, and then:
//
//   - Jump ahead by up to 30 s, plus a thousandth of the time that passes: Timestamps follow them.
//   - Jump further ahead, at once or in many steps: Timestamps go on by the monotonic clock, even through a failover.
//   - Say that there was no oracle for up to an hour, and the node that takes over has restarted since: Timestamps follow
//     them. All such outages share a budget of one hour, which refills in a thousand hours, or at once after "clock
//     confirm".
//   - Say that the outage was longer than that: There is no oracle, unless a node that stayed up bears them out. status and
//     the logs say why.
//   - Are behind the timestamps: Timestamps go on by the monotonic clock, so locks still expire. They run a tenth slower
//     until the clocks catch up, or only a thousandth while they are over two hours ahead.
//   - Were over an hour ahead of a store's when the cluster was founded: That store waits to join, and logs why.
//
// Once wrong clocks are corrected, all goes on by itself. If they are right, as after a week's outage or a restore of old
// disks, "rangefeed clock confirm TIME" lets timestamps leap to them. status, the log and an alert show a disagreement. No
// leap makes history expire sooner, whether it was confirmed or not.
//
// Whatever the clocks do, timestamps are never further ahead than an hour and 30 s, plus two thousandths of the time since
// the last confirmation. Nothing can tell the time if every node's clock is wrong at the founding, so check the machines'
// clocks before you start a new cluster.
//
// # Cold starts
//
// In a cold start no control node has stayed up, so control cannot know that its disks are the latest. Writers then get no
// timestamp until all of this holds:
//
//   - Most stores have reported, or the leaders of all ranges have. Five seconds after the first store's report, the leader
//     of any range is enough.
//   - The oracle has passed every timestamp that those stores have heard.
//   - The oracle has passed what the clocks of at least half of them showed when control started. "rangefeed clock confirm
//     TIME" overrules their clocks.
//
// With right clocks, that takes only as long as the stores need to connect. Otherwise status, the writers' errors and
// control's log say what is missing. /v1/now and feeds that start at the present wait too, and then answer 503. status does
// not wait, so its now can be too low while it shows writers_wait.
//
// If the cold start's timeline began below those timestamps or clocks, control begins another when the wait ends, so that no
// transaction of a lost history can commit. From the second timeline on, new range ids are at least 64 times the cluster's
// age in milliseconds, and so above any that a restore has lost.
package oracle
