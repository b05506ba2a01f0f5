package web

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// stuck is the lag that is more than a failover.
const stuck = 5 * time.Second

// standbyStuck is the lag of a standby that is more than the log's usual interval.
const standbyStuck = time.Minute

// A verdict says in plain words how the checkpoint is doing.
type verdict struct {
	Tone     string `json:"tone"` // good, slow or bad.
	Headline string `json:"headline"`
	Detail   string `json:"detail"`
}

func (r Reading) judge() verdict {
	v := r.judgeCheckpoint()
	if r.Oracle == "" { // All else that this node knows may be old.
		return v
	}
	var warnings []string
	if links := r.DescribeLinks(); links != "" {
		warnings = append(warnings, "The network is broken "+links+".")
	}
	if down := r.DownControls(); len(down) > 0 {
		warnings = append(warnings, fmt.Sprintf("Control node %s is down, so restart no other.", strings.Join(down, " and ")))
	}
	if r.UnderReplicated > 0 {
		warnings = append(warnings, "A store is down, so the loss of one more can stop the feed.")
	}
	if sentence := r.warnOfZones(); sentence != "" {
		warnings = append(warnings, sentence)
	}
	if nodes := r.DecisionLog.WaitsFor; len(nodes) > 0 {
		warnings = append(warnings, fmt.Sprintf("Some commits are in doubt until control node %s answers the oracle.", strings.Join(nodes, " or ")))
	}
	if all := r.Standouts(); len(all) > 0 && v.Tone == "good" {
		v.Headline = fmt.Sprintf("The checkpoint is moving, but store %d is slower than the others.", all[0].Store)
		warnings = append(warnings, "The card below says how.")
	}
	if v.Tone != "good" { // What explains the headline comes first.
		v.Detail = strings.Join(append([]string{v.Detail}, warnings...), " ")
	} else if len(warnings) > 0 {
		v.Tone, v.Detail = "slow", strings.Join(append(warnings, v.Detail), " ")
	}
	return v
}

func (r Reading) judgeCheckpoint() verdict {
	slowest := r.slowestCapture()
	switch {
	case r.Oracle == "" && r.Waiting != "":
		return verdict{"bad", "This control node has no quorum, and so cannot reach the oracle.", "It is not serving: " + r.Waiting + "."}
	case r.Oracle == "":
		return verdict{"bad", "This control node cannot reach the oracle.",
			"Without one, nothing commits and no checkpoint advances. A majority of the control nodes must be up and in touch."}
	case r.Ranges == 0 && r.Unled != nil:
		return verdict{"bad", "This control node has not heard from any range's leader yet.", r.explainUnled()}
	case r.Ranges == 0 && r.Leaderless > 0:
		return verdict{"bad", "This control node has not heard of any range yet.", "It learns of each from the store that leads it."}
	case r.Ranges == 0:
		return verdict{"slow", "Waiting for stores.", fmt.Sprintf("The first range is created once three have joined; %d have.", len(r.Stores))}
	case r.Standby != nil:
		v := verdict{"good", "This cluster is a " + r.DescribeRole() + ".", "It serves no writer and no consumer until it is promoted."}
		if r.Standby.Obstacle != "" || r.Standby.LagSeconds > standbyStuck.Seconds() {
			v.Tone = "bad"
		}
		return v
	case r.DemotedAt != 0:
		return verdict{"slow", "This cluster was " + r.DescribeRole() + ".", "Its standby can be promoted with no loss. Until then, the demotion can be undone."}
	case r.WritersWait != "":
		return verdict{"bad", "Nothing commits.", "The reason is that " + r.WritersWait + "."}
	case slowest == nil:
		return verdict{"bad", "There is no feed, because no capture node is serving.",
			"The stores keep their history, so consumers can resume once one starts."}
	}
	if missing, whole := adminapi.MissingShards(r.Captures); !whole && len(missing) > 0 {
		return verdict{"bad", fmt.Sprintf("No capture node is up for shard %s.", strings.Join(missing, ", ")),
			"The feeds that need those keys stand still. The stores keep their history, so consumers can resume once one starts."}
	}
	lag := r.captureLag(*slowest)
	if full, _ := r.StoresWithoutRoom(); len(full) > 0 && lag <= late {
		return verdict{"bad", fmt.Sprintf("The disks of stores %v are full.", full),
			"Nothing is holding the checkpoint, but the ranges that those stores lead refuse new values until there is room."}
	}
	if v := r.judgeSinks(); v.Tone != "" && lag <= late {
		return v
	}
	if lag <= late {
		return verdict{"good", "Nothing is holding the checkpoint.",
			fmt.Sprintf("Every capture node that is up has all changes until %s ago.", words(lag))}
	}
	v := verdict{Tone: "slow", Headline: fmt.Sprintf("The checkpoint is %s behind.", words(lag))}
	if lag > stuck {
		v.Tone = "bad"
	}
	if len(r.CutOff()) > 0 {
		v.Detail = "This control node cannot see what the stores that are cut off from it lead. Another's page can say what holds the checkpoint."
		return v
	}
	// The stores' own word comes first: capture sees a dead leader only as silence.
	if o := r.Oldest; o.Resolved != 0 && r.rangeLag(o) > lag/2 {
		v.Detail = r.explain(adminapi.HeldBy{Range: o.Range, Store: o.Store, Cause: o.Cause.Name(), Txn: o.Txn},
			fmt.Sprintf("Range %d, which begins at %s,", o.Range, showKey(o.Span.Start))) + r.explainWaits()
		return v
	}
	if r.Unled != nil {
		v.Detail = r.explainUnled()
		return v
	}
	if o := r.Oldest; o.Range == 0 && r.Leaderless > 0 {
		v.Detail = fmt.Sprintf("No store has reported the range that begins at %s to this control node, so it has no leader. "+
			"An election needs two of its three replicas.", showKey(o.Span.Start)) + r.explainWaits()
		return v
	}
	v.Headline = fmt.Sprintf("Capture node %s is %s behind the stores.", slowest.Address, words(lag))
	v.Detail = "The stores are on time, so consumers can read from another capture node."
	switch h := slowest.HeldBy; {
	case h == nil:
	case h.Cause == pb.Cause_CAUSE_BROKEN_LINK.Name():
		v.Detail = fmt.Sprintf("Its link to store %d is broken. %s", h.Store, v.Detail)
	case h.Range == 0:
		v.Detail = "It is waiting for a range that no store has reported to it. " + v.Detail
	case h.Cause == pb.Cause_CAUSE_CATCHING_UP.Name():
		v.Detail = fmt.Sprintf("It is reading what it missed of range %d from store %d. %s", h.Range, h.Store, v.Detail)
	default:
		v.Detail = fmt.Sprintf("It is waiting to hear of range %d from store %d. %s", h.Range, h.Store, v.Detail)
	}
	return v
}

