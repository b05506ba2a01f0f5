# Any role could learn a dead letter's key

**Found by** a tester of billing.

**Symptom.** A role with no rights on any table called `billing_is_closed`, whose error named the least of the letters' keys.

**Cause.** That function runs with the sink's rights, and everybody may execute it.

**Fix.** The error names a key only if the session's role may read the letters. Others learn only their number.

**Cost.** A role that may not read the letters must ask one that may which key keeps a period open.

**Tests.** `TestStrangerLearnsNoLettersKey`.
