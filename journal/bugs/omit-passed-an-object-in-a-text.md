# `omit` passed an object that was stored as text

**Found by** a tester of the sinks.

**Symptom.** An imported CSV file had `driver` as JSON in a text, and `omit: [value.driver.phone]` sent the phone.

**Cause.** A text has no fields, so a rule found nothing to withhold in it.

**Fix.** A text on such a path that begins like an object makes the row a misfit. Withholding inside it was rejected, since it need not be JSON, and users' text stays as it is. Any other text still passes, as `"driver": "unassigned"` must.

**Cost.** Such a table's values are walked twice.

**Test.** `TestAnObjectThatIsStoredAsTextDoesNotPassARule`.
