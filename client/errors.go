package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var (
	// ErrNoConsumer is returned for a name that has never been read as or acknowledged.
	ErrNoConsumer = errors.New("no such consumer")
	// ErrUnavailable is returned after Config.GiveUpAfter, and for a deletion whose outcome is unknown.
	ErrUnavailable = errors.New("no capture node can serve")
	// ErrClosed is returned by a Reader after Close.
	ErrClosed = errors.New("the reader is closed")
)

// A ResumeTooOldError refuses a feed that could have gaps. Retrying cannot help:
// read again with Options.Snapshot and no From.
type ResumeTooOldError struct {
	// Horizon is the oldest resume point that is still served.
	Horizon Timestamp
}

func (e *ResumeTooOldError) Error() string {
	return fmt.Sprintf("the resume point is too old: history before %s (%s) was garbage-collected; "+
		"reload from a snapshot, which runs into the live feed", e.Horizon, e.Horizon.Time().Format(time.RFC3339))
}

// A HistoryDivergedError refuses a position that the cluster does not hold: it
// is another cluster, or was restored to an earlier state. What was built from
// the feed may have changes that the cluster has not. Retrying cannot help: build
// it afresh, with Options.Snapshot and no From.
type HistoryDivergedError struct {
	// Message says how the cluster knows, and what to do.
	Message string
}

func (e *HistoryDivergedError) Error() string { return e.Message }

// A Loss declares that the cluster may lack commits that were once acknowledged, above From and at or below Until.
type Loss = httpapi.Loss

// A DataLostError refuses a feed or an audit that overlaps a loss, as after a restore. The cluster
// holds the position, so nothing needs reloading. Once a person has decided to go on without
// the lost commits, make a new Client with the losses' ids in Config.AcceptLoss.
//
// A Client that has met the original of a restored cluster gets it from every call, since it reads no other cluster.
// Only its feeds are told if their position lies after the backup, by a [HistoryDivergedError].
type DataLostError struct {
	Message string
	Losses  []Loss

	restored bool // The losses are those of a cluster that has taken the place of the client's own.
}

func (e *DataLostError) Error() string { return e.Message }

// A BrokenFeedError says that what arrived breaks one of the feed's promises,
// such as a digest that does not match. Nothing since the last checkpoint can
// be trusted. It means a bug or bad hardware, so it is never retried.
type BrokenFeedError struct {
	Reason string
}

func (e *BrokenFeedError) Error() string { return "the feed broke a promise: " + e.Reason }

func broken(format string, args ...any) error {
	return &BrokenFeedError{Reason: fmt.Sprintf(format, args...)}
}

// A RefusedError is a request that no node will accept.
type RefusedError struct {
	// Code is the error code of the HTTP API, if the node gave one.
	Code    string
	Message string

	denied bool // The certificate may not make the call.
}

func (e *RefusedError) Error() string { return e.Message }

// causeOf returns why ctx has ended. That is never io.EOF, which would say that a feed is complete.
func causeOf(ctx context.Context) error {
	cause := context.Cause(ctx)
	if errors.Is(cause, io.EOF) {
		return fmt.Errorf("%w: %s", ctx.Err(), cause.Error())
	}
	return cause
}

// A nodeError is a failure that another node, or a later try, may not have.
type nodeError struct {
	address string
	err     error
}

func (e *nodeError) Error() string { return e.address + ": " + e.err.Error() }
func (e *nodeError) Unwrap() error { return e.err }

// A deletionsError refuses a request that names another count of deletions than its consumer has.
type deletionsError struct{ count uint64 }

func (e *deletionsError) Error() string { return fmt.Sprintf("the count of deletions is %d", e.count) }

// classify turns the error of a call to address into one of this package's.
func classify(address string, err error) error {
	s := status.Convert(err)
	var refusal *pb.FeedRefusal
	for _, detail := range s.Details() {
		if r, ok := detail.(*pb.FeedRefusal); ok {
			refusal = r
		}
	}
	switch refusal.GetCode() {
	case httpapi.CodeHistoryDiverged:
		return &HistoryDivergedError{Message: s.Message()}
	case httpapi.CodeDataLost:
		return &DataLostError{Message: s.Message(), Losses: httpapi.LossesOf(refusal.GetLosses())}
	case httpapi.CodeDeletionsDiffer:
		return &deletionsError{refusal.GetDeletions()}
	case pb.FeedOtherCluster:
		if losses := httpapi.LossesOf(refusal.GetLosses()); losses != nil {
			return &nodeError{address, &restoredError{losses}}
		}
		return &nodeError{address, errOtherCluster}
	}
	switch s.Code() {
	case codes.OutOfRange:
		return &ResumeTooOldError{Horizon: Timestamp(refusal.GetHorizon())}
	case codes.DataLoss:
		return broken("as %s found when merging: %s", address, s.Message())
	case codes.NotFound:
		return ErrNoConsumer
	case codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Unauthenticated:
		return &RefusedError{Code: refusal.GetCode(), Message: s.Message(), denied: s.Code() == codes.PermissionDenied}
	case codes.Unimplemented:
		return &RefusedError{Message: address + " does not serve the feed: give the address of a capture node"}
	}
	return &nodeError{address, errors.New(s.Message())}
}
