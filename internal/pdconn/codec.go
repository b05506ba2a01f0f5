package pdconn

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// codec uses the marshalling code that TiKV's messages were generated with,
// which gRPC's own codec would pass over for reflection.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) ([]byte, error) {
	switch m := v.(type) {
	case interface{ Marshal() ([]byte, error) }:
		return m.Marshal()
	case proto.Message:
		return proto.Marshal(m)
	}
	return nil, fmt.Errorf("%T is not a protocol buffer", v)
}

func (codec) Unmarshal(data []byte, v any) error {
	switch m := v.(type) {
	case interface{ Unmarshal([]byte) error }:
		return m.Unmarshal(data)
	case proto.Message:
		return proto.Unmarshal(data, m)
	}
	return fmt.Errorf("%T is not a protocol buffer", v)
}
