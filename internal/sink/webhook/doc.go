// Package webhook posts the feed to an HTTP endpoint, in ordered and signed batches.
//
// An endpoint keeps no progress and cannot take a batch back. So each commit first stores its batches in an
// outbox, together with the progress, and only then posts them. Whichever copy of the sink posts a batch
// again, and however late, it has the same id and the same bytes.
//
//	NAME.PARTITION/commits/00000000000000000007
//	NAME.PARTITION/batches/7-RANDOM
//
// Commits are numbered, and created only if absent. A copy's first commit takes over the batches of the last one,
// and it posts those before it stages any more. The outbox may have been copied, so a batch is posted only once the
// cluster has reserved its numbers.
//
// # Events
//
//   - Events are the feed's, with the table that the key belongs to. A snapshot's have the type row. --before adds previous
//     values, and once one partition has had it, none runs without it. An outbox of an earlier release does not record that,
//     so its sink sends them until it has had --before=false. From then on, a stored request that the endpoint refuses is
//     sent without them.
//   - A value is a string, or value_base64 if it is not UTF-8. A tables file names tables, withholds fields and filters
//     rows, but its columns are not sent.
//   - An event with misfit is no row of its table, for the reason given there: its key matches no pattern, or its whole
//     value had to be withheld.
//   - Changes with the same ts are one transaction, which may span requests. A checkpoint says that all up to its ts has
//     come. One ends each --interval (500ms), even with no change, but none comes during a load.
//   - A table that is added or sent again comes as row events, whose ts may be that of the last checkpoint. No checkpoint is
//     repeated for them, so the next one says that they have all come.
//   - The headers webhook-id, webhook-timestamp and webhook-signature follow Standard Webhooks, whose libraries verify them.
//     Without --secret, the sink makes one, and keeps it in the outbox's file secret.
//
// # Answers
//
// The endpoint's answer, and the sink:
//
//   - 2xx: Goes on. Answer so only once the events are safe.
//   - 413: Halves the request, and makes later ones smaller for a minute. If one event is too large, it exits and names the
//     key.
//   - Nothing, not even to a ping of HTTP/2: Opens a new connection after 45 s, and tries again.
//   - It ends the connection: Tries again, and never halves the request, which may have been taken.
//   - 410: Exits.
//   - 408, 425, 429, 5xx, or none within a minute: Tries again for as long as it takes, with growing pauses, and after any
//     Retry-After of up to ten minutes. A request that had no answer gets twice the time, up to an hour.
//   - Any other, redirects too: Exits if the endpoint has taken nothing from this process, since the URL or the secret is
//     probably wrong. Otherwise it tries again. After five minutes of 400, 406, 411, 414, 415, 422, 431 or 451, which reject
//     the request itself, it exits and names the first key.
//
// Nothing is ever skipped, so --dead-letter has no effect. A sink that is started again begins with the request that failed,
// or a little before it. It repeats that request before it takes over, so a copy with a wrong URL or secret leaves a running
// one alone, once their stream has had an event.
//
// # The outbox
//
// The sink stores its progress and each commit's batches in --outbox before it posts them. That is a directory
// (rangefeed-outbox by default) or s3://BUCKET/PREFIX, and holds little more than one commit. In a directory, only the owner
// and the group can read its files. All partitions and any standby need the same one. On a machine whose disk does not last,
// such as a pod, use S3.
//
// A sink refuses an outbox that has been lost or set back, since it would number other events as it did before. Start one
// with a new --name, which sends a snapshot in a new stream, and remove the old name with "rangefeed consumer delete". A
// cluster that has been restored, promoted by force or given a rebuilt control refuses an outbox that is shorter than its
// backup or log knew it, and cannot tell of a later loss. So the sink goes on from the outbox's checkpoint in a new stream,
// with no snapshot. If the outbox was set back, that stream repeats the changes since then. It does the same after a
// "consumer delete" of its name, even while it runs.
//
// No two events get one number, since the cluster reserves each number before it is sent.
//
// To move an outbox, stop the sink before you copy it. Once a sink has run from a copy, the original is refused, even if its
// sink is still running, since both may reach the same endpoint. If the copy was for another endpoint, stop its sink, run
// "rangefeed consumer delete", and start the original's again. See journal/webhooks.md.
package webhook
