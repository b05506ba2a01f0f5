package node

import (
	"context"
	"encoding/binary"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// maxHealthRequestBytes is ample for the name of a service. Ours has the empty one.
const maxHealthRequestBytes = 1 << 10

var errHealthRequest = status.Errorf(codes.InvalidArgument, "a health call takes one request of at most %d bytes, not compressed", maxHealthRequestBytes)

type healthService struct{ *health.Server }

// Watch refuses other names than ours, because gRPC's server keeps each for ever.
func (h healthService) Watch(req *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	if req.Service != "" {
		return status.Error(codes.NotFound, "unknown service")
	}
	return h.Server.Watch(req, stream)
}

// registerStrictly is for a node that lets clients send requests of any size. It declares
// the unary calls as streams, which makes no difference on the wire, so as to read their requests itself.
func (h healthService) registerStrictly(g *grpc.Server) {
	g.RegisterService(&grpc.ServiceDesc{ServiceName: healthpb.Health_ServiceDesc.ServiceName, Streams: []grpc.StreamDesc{
		{StreamName: "Check", ServerStreams: true, Handler: strictUnary(h.Check)},
		{StreamName: "List", ServerStreams: true, Handler: strictUnary(h.List)},
		{StreamName: "Watch", ServerStreams: true, Handler: func(_ any, s grpc.ServerStream) error {
			req := new(healthpb.HealthCheckRequest)
			if err := readHealthRequest(s.Context(), req); err != nil {
				return err
			}
			return h.Watch(req, &grpc.GenericServerStream[healthpb.HealthCheckRequest, healthpb.HealthCheckResponse]{ServerStream: s})
		}},
	}}, nil)
}

func strictUnary[Request, Reply any](answer func(context.Context, *Request) (Reply, error)) grpc.StreamHandler {
	return func(_ any, s grpc.ServerStream) error {
		req := new(Request)
		if err := readHealthRequest(s.Context(), any(req).(proto.Message)); err != nil {
			return err
		}
		reply, err := answer(s.Context(), req)
		if err != nil {
			return err
		}
		return s.SendMsg(reply)
	}
}

// readHealthRequest sees the size of a request before its bytes.
func readHealthRequest(ctx context.Context, req proto.Message) error {
	defer requestArrived(ctx)
	readFull := Requests(ctx)
	var prefix [prefixBytes]byte
	if err := readFull(prefix[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(prefix[1:])
	if prefix[0] != 0 || size > maxHealthRequestBytes {
		return errHealthRequest
	}
	data := make([]byte, size)
	if err := readFull(data); err != nil {
		return err
	}
	// Whatever followed the request would lie in gRPC's buffers.
	if err := readFull(prefix[:]); err != nil && err != io.EOF {
		return err
	} else if err == nil || proto.Unmarshal(data, req) != nil {
		return errHealthRequest
	}
	return nil
}
