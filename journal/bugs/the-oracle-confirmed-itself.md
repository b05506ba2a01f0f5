# The oracle confirmed itself

**Found by** a tester of wrong flags.

**Symptom.** Two control nodes shared one `--advertise`. When the oracle was cut off, it went on beside its successor, and reads missed confirmed commits.

**Cause.** An answer to a round did not say who gave it, so the oracle took its own for a peer's.

**Fix.** The answer names its member of etcd, and counts only for the peer that has that member. `status` names nodes that share an address, and an unspecified host in `--advertise` is refused.

**Cost.** If all three share an address, there are no timestamps until each has its own. The protocol between control nodes has changed.

**Tests.** `TestAnOracleThatHearsOnlyItselfAnswersNothingAndResigns` and `TestStatusNamesAControlNodeWithAWrongAddress`.
