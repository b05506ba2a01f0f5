# A held refusal took another's text

**Symptom.** In `bench --scenario overload-transfers` with sequenced commits, about one run in six had a transaction with one part
told that it had committed and another told that it was dropped. A writer that heard the drop first would have committed it again. This was never released.

**Cause.** A trace of every decision showed that both parts had committed, and that no store had decided a drop. When refusals come in a flood, a store
holds them back, and keeps only the text of each stream's latest to save memory. That was harmless while every such text meant "begin again". A drop is
final for all copies of a part, and an overload's refusal only for one copy. So a resent part that was refused for an overload went out with another transaction's drop.

**Fix.** A refusal whose text means more than "come again later" is not held. `TestARefusalInAFloodKeepsItsMeaning` checks that.

**Why it was missed.** The model and the simulation leave out the gRPC front end, and `verify` never sent enough refusals. The load generator
found it because it waits for the answers of all parts and compares them, which a real writer need not do.
