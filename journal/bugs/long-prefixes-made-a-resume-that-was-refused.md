# Long prefixes made a resume that was refused

A tester of snapshots found it. With 64 prefixes of 400 bytes, a node handed out a `resume` of 69,911 bytes, and then called it damaged.

**Cause.** It listed both bounds of every prefix that was left.

**Fix.** A long list now joins the spans between which the feed has no keys. Every node already intersects it with the feed's keys. A short list stays as it was, since the sinks of earlier releases look into it.

**Test.** `TestRollingSnapshotOfManyLongPrefixesResumesAtEveryRow`.
