package replica

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// No honest client takes its commit timestamp before its prewrites have been answered. So a lock
// can be given a min_commit_ts ahead of the fence, by the time that replicating it takes, if the
// answer waits for the fence to get there. The lock then does not hold the checkpoint during
// its first round of Raft. A guess that is too high only delays the answer.

// maxLockAhead bounds that delay.
const maxLockAhead = 50 * time.Millisecond

// An ahead guesses how far, and keeps the answers that have to wait.
type ahead struct {
	by      time.Duration
	replies []earlyReply
}

type earlyReply struct {
	after timestamp.TS
	send  func()
}

// learn takes how far the fence moved while one prewrite was replicated. The guess falls more
// readily than it rises, and no sample counts for more than twice the guess. So few answers wait,
// a stall hardly moves it, and it stays near zero where fences are too far apart to wait for.
func (a *ahead) learn(moved time.Duration) {
	const fall, rise = 8, 16
	if moved < a.by {
		a.by -= (a.by - moved) / fall
	} else {
		a.by = min(a.by+min(moved-a.by, a.by+time.Millisecond)/rise, maxLockAhead)
	}
}

// release sends the answers that the fence has reached.
func (a *ahead) release(fence timestamp.TS) {
	a.replies = slices.DeleteFunc(a.replies, func(r earlyReply) bool {
		if r.after <= fence {
			r.send()
		}
		return r.after <= fence
	})
}
