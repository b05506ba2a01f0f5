package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// chunkBytes is small, whatever the size of a value, so that even a slow link shows progress.
	chunkBytes = 64 << 10
	// chunkTimeout frees the slot of a snapshot whose receiver has taken no chunk for so long.
	chunkTimeout = 15 * time.Second
)

// SendSnapshot streams the pairs that read visits, and waits until they are
// installed. It calls read exactly once, with the floor that the receiver has asked for. pace limits the bytes sent.
func (t *Transport) SendSnapshot(
	ctx context.Context, header *pb.SnapshotHeader, pace *rate.Limiter, read func(floor timestamp.TS, visit func(key, value []byte) error) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(chunkTimeout, cancel)
	defer watchdog.Stop()

	var stream pb.Peer_SnapshotClient
	peer, err := t.Peer(pb.StoreOf(header.To))
	if err == nil {
		stream, err = peer.Snapshot(ctx)
	}
	var floor timestamp.TS
	if err == nil && len(header.Image.GetStretches()) > 0 {
		floor, err = askForFloor(stream, header)
		header = nil
	}
	if err != nil {
		return cmp.Or(read(timestamp.Max, func(_, _ []byte) error { return err }), err)
	}
	ended := make(chan error, 1)
	go func() {
		_, err := stream.Recv()
		for ; err == nil; _, err = stream.Recv() {
			watchdog.Reset(chunkTimeout)
		}
		ended <- err
	}()
	send := func(pairs []byte, last bool) error {
		chunk := &pb.SnapshotChunk{Header: header, Pairs: pairs, Last: last}
		header = nil
		if err := pace.WaitN(ctx, min(len(pairs), pace.Burst())); err != nil {
			return err
		}
		return stream.Send(chunk)
	}
	var unsent []byte
	err = read(floor, func(key, value []byte) error {
		for unsent = wire.AppendBytes(wire.AppendBytes(unsent, key), value); len(unsent) >= chunkBytes; unsent = unsent[chunkBytes:] {
			if err := send(unsent[:chunkBytes], false); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = send(unsent, true)
	}
	if err != nil && !errors.Is(err, io.EOF) { // The latter hides the receiver's reason.
		cancel()
		return cmp.Or(err, <-ended)
	}
	if reason := <-ended; !errors.Is(reason, io.EOF) {
		return reason
	}
	return err
}

func askForFloor(stream pb.Peer_SnapshotClient, header *pb.SnapshotHeader) (timestamp.TS, error) {
	if err := stream.Send(&pb.SnapshotChunk{Header: header}); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	answer, err := stream.Recv()
	return timestamp.TS(answer.GetFloor()), err
}

// ReceiveSnapshot fills and finishes stage, from the first chunk and the rest of its stream. It asks for the versions from floor on.
func ReceiveSnapshot(chunk *pb.SnapshotChunk, stream pb.Peer_SnapshotServer, pace *rate.Limiter, floor timestamp.TS, stage engine.Stage) (err error) {
	var unread []byte // The beginning of a pair.
	for ; err == nil; chunk, err = stream.Recv() {
		if err := pace.WaitN(stream.Context(), min(len(chunk.Pairs), pace.Burst())); err != nil {
			return err
		}
		unread = append(unread, chunk.Pairs...)
		rest, err := setWholePairs(stage, unread)
		if err != nil {
			return err
		}
		if len(rest) < len(unread) {
			unread = append(unread[:0], rest...)
		}
		if len(unread) > maxFrameBytes || chunk.Last && len(unread) > 0 {
			return wire.ErrMalformed
		}
		if err := stream.Send(&pb.PeerDone{Floor: uint64(floor)}); err != nil {
			return err
		}
		if chunk.Last {
			return stage.Finish()
		}
	}
	return err
}

func setWholePairs(stage engine.Stage, encoded []byte) (rest []byte, err error) {
	for pairs := wire.NewReader(encoded); err == nil; encoded = pairs.Rest() {
		key, value := pairs.Bytes(), pairs.Bytes()
		if pairs.Err() != nil {
			break
		}
		err = stage.Set(key, value)
	}
	return encoded, err
}
