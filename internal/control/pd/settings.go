package pd

import (
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// LoadGlobalConfig tells writers how to commit. There is only that one setting, so the request is not decoded.
func (s *server) LoadGlobalConfig(context.Context, *emptypb.Empty) (*pdpb.LoadGlobalConfigResponse, error) {
	if _, err := s.admit(nil); err != nil {
		return nil, err
	}
	return &pdpb.LoadGlobalConfigResponse{Items: []*pdpb.GlobalConfigItem{{Name: sequence.ProtocolSetting, Value: s.Commit().String()}}}, nil
}
