# A damaged control node failed at every start, or served a record that nobody wrote

**Symptom.** With etcd's database zeroed or cut short, a node died with a panic or SIGBUS until someone emptied its directory. With one bit of `member.json`
changed, it exited as another cluster's. With one bit of a record changed, it went on, and handed the record out.

**Cause.** etcd opens its database on a goroutine of its own, beyond our `recover`, and exits on some damage to its log. Neither the database nor `member.json` had a checksum.

**Fix.** Records and `member.json` have checksums. A start checks that the database's pages form a tree, and reads all of it. A node serves only once a peer has the same
records and members at the same revision, and is damaged if it differs from both. The runtime copies its report of a crash into the directory, so two crashes in a row
inside etcd count as damage too, and kills do not. A damaged node moves nothing until the other two have a quorum. It then keeps its data, with `member.json`, and rejoins.

**Tried, and not enough.** Damage to real nodes' files, mostly random, got past each of these in turn. The last 640 random rounds all healed.

- Reading the database through its own code. A page that is its own child made that loop, and take memory without end.
- Checksums. They cannot show a missing record or a wrong index of what was applied. One such node took the cluster for restored, and stopped serving.
- Reading every page in use. A file that lacked only free pages ran well, but could not be sent, so the next node to rejoin waited for ever.
- Comparing alone. A leader that had lost the third node's name kept it from catching up to settle the matter. A node that lists fewer members than its peer now gives up the lead.

A mark that is left before each start was rejected unbuilt: a few kills would make the best log count as the worst.

**Cost.** Control's format on disk is 2. A start reads the database once more, and makes one more call.

**Found later.** Damage that only the comparison could see [was copied to a lagging node](a-lagging-control-node-copied-damage.md).

**Tests.** `TestADamagedNodeRejoinsAndKeepsItsData`, `TestARecordThatIsDamagedWhileTheNodeRunsIsNeverHandedOut`, `TestWithTwoNodesDamagedNoDataIsMoved` and `TestEveryBitOfTheIdentityIsChecked`.
On real processes: `TestAControlNodeWithADamagedDatabaseRejoins`, `TestAControlNodeRejoinsAfterDamageTo`, `TestAControlNodeThatHasLostAPeersNameRejoins` and `TestAControlNodeWhoseEtcdCrashesAtEveryStartRejoins`.
