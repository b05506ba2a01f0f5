package pb

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The states that a SinkReport may give. The last three end a process's reports.
const (
	SinkStarting = "starting"
	SinkLoading  = "loading"
	SinkRunning  = "running"
	SinkRetrying = "retrying"
	SinkPaused   = "paused" // Only from cluster version 4 on.
	SinkFailed   = "failed"
	SinkStopped  = "stopped"
	SinkFinished = "finished"
)

const (
	// SinkReportInterval is the longest that a sink waits between two reports.
	SinkReportInterval = 5 * time.Second

	// SinkNameTaken is the code that refuses a report under the name of another destination's sink.
	SinkNameTaken = "name_taken"
	// SinkSuperseded refuses a process that started before its destination's latest owner.
	SinkSuperseded = "superseded"
	// SinkDiscardsLost refuses a destination that lacks a discard which it has reported.
	SinkDiscardsLost = "discards_lost"
	// SinkRecordsLost refuses a destination that is shorter than its sink has reported.
	SinkRecordsLost = "records_lost"
	// SinkSiblingDiffers refuses to pass a name to a destination that does not have those of the sink's other partitions.
	SinkSiblingDiffers = "sibling_differs"
	// SinkRecordFull refuses orders for which control has no room.
	SinkRecordFull = "record_full"
	// SinkAlive tells a standby that another process of its sink has lately reported.
	SinkAlive = "sink_alive"

	// NewDestination stands for the id of a destination that has no progress yet, when its sink asks for a name.
	NewDestination = "new"

	maxSinkConsumers  = 2
	maxSinkLabelBytes = 64
	maxMillis         = math.MaxInt64 / int64(time.Millisecond)
)

// Alive reports whether the process meant to send more reports.
func (r *SinkReport) Alive() bool {
	return slices.Contains([]string{SinkStarting, SinkLoading, SinkRunning, SinkRetrying, SinkPaused}, r.GetState())
}

// HasProgress reports whether the sink has found progress in its destination, or stored some.
func (r *SinkReport) HasProgress() bool {
	if r.Destination == "" { // A program of the user's need not give one.
		return slices.Contains([]string{SinkLoading, SinkRunning, SinkFinished}, r.State)
	}
	return r.Destination != NewDestination
}

// Run returns the process that has sent the report.
func (r *SinkReport) Run() *SinkRun {
	return &SinkRun{Name: r.Name, Destination: r.Destination, Started: r.Started, Place: r.Place}
}

// Check refuses a report that control could not keep or show.
func (r *SinkReport) Check() error {
	if !r.Alive() && !slices.Contains([]string{SinkFailed, SinkStopped, SinkFinished}, r.GetState()) {
		return fmt.Errorf("%.40q is not a state of a sink", r.GetState())
	}
	if len(r.Consumers) > maxSinkConsumers || max(len(r.Kind), len(r.Host), len(r.Process), len(r.Destination), len(r.Formerly), len(r.Commit.GetId())) > maxSinkLabelBytes {
		return fmt.Errorf("a sink has at most %d consumers, and a kind, host, process, destination and commit of at most %d bytes", maxSinkConsumers, maxSinkLabelBytes)
	}
	orders := r.Discards.GetOrders()
	if len(r.Discards.GetDigest()) > sha256.Size || len(orders) > MaxSinkOrders || slices.ContainsFunc(orders, func(hash []byte) bool { return len(hash) != sha256.Size }) {
		return fmt.Errorf("a sink's discards have a digest and at most %d orders, of %d bytes each", MaxSinkOrders, sha256.Size)
	}
	durations := []int64{r.ErrorAgeMs, r.GetDeadLetterAgeMs()}
	for _, c := range r.Consumers {
		if err := CheckConsumerName(c.GetName()); err != nil {
			return err
		}
		durations = append(durations, c.IntervalMs)
	}
	if slices.Min(durations) < 0 || slices.Max(durations) > maxMillis {
		return fmt.Errorf("a sink's ages and intervals are 0 to %d milliseconds", maxMillis)
	}
	return CheckConsumerName(r.Name)
}

// MaxSinkOrders leaves 64 bits of a digest that no choice among the orders can make up by chance.
const MaxSinkOrders = 192

// Control's refusals of a report that have codes of their own begin with these words.
var (
	ErrSuperseded     = errors.New("a later copy of this sink has reported")
	ErrDiscardsLost   = errors.New("the destination is from before a discard")
	ErrRecordsLost    = errors.New("the destination is shorter than it was")
	ErrPassedOn       = errors.New("this cluster has been demoted, and has passed on its record of the sinks: start this one with the promoted cluster's address")
	ErrRecordFull     = errors.New("the cluster has no room for more of this sink's orders")
	ErrSinkAlive      = errors.New("another copy of this sink is alive")
	ErrSiblingDiffers = errors.New("the name of another partition is not this destination's")
)

// SinkRefusalCode returns the code for the message with which control has turned a report away.
func SinkRefusalCode(message string) string {
	switch {
	case strings.HasPrefix(message, ErrSuperseded.Error()):
		return SinkSuperseded
	case strings.HasPrefix(message, ErrDiscardsLost.Error()):
		return SinkDiscardsLost
	case strings.HasPrefix(message, ErrRecordsLost.Error()):
		return SinkRecordsLost
	case strings.HasPrefix(message, ErrSiblingDiffers.Error()):
		return SinkSiblingDiffers
	case strings.HasPrefix(message, ErrRecordFull.Error()):
		return SinkRecordFull
	case strings.HasPrefix(message, ErrSinkAlive.Error()):
		return SinkAlive
	}
	return SinkNameTaken
}
