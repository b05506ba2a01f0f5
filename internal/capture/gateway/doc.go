// Package gateway reads and writes keys for callers that have only HTTP. It is an
// ordinary writer of the cluster, and connects only when it is first used.
//
// # Lost ids
//
// A cluster knows when it may have lost ids, and does not guess. That lasts until --gc-ttl has passed since their commits.
// Meanwhile some requests with an id write nothing, and get 504 outcome_unknown:
//
// After, and these are refused:
//
//   - A restore or a forced promotion whose log lacks some ids, as its last segment does if the stores died first: One whose
//     id is not on record, if one of its writes equals a change of that time.
//   - "recover ranges" or "store accept-copy": The same, for all the time before it. Also one whose id is on record, if some
//     of its writes are gone.
//   - One of those, in a cluster that was restored or promoted from a backup which lies within or after the lost time, as
//     any does after "recover ranges": Each whose id is not on record. After "recover ranges", also each that committed
//     before both the recovery and the backup.
//   - A restore of a backup from before cluster version 3, unless its log goes on to that version: Each whose id is not on
//     record.
//   - A restore or a promotion that was made before cluster version 3, until the horizon has passed it: Each whose id is not
//     on record.
//
// An id that is on record may also have expired, and have been used again in the lost time. So a request that would get 422
// gets 504 instead, as does one that failed with 409 and may have been applied since.
//
// Read the request's keys, and send what is missing without an id. Go's Txn.Once cannot know the writes. So it returns a
// *kv.ForgottenError for every key that is not on record, or that committed before a recovery. If its Commit is zero and you
// know that the request is new, call Txn.AssumeNew with its key and go on, or Commit refuses the transaction. Otherwise
// abandon that, and send its other requests in another.
//
// An earlier release's Go library did not record whether a commit of a key was a new request or a repeat. If a restored
// cluster has such a commit and cannot tell which it was, Once and OnceFor return a *kv.ForgottenError with Ambiguous set.
// Read the request's keys, and send what is missing with a new key. "recover ids" does not end this refusal, which lasts
// until the key expires.
//
// Once no writer will repeat a request from before the loss, run "rangefeed recover ids --confirm". Every id that is not on
// record then counts as new.
//
// # Waiting
//
// Requests for a range without a leader wait apart from the others, and so do those for a key that many have waited for
// for half a second. They may get 503 early if over 32 MiB of them are waiting.
package gateway
