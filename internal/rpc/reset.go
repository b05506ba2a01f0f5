package rpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// WasReset is for a handler that has just sent a reply. gRPC drops one that is queued
// just after its call's reset, and never gives its buffers back.
//
// The context alone does not tell, since a deadline ends it a moment before gRPC resets the call. If the handler
// returns meanwhile there is no reset, and gRPC keeps the replies. But it refuses a trailer only once the call has ended.
func WasReset(ctx context.Context) bool {
	return ctx.Err() != nil && grpc.SetTrailer(ctx, metadata.Pairs("rangefeed-late", "true")) != nil
}
