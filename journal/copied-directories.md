# Noticing copied directories

## The problem

Two known bugs lost data or gave wrong answers, and each had a test that was expected to fail.

- A restored copy had its original's cluster id. A client that found the copy at a control node's address took that for a restart, and wrote there.
- An old copy of a store's directory went on without a lost peer, although only those two had held a commit. The commit was gone with no error.

A third fault had no test. A ledger that had not yet read the commits which a restore lost had a valid position. It resumed, the restored stores' audit agreed with it, and the billing period closed short.

[One history](one-history.md) had called the first two impossible to fix, because a copy has the same bytes as a disk after a power cut. That guess was wrong: a file has attributes beyond its bytes, and a copy cannot take all of them along.

## How a copy is noticed

| Option | Why not, or why |
|---|---|
| The inode number | It was reused when a directory was deleted and unpacked again. Some network and overlay file systems also change it at a remount |
| The device number, the path or the host's name | A reboot, a `mv` or a new container changes them, and a restore in place keeps them |
| The change time | `chown` and `chmod` change it, and Kubernetes may run those at every mount |
| A birth time that is later than the modification time | It needs no new file, and so would notice `tar` backups of earlier releases. But it misses `cp` without `-a`, and it would stop an upgrade that had unpacked its directories |
| **A file that holds its own birth time** | Chosen. Linux has no call that sets a birth time, and renaming, `chown` and mounting keep it |

Only the inode number and the birth time were tried. The other rows are reasoned.

`cp` over an existing directory writes into the existing files, and `rsync` skips those that have not changed. Either keeps the birth time. So a node replaces the file as it starts and every two seconds, and an older copy's record then names another birth time.
That costs one small synced write each time. A copy that is written over its own directory within those two seconds of running is not noticed.

Only proof counts. A file that is missing or damaged, or was written where there are no birth times, does not make a copy, since promise 10 forbids a power cut to need a person.
Nor does a birth time that is [decades out](bugs/a-power-cut-of-btrfs-could-look-like-a-copy.md).
The verdict is kept as the empty file `rangefeed.copied`, so a second start does not forget it. An operator can create the same file for a snapshot or an earlier release's backup, so those need no flag.
The lab makes copies that are not noticed by leaving the birth file out (`cluster.Snapshot`), so the tests of old disks need no switch in the product.

## What control does

A minority of copied directories catches up like any old disk, so moving one node needs nothing. A majority runs etcd and the oracle, but serves nobody until an operator decides.
A node that finds itself among such a majority marks its own directory too. Otherwise emptying the copies one after another would make them pass for originals.

- **The new id is a field of the oracle's record.** A new id in each node's `member.json` would need a protocol of its own to change three files together, and would change etcd's cluster token. One write of the record instead sets the id, the parent and the loss, and begins a timeline.
- **The chain of timelines is inherited,** so the parent's positions are judged by the existing rules, and so are the stores that still name the parent.
- **A store takes the new id only as it starts.** A running store of the original would otherwise follow a copy that had taken over a control address. Capture nodes had the same rule at first, which stranded those that were left running through a restore or its undoing. They now follow any copy of their original once it has most of control's addresses, and their feeds are admitted again there.
- **`restore --moved` exists** because a lone control node is always a majority, and because a new id and a loss are a high price for changing disks.
- **The refusal does not use PD's words.** The first test of a writer against a restored copy died without output, since TiKV's Go client exits when an error contains "mismatch cluster id".

## What a store does

A copied store does not excuse a lost peer until all of its replicas have caught up. Making every restarted store wait was rejected, because a power cut that also kills one disk would then need a person.
`store lost` is not the way forward, since it may have been run before the copy was started. `store accept-copy` names the copy, and declares a loss.
The stores of a whole restore do not wait, because that has already declared the loss of all that they can lack.

## The loss

A loss is an id and an interval. It is declared only together with a new timeline, which already makes capture nodes admit every open feed again. So one check at admission covers them all.

- It begins at the settled timestamp, a few seconds before the copy. The oracle's mark would be tighter for a stopped cluster, but nothing shows that the copy was of a stopped one.
- It ends at the oracle's mark, and the command waits until timestamps have passed that. If it ended at the present, a feed of other ranges could pass it before its capture node had heard of it.
- It is an error and not an event, because readers skip events that they do not know. It applies to all keys, because a lost primary tears transactions in sound ranges.
- The reader names the id in each request, and control records no acceptance. That also serves readers without names, and a flag that is left over cannot accept a later loss.
- **A running Go client is told the losses, but does not follow.** Following would be safe for feeds with a position, but a feed from the present would start in the copy unawares. So the node's refusal lists the losses, and a Reader has a second client check its position there.
- **PostgreSQL lists the periods in a table of their own.** A column of `NAME_closed_periods` would be harder to overlook, but adding it needs the owner's rights and a lock that stops every bill. The sink learns the losses by asking for the interval without accepting any, which needs no new call and costs nothing without `--accept-loss`.

## What is left

A snapshot of a disk or file system keeps birth times, and is not noticed. `restore --moved` on a backup, and putting the parent's directories back, lose commits and declare no loss.
