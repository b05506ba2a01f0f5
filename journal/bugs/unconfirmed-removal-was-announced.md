# A removal that could not be confirmed was announced all the same

**Symptom.** After one lost disk, a range with two healthy replicas could commit nothing, for ever. One of the first 8,000 seeds with
long turns and stray frames.

**Cause.** A leader [follows a removal with one more entry](removed-replica-left-while-its-vote-was-needed.md), and tells nobody until that is
committed. This one had begun to hand over, so Raft refused the entry, and we took the refusal for the end of the wait. The removed replica was
destroyed. The other two did not know that the removal was committed, and needed three of four. The leader's disk was then lost.

A leader that stalls now hands over at any moment, which made this likely. A planned stop could always have done it.

**Fix.** If the entry is refused, the leader goes on saying nothing, and proposes it again at a later tick.

**Test.** It went with the mechanism, when [joint consensus](a-move-made-one-rack-indispensable.md) replaced that.

*That entry has since given way to [demotion by joint consensus](a-move-made-one-rack-indispensable.md).*
