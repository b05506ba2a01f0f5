# The runbook's way back from old copies lost the range

**Symptom.** Two stores were started from recent copies, and a peer refused both. The runbook said to put the latest directories back. They were retired too, as "removed from the cluster", and
the range never had a leader again, although all three of its latest disks existed.

**Cause.** Control ended the id of any store that a peer had refused, since its old disk might have voted by then.

**Fix.** An old disk [no longer does anything](an-old-disk-voted.md) that its witnesses do not know of, and the latest disk must ask them in its turn. So an id now ends only once no range has it, whoever refused the disk.

The runbook had two more traps, which no test had followed. Putting the latest directory back *in place* destroys the store that had taken over, which may hold replicas by then, so it is now started beside that one.
And "restart it on an empty disk while all other stores are up" loses two copies of three if the last repair has not ended, so it now says to wait for `ready`.

**Cost.** None. A field of the request to join is gone.

**Tests.** `TestTheLatestDisksMayBePutBackAfterCopiesThatOnlyAPeerRefused` and `TestTheLatestDisksMayBeStartedBesideTheStoresThatTookTheirPlace`. The roster's test expected the id to end at once, and now
expects it to be lost first, and never to return once it has ended.
