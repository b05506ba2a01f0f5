# A first text made OpenSearch's field a date

**Found by** a tester of the OpenSearch sink.

**Symptom.** After the value `2027-01-04`, all other text was refused.

**Cause.** The sink left the mapping of `value_text`, and of `value` in a table of text, to OpenSearch's guess.

**Fix.** A new index maps the first as text, and in a table of text detects no dates.

**Cost.** An index that exists keeps its mapping.

**Tests.** `TestOpenSearch/TextThatLooksLikeADateFixesNoType`.
