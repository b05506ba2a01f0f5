# A name that a disaster had lost began anew, and missed deletes

**Found by** two outside tests, of the groups and of the procedures.

**Symptom.** A mirror with `if_new="snapshot"` was restarted after a rebuild of control. It got a snapshot of the present with no error, and kept a deleted key for good. A name that a restore had set back resumed although its reader had commits that were lost. And after a planned switchover, which loses nothing, `if_new=now` was refused for ever.

**Cause.** A snapshot was taken for a safe beginning, which it is only for an empty copy. And "may have lost names" was read off the cluster's having any ancestor.

**Fix.** Names are in doubt exactly when the sinks' reports are. An unknown name is then refused unless it brings a timestamp, and after a rebuild the refusal gives the one that `recovered-consumers` holds. A name from before the disaster cannot resume by itself. Only a recorded act ends the doubt: deleting the name, deleting `recovered-consumers`, or an acknowledgement. A later switchover passes on the word that all are back, which we had at first forgotten.

| Other ways | Why they lost |
|---|---|
| End the doubt after `--max-hold` | A mirror that is down for longer would begin anew in silence, where it would otherwise be told that it is too old |
| Let `accept_loss` end it | The advice for `data_lost` is to give that id, so every lost name would pass |
| Let a group go on from the backup once it accepts the loss | It may have read lost commits, or may not have reached the backup. Acknowledgements after the end of the log are gone, so nothing can tell. The operator can say so with one command |
| A new field for the acts | The list of deleted names serves, with the disaster's time in the spelling, and earlier releases keep it |

**What it cost.** After a disaster, each new name needs one command until the operator has said that all consumers are back. A bare timestamp is still unchecked, since an idle reader sends the same request.

**Tests.** `aGroup` in `TestANewClusterHasEachFactOrKnowsThatItIsMissing`, `TestControlIsRebuiltFromTheStoresAtNewAddresses`, `TestOnlyAnActSinceTheLastDisasterEndsTheDoubtAboutAName`.
