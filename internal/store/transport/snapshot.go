package transport

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	chunkBytes = 256 << 10
	// chunkTimeout frees the slot of a snapshot whose receiver has gone quiet.
	chunkTimeout = 15 * time.Second
)

// SendSnapshot streams the pairs that read visits, and waits until they are
// installed. It calls read exactly once. pace limits the bytes sent.
func (t *Transport) SendSnapshot(ctx context.Context, header *pb.SnapshotHeader, pace *rate.Limiter, read func(visit func(key, value []byte) error) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(chunkTimeout, cancel)
	defer watchdog.Stop()

	var stream pb.Peer_SnapshotClient
	peer, err := t.Peer(pb.StoreOf(header.To))
	if err == nil {
		stream, err = peer.Snapshot(ctx)
	}
	chunk := &pb.SnapshotChunk{Header: header}
	send := func() error {
		defer watchdog.Reset(chunkTimeout)
		full := chunk
		chunk = &pb.SnapshotChunk{}
		if err := pace.WaitN(ctx, min(len(full.Pairs), pace.Burst())); err != nil {
			return err
		}
		return stream.Send(full)
	}
	err = errors.Join(err, read(func(key, value []byte) error {
		if err != nil {
			return err
		}
		if chunk.Pairs = wire.AppendBytes(wire.AppendBytes(chunk.Pairs, key), value); len(chunk.Pairs) < chunkBytes {
			return nil
		}
		return send()
	}))
	if err == nil {
		chunk.Last = true
		err = send()
	}
	if err == nil || errors.Is(err, io.EOF) { // The latter hides the receiver's reason.
		_, err = stream.CloseAndRecv()
	}
	return err
}

// ReceiveSnapshot fills and finishes stage, from the first chunk and the rest of its stream.
func ReceiveSnapshot(chunk *pb.SnapshotChunk, stream pb.Peer_SnapshotServer, stage engine.Stage) (err error) {
	for ; err == nil; chunk, err = stream.Recv() {
		for pairs := wire.NewReader(chunk.Pairs); pairs.More(); {
			key, value := pairs.Bytes(), pairs.Bytes()
			if err := pairs.Err(); err != nil {
				return err
			}
			if err := stage.Set(key, value); err != nil {
				return err
			}
		}
		if chunk.Last {
			return stage.Finish()
		}
	}
	return err
}