// judgeSinks names the worst sink that is not copying or is behind. Its verdict is empty if there is none.
func (r Reading) judgeSinks() (worst verdict) {
	consider := func(tone, headline string) {
		if tone != "good" && worst.Tone != tone && worst.Tone != "bad" {
			worst = verdict{tone, headline, "Nothing is holding the checkpoint, so its other consumers go on. The sink's state and last error are at the foot of this page."}
		}
	}
	for _, s := range r.Sinks {
		if s.InTrouble() {
			consider(stateTone(s), fmt.Sprintf("Sink %s is not copying.", s.Name))
		}
	}
	if worst.Tone != "" {
		return worst
	}
	for _, s := range r.Sinks {
		if s.State == pb.SinkStopped || s.State == pb.SinkPaused {
			consider("slow", fmt.Sprintf("Sink %s is %s.", s.Name, s.State))
		} else {
			consider(overdueTone(s.OverdueSeconds, s.IntervalSeconds), fmt.Sprintf("Sink %s is %s behind.", s.Name, words(r.lag(s.Checkpoint, 0))))
		}
	}
	return worst
}

// explain completes a sentence whose subject is the range that h names.
func (r Reading) explain(h adminapi.HeldBy, subject string) string {
	where := fmt.Sprintf("store %d", h.Store)
	i := slices.IndexFunc(r.Stores, func(s adminapi.Store) bool { return s.ID == h.Store })
	if i >= 0 {
		where += " (" + r.Stores[i].Address + ")"
	}
	var why string
	switch {
	case i >= 0 && !r.Stores[i].Up:
		why = "was led by " + where + ", which is down, and has no new leader. An election needs two of its three replicas."
	case h.Cause == pb.Cause_CAUSE_LOCK.Name():
		why = fmt.Sprintf("has a lock of transaction %s on %s. The store is asking the transaction's primary to let the checkpoint pass.", h.Txn, where)
	case h.Cause == pb.Cause_CAUSE_NO_QUORUM.Name():
		why = "is led by " + where + ", which cannot reach either of its other replicas."
	case h.Cause == pb.Cause_CAUSE_NO_LEADER.Name():
		why = "has no leader; the last was " + where + ". An election needs two of its three replicas."
	case h.Cause == pb.Cause_CAUSE_MERGING.Name():
		why = "is frozen for a merge on " + where + "."
	case h.Cause == pb.Cause_CAUSE_CATCHING_UP.Name():
		why = "is led by " + where + ", which is still applying its log."
	default:
		why = "is led by " + where + ", where every range is late. That store is overloaded, or cannot reach the oracle."
	}
	return subject + " " + why
}

func (r Reading) explainUnled() string {
	var down string
	if i := slices.IndexFunc(r.Stores, func(s adminapi.Store) bool { return s.ID == r.Unled.Store && !s.Up }); i >= 0 {
		down = fmt.Sprintf(", and store %d (%s), which has one, is down", r.Unled.Store, r.Stores[i].Address)
	}
	return fmt.Sprintf("Range %d, which begins at %s, has had no leader since this control node started. "+
		"An election needs two of its three replicas%s.", r.Unled.RangeId, showKey(r.Unled.Start), down) + r.explainWaits()
}

// explainWaits names a restarted store that waits for others, if there is one.
func (r Reading) explainWaits() string {
	i := slices.IndexFunc(r.Stores, func(s adminapi.Store) bool { return len(s.WaitsFor) > 0 })
	if i < 0 {
		return ""
	}
	return fmt.Sprintf(" Store %d has restarted, and waits to hear from %s. Start the stores that are waited for. "+
		"If one's disk is gone for good, see “rangefeed store lost --help”.", r.Stores[i].ID, r.Stores[i].DescribeWaits())
}

func words(d time.Duration) string {
	switch {
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < time.Minute:
		return fmt.Sprintf("%.1f s", d.Seconds())
	}
	return d.Round(time.Second).String()
}
