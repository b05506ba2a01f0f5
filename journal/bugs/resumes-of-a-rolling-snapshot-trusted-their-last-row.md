# Resumes of a rolling snapshot trusted their last row

A reader that resumes amid changes names its last row, and the node leaves out the rows up to that one. The node looked the key up on the stores,
and then waited for it to come by in the feed. Both steps assumed that the key was one of the feed's own. Reading the code showed two cases where it is not.

- **A sink may resume without a table that it has dropped.** If its last row was that table's, the key never came by. The node left out the other tables' rows for the rest of the catch-up,
  and then reported a diverged history, at every start. It now asks the stores for the key's first change, and leaves out the rows up to that place in commit order.
- **Anybody can write a position.** A consumer whose certificate is limited to a prefix could name any key as its last row. The feed's answer then depended on whether that key existed,
  and on when it was written. The key must now be within the certificate.

A resume with a lower `until` also got changes beyond it, up to where the last progress had announced them. That is now refused, since the reader may already hold the rows of those changes.

Tests: `TestASinkResumesARollingSnapshotWithoutTheTableOfItsLastRow`, `TestRollingSnapshotRefusesAnUntilBelowTheChangesThatItHasAnnounced` and `TestClusterWithTLS`.
