package serve

import (
	"context"
	"errors"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	codeBrokenFeed = "broken_feed"
	// codeShareUsed is only for a node that merges, which would otherwise try for ever and tell its reader nothing.
	codeShareUsed = "share_used"
)

var errControlUnreachable = httpapi.Unavailable("this capture node cannot reach a quorum of the control nodes; " +
	"try again, or try another capture node")

func tooOld(from, horizon timestamp.TS) *httpapi.Error {
	e := httpapi.ResumeTooOld(from, horizon)
	e.Message += " (ask for snapshot=true, without from)"
	return e
}

func nameTaken(message string) *httpapi.Error {
	return httpapi.Errorf(http.StatusConflict, pb.SinkNameTaken, "%s", message)
}

// consumerUnknown refuses to guess where a name begins.
func consumerUnknown(name string) *httpapi.Error {
	return httpapi.Errorf(http.StatusConflict, httpapi.CodeConsumerUnknown, "there is no consumer named %q. Check the spelling against `rangefeed consumer list`. "+
		"If the name is new, say where it begins: add if_new=snapshot, if_new=now or if_new=TIMESTAMP (--if-new in tail, IfNew in Go, ifNew in Java), "+
		"which later starts ignore", name)
}

// refusal turns an error of the layers below into an *httpapi.Error. Whatever is
// not known to be final asks the caller to try again.
func refusal(err error) error {
	var (
		api      *httpapi.Error
		old      *timestamp.TooOldError
		control  *uplink.RefusedError
		deleted  *uplink.DeletionsError
		promises *client.BrokenFeedError
		lost     *timeline.DivergedError
		unsure   *timeline.UncheckedError
		relayed  *client.HistoryDivergedError
		lossy    *client.DataLostError
	)
	switch {
	case err == nil:
		return nil
	case errors.As(err, &api):
		return api
	case errors.As(err, &old):
		return tooOld(old.TS, old.Horizon)
	case errors.As(err, &lost):
		return diverged(lost.Reason)
	case errors.As(err, &unsure):
		return unchecked(unsure)
	case errors.As(err, &lossy):
		return &httpapi.Error{Status: http.StatusConflict, Code: httpapi.CodeDataLost, Message: lossy.Message, Losses: lossy.Losses}
	case errors.As(err, &relayed):
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeHistoryDiverged, "%s", relayed.Message)
	case errors.As(err, &control) && control.Message == pb.ErrNamesPassedOn.Error(): // Its caller waits, since the demotion may be undone.
		return httpapi.Unavailable("%s", control.Message)
	case errors.As(err, &control) && control.Code == codes.InvalidArgument:
		return httpapi.BadRequest("%s", control.Message)
	case errors.As(err, &control) && control.Code == codes.ResourceExhausted:
		return httpapi.Conflict("%s", control.Message)
	case errors.As(err, &deleted):
		e := httpapi.Errorf(http.StatusConflict, httpapi.CodeDeletionsDiffer, "%v", deleted)
		e.Deletions = &deleted.Count
		return e
	case errors.As(err, &promises):
		return httpapi.Errorf(http.StatusInternalServerError, codeBrokenFeed, "%v", err)
	}
	return httpapi.Unavailable("%v; try again", err)
}

// limited reports whether there are keys that the caller may not read.
func limited(ctx context.Context) bool { return node.CheckKeys(ctx, span.Set{}) != nil }

// discreet keeps the words of the layers below from a limited caller, because
// they may quote a range's bounds or another's key.
func discreet(ctx context.Context, err error) error {
	e, refused := errors.AsType[*httpapi.Error](refusal(err))
	if _, own := errors.AsType[*httpapi.Error](err); refused && !own && e.Status >= http.StatusInternalServerError && limited(ctx) {
		return httpapi.Errorf(e.Status, e.Code, "this node cannot serve the request now; an admin's certificate is told why")
	}
	return err
}

var grpcCodes = map[int]codes.Code{
	http.StatusBadRequest:          codes.InvalidArgument,
	http.StatusForbidden:           codes.PermissionDenied,
	http.StatusNotFound:            codes.NotFound,
	http.StatusConflict:            codes.FailedPrecondition,
	http.StatusGone:                codes.OutOfRange,
	http.StatusInternalServerError: codes.DataLoss,
}

// grpcError gives gRPC the refusal that HTTP would get.
func grpcError(err error) error {
	e, refused := errors.AsType[*httpapi.Error](refusal(err))
	if !refused {
		return nil
	}
	code, known := grpcCodes[e.Status]
	if !known {
		code = codes.Unavailable
	}
	detail := &pb.FeedRefusal{Code: e.Code}
	if e.Horizon != nil {
		detail.Horizon = uint64(*e.Horizon)
	}
	if e.Deletions != nil {
		detail.Deletions = *e.Deletions
	}
	for _, loss := range e.Losses {
		detail.Losses = append(detail.Losses, loss.Encode())
	}
	s, err := status.New(code, e.Message).WithDetails(detail)
	if err != nil {
		return err
	}
	return s.Err()
}
