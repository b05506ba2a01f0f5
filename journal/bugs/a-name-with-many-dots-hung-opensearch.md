# A field's name with many dots hung the OpenSearch sink

OpenSearch makes an object of each part of a dotted name. With 5,000 dots its stack overflowed and it never answered, so the sink could neither go on nor name the key.

The sink now refuses JSON that is over 100 levels deep, and counts each dot in a name as a level. OpenSearch's own limit on a mapping is 20, so the refusal costs something only to
an index that has raised that, or does not map its values. Each JSON value is also scanned for its depth.

Tests: `TestWrongDocumentsInOpenSearch/FieldNameWithManyDotsIsSetAside`, `TestDepthCountsNestingAndTheDotsInNames`.
