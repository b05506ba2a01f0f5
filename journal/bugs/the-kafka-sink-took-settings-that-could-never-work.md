# The Kafka sink took settings that could never work

**Found by** a tester of the Kafka sink.

**Symptom.** A table could have the topic of the sink's transactions. With an interval above the transaction's timeout, or progress that outgrew a record, the sink tried for ever.

**Cause.** Nothing compared those settings, and a record that was too large passed for a passing fault.

**Fix.** The first two are refused at the start. The third ends the sink, with its cause and the remedy.

**Cost.** None.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/WhatCanNeverWorkIsRefusedAtTheStart`.
