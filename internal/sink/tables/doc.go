// Package tables maps the store's keys and values to named tables with typed
// columns. One file describes the mapping, and every sink reads it the same way:
//
//	tables:
//	  invoices:
//	    pattern: invoice/{id}
//	    columns:
//	      id: bigint
//	      carrier: text not null
//	      amount: decimal(12,2) from value.total.amount
//
// A column never holds an approximation of its field. A field that it cannot
// hold exactly is a *MisfitError, and only a missing or null field is null.
//
// Apart from Load, the package does no I/O. A Set and its Tables never change,
// and are safe for concurrent use.
//
// # Proposed types
//
// propose makes a table for each length of key under whatever comes before the keys' first slash, or under each --prefix. It
// gives each part of the key and each field the narrowest type that fits the first 10,000 rows (--sample). A number is a
// double only if most of its values have long fractions, so one 0.30000000000000004 leaves money a decimal. Read the result
// over: it cannot know that an amount which happens to be whole is money. A field that is null in every sampled row gets no
// column. A field that every sampled row has is "not null", so that a sink stops if writers rename the field or leave it
// out. Any other is "null".
//
// No proposed type alters a sampled value. A number keeps its value, a boolean its truth and a time its instant, and any
// other string or part of a key keeps its spelling:
//
// Sampled, and proposed:
//
//   - "12.50" and "3.00": decimal(18,2). A number in quotes is never a double.
//   - "008.45", or "1.1" and "1.10", or the key zip/00501: text. If such a key is a padded number, write {id:05} and bigint
//     yourself.
//   - A number with more digits than a double holds: decimal, or text beyond 38 digits.
//   - A time without a zone: timestamp(utc), with a comment. Make it text if the times are not in UTC.
//   - A time with nanoseconds: text or bigint. Write timestamp or timestamp(ns) yourself if microseconds will do.
//
// # What destinations take
//
// A sink refuses these before it loads anything. propose avoids them, and check mentions those that do not depend on the
// sink's name.
//
// Sink, and refuses:
//
//   - postgres: The columns xmin, xmax, cmin, cmax, ctid and tableoid. A table whose name has one character or over 48
//     bytes, or is needed for something else, such as invoices_changes beside invoices with --history.
//   - iceberg: A table named NAME_progress, where NAME is the sink's.
//   - kafka: A topic of over 180 characters, or one that collides with another, such as account_owner with the sink's own
//     account.owner.
//   - opensearch: An index with a capital, a space or one of /\*?"<>\|,#:, one that begins with _, - or +, one that leaves
//     no room in 255 bytes for the sink's aliases, and loads-storage beside loads.
//
// A table may have 500 columns. propose writes at most 150, and 4,096 in all, since a row in PostgreSQL has only 8 kB, and a
// Kafka sink's progress lists every column.
//
// # Keys and times
//
// A number in a key has one spelling. invoice/017 and invoice/1.7e1 are misfits of a bigint, since they would share an id
// with invoice/17. So are 01798761600 and 1798761600.50 of a timestamp(s): read a fixed number of decimals into a decimal.
// An RFC 3339 time is no number, and may have any of its forms.
//
// A date or timestamp may lie just outside the years 1 to 9999 in UTC. Python's Avro reader fails on such a record, so a
// field that has such times needs text. A leap second counts as the one after it.
//
// # Withholding fields and rows
//
//   - A row that stops matching where is deleted in the destination, and one that begins to match is inserted. In a bill
//     those are a credit and a charge. The key of a row that never matched is never sent. For this the sink reads previous
//     values, which costs the cluster more.
//   - In where, value.stops[0] is the first element, "get(value.stops, 1)" the second, and value.stops[-1] the last. A new
//     table's value.stops[1] is refused, since a column's source counts from 1.
//   - In where, a missing field or element is nil. That is not true, differs from every value, and is neither above nor
//     below any. The functions are all, any, none, count, len, abs, int, float, string, type, lower, upper, trim, split and
//     get. Give them a default for a field that may be missing, as in "len(value.stops ?? [])".
//   - Numbers in where are exact, in fields, literals and arithmetic, so an id above 2^64 keeps every digit, and "0.1 + 0.2
//     == 0.3". float rounds nothing, int drops the fraction, and string(12.50) is "12.5". where fails for a division by
//     zero, a power that is not a whole one from 0 to 255, and a number with over 1,000 characters or an exponent beyond
//     999.
//   - where also fails if it compares a number with a number in quotes, such as 17 with "17". If a field may have either,
//     write "float(value.id ?? 0) == 17".
//   - Two amounts in quotes are ordered as numbers, so "900.00" < "1000.00". where fails if it adds two, or equates two
//     spellings of one, such as "12.50" and "12.5": put each in float. Beside a boolean, the strings that a boolean column
//     takes are booleans.
//   - Two times that a timestamp column would take are compared as instants. where fails if it orders a text such as "12e4"
//     that gives one answer as a number and another as an id. Use float, or put a letter before each side.
//   - where fails if it orders an amount or a time against a spelling that it cannot read, such as "1,200.00", "12/31/2026"
//     or "2027-01-01 09:00:00Z". It also fails for versions of three parts or more whose spelling has another order than
//     their numbers, as in "1.10.0" >= "1.2". An empty text comes before all others.
//   - An index or a slice of a text counts characters. all, any, none and count fail for a text.
//   - A value that is not JSON, or for which where fails, is a misfit. So is one that has an object as text on a path of
//     omit or mask, as an imported CSV file may. The destination gets the reason in place of the value.
//   - Any of these settings needs a secret of at least 16 bytes in RANGEFEED_MASK_KEY, such as "openssl rand -hex 16"
//     prints. Keep it, and give it to every partition. Sinks that share it give the same hashes.
//   - hash goes by a field's meaning, so spacing, escapes and the order of members make no difference, and 12.50, 1.25e1 and
//     "12.5" have one hash. No number is rounded. A text is hashed as it is, so "12.50" has another. hash_as_written hashes
//     an object, an array or a number as it is spelt. A destination that got hashes from an earlier release reads hash as
//     that in all its tables, and logs so. Give it to a new destination that must join such fields with that one. Texts and
//     plain integers join either way.
//   - A new table sends no value until each field of omit, mask and where has been found in some row, so a misspelling stops
//     the sink and leaks nothing. The sink searches up to a million keys as it starts, or at the first value of a table that
//     began empty. Until then you can correct those settings. A standby that relieves another copy corrects none, and a file
//     with the earlier ones is refused, unless each partition is started with "--resend TABLE". List a field that is rare or
//     yet to come under optional. In where, a default with ?? says the same, and a field such as .hazmat in
//     "any(value.stops, .hazmat)" may be found at any depth. "private" in value.flags names a field too, unless some row has
//     an array there.
//   - The settings and the secret are fixed for a destination, since it would keep what it was already sent. To change them,
//     load a new one. Nor does a new table take back the whole values that its keys were sent with while they fitted no
//     table.
//   - All the sources of a column must be withheld alike, or the file is refused. If you plan to rename a masked field, mask
//     its new name from the start, and list that under optional.
//   - Keys are never masked. If a key fits no pattern, and a table under the same prefix withholds anything, the key's whole
//     value is withheld. That goes on if you drop that table, so keep the secret. Only that destination knows of it, so put
//     the table back in the file before you load a new one. With --history, such a key stops the sink even with
//     --dead-letter, until you add a table for it or discard it.
//   - Put a where that begins with ! in single quotes, since YAML gives that sign a meaning. A // comment needs "where: |",
//     since YAML otherwise joins the lines.
//   - The sink's progress, and PostgreSQL's sums of open periods, have digests of whole values. The sink encrypts those with
//     the secret, so that a reader cannot find a short field by trying every value. So it does the keys that say how far a
//     load has come, if any table has a where. The stored history is therefore of use only to the sink. Counts are not
//     encrypted, so a reader can tell how many changes where has left out.
//   - Other counts and digests in the destination cover what it was sent, and so differ from "rangefeed audit". PostgreSQL's
//     periods are still audited: the sink adds up what it has withheld, and the two together must be what the stores count.
//
// # Changing the file
//
//   - Add a table: It is loaded in place.
//   - Add a column: It is filled in for the old rows too: from the values that the destination holds, or in Kafka by sending
//     the table again.
//   - Widen a column: Take off "not null", give a timestamp a unit or utc, or make a number a decimal with no fewer digits
//     on either side of the point. decimal(12,2) may become decimal(13,3), and bigint decimal(21,2), though not in
//     PostgreSQL or OpenSearch. A part of the key cannot gain digits after the point, and in Debezium's envelope or Avro a
//     wider number takes a new topic.
//   - Give a column a further source: Keep the old sources, in their order. The column is filled in again, as a new one is,
//     so old rows that have the new field get its value. That is refused if a value that was not null would change, or a
//     closed period.
//   - Add or remove null, or reorder tables or columns: Changes nothing that is stored.
//   - Anything else: Refused before anything is written, whatever the flags: a narrower or other type, a source that is
//     replaced or taken away, a missing column, a missing or renamed table, other keys or formats.
//
// A sink with an older file than its destination's, or than another of its partitions, lacks something that is there. So it
// stops too, and says what. A running one does so within seconds, or at its next commit. Until a table's first snapshot is
// in, or outside PostgreSQL has let changes pass, nothing has been answered, and its columns may change in any way. But a
// standby that relieves another copy changes none, and to go back to a source or a type that has been corrected, start each
// partition once with "--resend TABLE". With Debezium's envelope, that may take a new topic. In OpenSearch, another type
// needs a new name.
//
// To change what a column means, add a column with a new name. To be rid of the old one, take it out of the file and start
// each partition once with "--drop TABLE.COLUMN". The whole values stay, but the column goes from every row: queries that
// name it fail, or in OpenSearch and Kafka find only nulls. Its name cannot be used again. In a table with a prefix, the
// column of the key's last part says how many parts a key may have. It can be dropped only if another column reads that
// part, or none reads the key.
//
// A table that was added, or was in the first file, with the wrong keys or formats stops the sink at its first record. Take
// it out, or describe it anew under another name, and start each partition once with "--drop TABLE". What it has loaded is
// left in the destination, in PostgreSQL under another name. If another table shares its prefix, that one is sent again, so
// that keys which now fit no table are refused. Once any partition has its whole snapshot and at least one record, a table
// cannot be dropped, so run "tables check" before you add one. But once one partition has dropped a table, all can, even if
// its first records have just reached another.
//
// An old value that does not fit a new column stops the sink. In PostgreSQL nothing has then been changed, and you must
// choose a wider type. In the others, --dead-letter makes it a dead letter.
package tables
