package pb

import (
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The fields that hold the bulk of their messages, and are not copied.
const batchRowsField, batchChangesField, historyChangesField = 2, 4, 1

// unmarshalInPlace merges data into m. The fields of bytes for which bulk has a place are left pointing into data.
func unmarshalInPlace(data []byte, m proto.Message, bulk func(protowire.Number) *[]byte) error {
	for len(data) > 0 {
		field, kind, n := protowire.ConsumeField(data)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if place := bulk(field); place != nil && kind == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(data)
			block, _ := protowire.ConsumeBytes(data[tagBytes:])
			*place = slices.Clip(block)
		} else if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(data[:n], m); err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}

// marshalBeside encodes m, and then one more field, whose bytes are not copied and must never change.
func marshalBeside(m proto.Message, field protowire.Number, bulk []byte) (mem.BufferSlice, error) {
	head, err := proto.Marshal(m)
	if len(bulk) == 0 {
		return mem.BufferSlice{mem.SliceBuffer(head)}, err
	}
	head = protowire.AppendVarint(protowire.AppendTag(head, field, protowire.BytesType), uint64(len(bulk)))
	return mem.BufferSlice{mem.SliceBuffer(head), mem.SliceBuffer(bulk)}, err
}

// A LastingBatch is sent as its batch with those changes, which are not copied and must never change.
type LastingBatch struct {
	Batch   *FeedBatch
	Changes []byte
}

// MarshalFrames is what package rpc's codec calls.
func (m LastingBatch) MarshalFrames() (mem.BufferSlice, error) {
	return marshalBeside(m.Batch, batchChangesField, m.Changes)
}

// MarshalFrames is what package rpc's codec calls. Nothing else may use m meanwhile.
func (m *HistoryResponse) MarshalFrames() (mem.BufferSlice, error) {
	changes := m.Changes
	defer func() { m.Changes = changes }()
	m.Changes = nil
	return marshalBeside(m, historyChangesField, changes)
}

// Unmarshal leaves m.Changes pointing into data, if they are nearly all of it. A reader may keep many such blocks.
func (m *HistoryResponse) Unmarshal(data []byte) error {
	err := unmarshalInPlace(data, m, func(field protowire.Number) *[]byte {
		if field == historyChangesField {
			return &m.Changes
		}
		return nil
	})
	if len(m.Changes) < len(data)-len(data)/16 {
		m.Changes = slices.Clone(m.Changes)
	}
	return err
}
