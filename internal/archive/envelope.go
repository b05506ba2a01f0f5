package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Every file is the magic, a byte for the format, a byte for the kind of message, the message, and a CRC-32C of all that.
// A new field keeps the format if a reader may ignore it. Later formats must keep the magic and the checksum where they are.
const (
	magic       = "rangefeed backup\n"
	format      = 1
	headerBytes = len(magic) + 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func kindOf(m proto.Message) byte {
	switch m.(type) {
	case *pb.ArchiveOwner:
		return 'C'
	case *pb.ArchiveOrigin:
		return 'B'
	case *pb.ArchiveData:
		return 'D'
	case *pb.ArchiveIndex:
		return 'I'
	case *pb.ArchiveManifest:
		return 'M'
	case *pb.ArchiveSegment:
		return 'S'
	case *pb.ArchiveStandby:
		return 'N'
	case *pb.ArchiveHandover:
		return 'H'
	}
	panic(fmt.Sprintf("archive: %T is not a kind of file", m))
}

func encode(m proto.Message) ([]byte, error) {
	b := append(append(make([]byte, 0, headerBytes+proto.Size(m)+crc32.Size), magic...), format, kindOf(m))
	b, err := proto.MarshalOptions{}.MarshalAppend(b, m)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)), err
}

// decode returns the Problem of a FileError.
func decode(b []byte, into proto.Message) error {
	end := len(b) - crc32.Size
	switch {
	case end < headerBytes || !bytes.HasPrefix(b, []byte(magic)):
		return errors.New("is damaged, or is not a file of a Rangefeed backup")
	case crc32.Checksum(b[:end], castagnoli) != binary.BigEndian.Uint32(b[end:]):
		return errors.New("is damaged: its checksum is wrong")
	case b[len(magic)] != format:
		return fmt.Errorf("has format %d, and this release reads format %d: use the release that wrote it, or a later one", b[len(magic)], format)
	case b[len(magic)+1] != kindOf(into):
		return errors.New("is another kind of file than belongs there")
	}
	if err := proto.Unmarshal(b[headerBytes:end], into); err != nil {
		return fmt.Errorf("is damaged: %w", err)
	}
	return nil
}

// write creates a file. If one is there, the error is fs.ErrExist.
func (a *Archive) write(ctx context.Context, path string, m proto.Message) (*pb.ArchiveRef, error) {
	b, err := encode(m)
	if err == nil {
		err = a.files.Write(ctx, path, b)
	}
	if err != nil {
		err = fmt.Errorf("write to %s: %w", a, err)
	}
	return &pb.ArchiveRef{Path: path, Bytes: uint64(len(b)), Checksum: xxhash.Sum64(b)}, err
}

// writeNew gives a file a random name after a prefix.
func (a *Archive) writeNew(ctx context.Context, prefix string, m proto.Message) (*pb.ArchiveRef, error) {
	ref, err := a.write(ctx, prefix+rand.Text(), m)
	if errors.Is(err, fs.ErrExist) { // S3's client has repeated a request whose answer was lost.
		err = nil
	}
	return ref, err
}

func (a *Archive) read(ctx context.Context, path string, into proto.Message) error {
	_, err := a.readBytes(ctx, path, into)
	return err
}

// follow reads the file that ref names.
func (a *Archive) follow(ctx context.Context, ref *pb.ArchiveRef, into proto.Message) error {
	b, err := a.readBytes(ctx, ref.GetPath(), into)
	if err == nil && (uint64(len(b)) != ref.Bytes || xxhash.Sum64(b) != ref.Checksum) {
		return a.faultf(ref.Path, "is foreign: it is not the file that was written under that name")
	}
	return err
}

func (a *Archive) readBytes(ctx context.Context, path string, into proto.Message) ([]byte, error) {
	if !fs.ValidPath(path) {
		return nil, a.fault(path, errOutside)
	}
	b, err := a.files.Read(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, a.fault(path, errMissing)
	} else if err != nil {
		return nil, fmt.Errorf("read from %s: %w", a, err)
	}
	if problem := decode(b, into); problem != nil {
		return nil, a.fault(path, problem)
	}
	return b, nil
}
