// Package opensearch keeps OpenSearch indexes equal to the store.
//
// Each key is a document whose version is at least its commit timestamp, so
// writes may be repeated and reordered freely: an older one is turned away. A
// delete leaves a tombstone document, because OpenSearch forgets the version
// of a document that was really deleted, and a late write would bring it back.
// Readers search an alias that hides tombstones and the sink's progress.
//
// Each copy of the sink writes through aliases of its own, which its successor
// removes. They go with a deleted index too, so no write can make that again.
//
// Transactions are not atomic here. A checkpoint says that every document is
// at least that new.
//
// # Documents
//
//   - value is the value, if that is a JSON object. Other text is in value_text, and what is not UTF-8 in value_base64.
//   - JSON that OpenSearch cannot parse is in value_text too, or a string in a json column. That is JSON with a name twice
//     in one object, a name of over 50,000 bytes, a number of over 1,000, or over 100 levels, where each dot in a name
//     counts as one. If your template declares fields of value, such a value is refused instead, since searches of those
//     would miss it.
//   - @words lists the strings, numbers and booleans of a JSON value, which can double a document's size. It leaves out what
//     your template maps with "index": false or "enabled": false. To keep a field from searchers, use the tables file: a
//     pipeline or a role that hides it in value leaves it here.
//   - The id is the key. A key that is over 512 bytes, is not UTF-8 or begins with ~ gets ~ and its SHA-256 in hex.
//   - loads is an alias of the index loads-storage. Always search through an alias. The index is the sink's own, and a
//     search of it by name also finds tombstones, the sink's own documents and whatever part of a load or a new column has
//     been written. It is hidden, as are the sink's own aliases, so no pattern matches it unless your template sets
//     index.hidden to false.
//   - To choose shards, analyzers or mappings, put an index template on loads-storage before the first start.
//   - A new index gets that alias only once every partition has loaded it. Until then searches fail with "no such index",
//     and loads-storage-loading shows the rows so far.
//   - The sink refuses to start if another index has the alias loads. You can add aliases of your own, and search several
//     indexes together.
//   - It refuses "index.translog.durability: async" at each start and commit, since a crash would lose documents that its
//     checkpoint covers.
//
// # Fields without a type
//
// Your dynamic templates apply only if you also give value "dynamic": true. A field that none of them matches is then stored
// and not indexed, like a json column, but each counts against the limit on fields, so some thousands stop the sink. The
// exception is an object within which one of them could match. Its field must always be an object, or the value is refused.
// So give each dynamic template a narrow path_match. The sink refuses one that makes nested objects, so list those under
// properties.
//
// A pattern such as value.* or *_name fails too if it covers a field without a type, and so does exists of a json column, or
// of an object with such a field. For that the sink names each field of the values and json columns in the mapping, with
// empty fields such as @untyped and @unknown.
//
// A lenient query asks OpenSearch to skip each field that cannot answer it, which includes every field without a type.
//
// # Aliases
//
// You can give loads-storage further aliases, by hand or in a template. While the sink runs, it looks at them every second,
// and corrects them:
//
//   - If an alias could show deleted keys, the sink adds the filter {"term": {"deleted": false}} to any that the alias has.
//     Give that filter yourself, as below, and the alias is right from its first moment. Without it, the alias shows deleted
//     keys until a running sink has looked.
//   - During the index's first load, the sink hides each alias as loads-storage-loading@ALIAS, so that no search takes
//     some rows for all. The alias gets its name back when the load ends, or with --replace when the index has taken the old
//     one's place.
//
// # Columns
//
// As in any index, OpenSearch rounds a time in your query of a date field to the millisecond. So "lt":
// "2027-01-01T04:00:00.0001Z" leaves out a row at 04:00:00. Give whole milliseconds, or use date_nanos.
//
// The sink raises index.mapping.total_fields.limit to 20,000 and index.mapping.depth.limit to 40, unless you have set them.
// A null column is left out. With "value: any", only JSON objects are under value, and other text is value_text.
//
// An index that can be searched gains or loses a column only with [Config.ColumnsInPlace].
// A new column is filled in by writing every document again, under its own timestamp, from its own value. A field cannot
// change its mapping, so a bigint that is to become a decimal needs a new name, even during the first load. A column is
// dropped in the same way. If that work is interrupted, the next start finishes it, or with the old file undoes it.
//
// A search that queries, sorts or aggregates by a new column fails until every partition has filled it in, and by a dropped
// one until every partition has dropped it. For that time the index's aliases also cover an empty index,
// invoices-storage-new-RANDOM, which the error names. Keep index templates from matching its name, and if you delete the
// table's index in that time, delete the empty one too.
//
// Other searches go on, and return each document as it is stored, so a hit has the new column only once the fill has reached
// it. If every hit must gain the column at one moment, add it by loading a new index instead. During
// a fill in place:
//
//   - A GET by id or a terms lookup must use invoices-storage.
//   - A point in time from before the fill goes on showing the documents as they were, so it finds none by the new column.
//   - A point in time that is opened amid the fill fails once that ends, and a scroll then reports a failed shard, so open
//     them again.
//
// # Templates
//
// A dynamic template applies to a column whose name and kind it matches. A text column counts as a string, a decimal as a
// double, and a timestamp as a date. OpenSearch reads a template only when it creates an index. To choose the field of a
// column that you add later, map it with "PUT /loads-storage/_mapping" just before you add the column.
//
// The sink stops before it writes anything if the template:
//
//   - gives a column a type that does not suit it, such as text for a bigint, or long for a decimal(12,2)
//   - gives a time or a date both ignore_malformed and a format without strict_date_optional_time, since OpenSearch would
//     skip what the sink writes
//   - indexes a json column. Map that field under value instead
//   - gives another type to ts or rangefeed, or restricts _source, all of which the sink reads back
//   - sorts the index by a field, or filters an alias by one, that the template does not map
//
// In detail:
//
//   - For: Times finer than a millisecond. Map the column as: {"type": "date_nanos"}. Mind that: It holds only the years
//     1970 to 2262. OpenSearch still aggregates and rounds it by milliseconds, so end a range with "lt": "now+1d/d" rather
//     than "lte": "now/d". To sort it together with another index's date, give numeric_type.
//   - For: Long texts. Map the column as: {"type": "text"}. Mind that: It is searched by its words, and has no NAME.keyword.
//   - For: Whole numbers of up to 18 digits in a decimal. Map the column as: {"type": "long"}. Mind that: The column must
//     have no digits after the point.
//
// # Indexes of earlier releases
//
// The sink refuses an index without the field @words, which an early release made with guessed types. Replace it by the
// steps above, with a column or a template for each field that your searches name.
//
// A later release mapped the columns itself, whatever your template said. At its first start on such an index, the sink
// reads your templates and the index's rows, and stops in two cases:
//
//   - Your template maps a column, key, value_text or @words otherwise than the index does. Load a new index to apply the
//     template, or take that field out of the template to keep the index.
//   - A row is one that the sink would refuse today. The error gives the ways forward.
//
// Such an index also has value_text.keyword, or value.keyword for a table of text. Those fields cannot hold a value of over
// 10,922 characters, so the sink refuses one as it does in a column.
//
// # Never back, never revived
//
// A document's external version is its commit timestamp, so OpenSearch turns away a replayed or late write. The sink then
// reads the document, and unless its ts is later replaces exactly that one, since it may have other columns. That raises
// _version by one, so take the timestamp from ts. A document that somebody else has deleted, or replaced by one without ts,
// is written again too, so --resend mends those at once. An ingest pipeline must keep ts. The sink stops if it has to
// replace a document and finds that its own write has lost that field. It must keep _index, _id and _routing too, or the
// sink stores no further checkpoint, and says why. To tell, it reads each document back if an index has both a pipeline and
// several shards. A document that a pipeline drops is refused, since an older one would stay in its place. Filter searches
// instead. A pipeline must also pass over the sink's own documents, whose ids begin with ~progress: and ~reached:. While one
// rejects or drops those, the sink keeps connecting again, and status has the error.
//
// That is not enough for deletes. OpenSearch remembers a deleted document's version only for index.gc_deletes, a minute by
// default, and after that a late write brings it back. So the sink never deletes. It writes a tombstone, {"key", "ts",
// "deleted": true}, and the alias hides those.
//
//   - Search through the alias. A GET by id ignores an alias's filter, so there check deleted yourself.
//   - Tombstones stay until you remove them. Those well below the checkpoint can go, by _delete_by_query on loads-storage.
//     If the progress is later restored from an earlier snapshot, the sink first writes those of its other indexes again.
//
// The checkpoint is one more hidden document, ~progress:NAME.PARTITION. Every document is at least that new. With several
// tables it is in the index of the lowest prefix that the sink had at its first start, and moves to another if that table is
// dropped. So keep a dropped table's index until every partition has dropped it. Each other index has
// ~reached:NAME.PARTITION, with the highest checkpoint so far. Every shard also has a ~reached:NAME.PARTITION:NUMBER, which
// each commit writes again, and by which the sink knows that the shard has been set back. Delete none of these. If a shard
// gets a new primary between two commits, the sink connects again, and sends the changes since the first once more.
//
// Each copy of the sink writes through an alias of its own, loads-storage-NAME.PARTITION-RANDOM, and removes those of
// earlier copies. So they can write nothing more, a request of theirs that is under way cannot replace what the successor
// has written, and no write makes a deleted index again.
//
// # If the cluster is restored
//
// The index keeps every document that it was sent, even of changes that the restore has lost. Every partition then exits
// with 4, since each checks the documents of all as it connects. It first removes the aliases of those that have not
// committed since the cluster started, so one that was paused can send nothing more until it has connected again. Only a
// request that already waits inside OpenSearch can arrive after that check. Its partition exits with 4 once it has connected
// again, and the others do at their next start, or within seconds of such a checkpoint. So after a restore, trust the index
// only once every partition has passed a time after it. If one exits with 4, load a new index.
//
// # What it refuses
//
// A value that does not fit its table or its column's field, a value with a name that the mapping has no room for, a
// document that an ingest pipeline drops or fails, and any that OpenSearch answers with a 400, such as one that does not fit
// your template. If value has indexed fields, it also refuses JSON that OpenSearch cannot parse, and what could hang
// OpenSearch: JSON of over 100 levels, a string such as "1e-400000000", whose negative exponent has five digits or more, a
// string of over 10,000 digits in a long or an unsigned_long, and a bare number with such an exponent, of either sign, in
// the latter. A busy, closed or read-only index, or one whose ingest pipeline is missing, is not a refusal: the sink waits.
//
// If OpenSearch or a proxy answers a bulk with 413, 408 or 504, or keeps lacking the memory for it, the sink sends smaller
// ones. A document that is too large by itself is refused, with its key and the setting to raise.
//
// # Rights
//
// Besides reading and writing, the sink needs the rights to read its indexes' settings, statistics and _search_shards, to
// refresh them, to add to their mappings and settings, to read and manage the aliases of INDEX-storage*, to create and
// delete INDEX-storage-new-* for a new or dropped column, and to read and change the cluster's settings. With --replace it
// also refreshes and searches the old index, and moves its aliases. At its first start on an index of an earlier release, it
// reads and simulates the index templates, and reads the mappings of single fields. It stops if a right is missing. Our
// tests run OpenSearch without its security plugin.
package opensearch
