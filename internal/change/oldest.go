package change

// AskOldest is the request source of a BatchGet that asks about its keys' pasts. In place of a key's value it gets the
// timestamp of the oldest put or deletion that the store still has, in 8 big-endian bytes. A key with neither is left out.
//
// The request must also set need_commit_ts, so that a store from before cluster version 3 refuses it.
const AskOldest = "rangefeed-oldest-change"
