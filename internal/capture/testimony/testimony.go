// Package testimony keeps the stamps that a capture node may have delivered, and that the stores have yet to commit.
//
// If all of control's disks are lost, these are nowhere else. Their transactions would roll back, and every
// consumer that has had one would be refused. So the node offers them to the control that is rebuilt.
// They are in memory, and go to the disk only when the oracle falls silent or the node stops.
package testimony

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// FileName is that of the file in the node's directory.
	FileName = "open-decisions"
	// lookInterval is how often the batches are trimmed. They are saved and offered if none has come since the last look.
	lookInterval = 500 * time.Millisecond
)

// Config connects a Keeper to its node.
type Config struct {
	Dir string
	// Bytes bounds the memory. Batches beyond it are not kept, since the checkpoint passes the oldest first.
	Bytes int
	// Resolved returns a timestamp up to which the stores have committed every change of the node's keys.
	Resolved func() timestamp.TS
	// Offer gives the batches to each control node that waits to be rebuilt.
	Offer func(context.Context, []*pb.DecisionBatch)
	Log   *slog.Logger
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	cfg Config

	mu      sync.Mutex
	batches []*sequence.Batch
	bytes   int
	added   uint64
}

// Open returns a Keeper with what the node's last process has saved.
func Open(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg}
	if err := k.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		cfg.Log.Warn("ignoring a file that cannot be read, which only `rangefeed recover control` could have used", "file", k.path(), "error", err)
	}
	return k
}

func (k *Keeper) path() string { return filepath.Join(k.cfg.Dir, FileName) }

// Add keeps a batch. Call it before any of that can be delivered.
func (k *Keeper) Add(b *sequence.Batch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if b.Named() && k.bytes < k.cfg.Bytes {
		k.batches, k.bytes, k.added = append(k.batches, b), k.bytes+b.Bytes(), k.added+1
	}
}

// trim returns the batches that are still open, and how many have ever been added.
func (k *Keeper) trim() (open []*pb.DecisionBatch, added uint64) {
	k.mu.Lock()
	empty := len(k.batches) == 0
	k.mu.Unlock()
	if empty {
		return nil, 0
	}
	resolved := k.cfg.Resolved()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.batches, k.bytes = slices.DeleteFunc(k.batches, func(b *sequence.Batch) bool { return b.Fence <= resolved }), 0
	for _, b := range k.batches {
		open, k.bytes = append(open, b.Proto()), k.bytes+b.Bytes()
	}
	return open, k.added
}

// Run works until ctx ends. A disk that fails does not end it, since the node can do without the file.
func (k *Keeper) Run(ctx context.Context) {
	var seen, saved uint64
	_, err := os.Stat(k.path())
	for onDisk, running := err == nil, true; running; {
		running = sleep.Aligned(ctx, lookInterval)
		open, added := k.trim()
		silent := added == seen || !running
		switch seen = added; {
		case len(open) == 0 && onDisk:
			onDisk = os.Remove(k.path()) != nil
		case len(open) > 0 && silent && added != saved:
			if err := k.save(open); err != nil {
				k.cfg.Log.Warn("the stamps that the stores have yet to commit could not be saved", "file", k.path(), "error", err)
			}
			onDisk, saved = true, added
		}
		if len(open) > 0 && silent && running {
			k.cfg.Offer(ctx, open)
		}
	}
}

// The file has the batches, and then their checksum.
func (k *Keeper) save(open []*pb.DecisionBatch) error {
	data, err := proto.Marshal(&pb.DecisionBatches{Batches: open})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(k.path(), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func (k *Keeper) load() error {
	data, err := os.ReadFile(k.path())
	if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return errors.New("it is damaged")
	}
	var saved pb.DecisionBatches
	if err := proto.Unmarshal(data[:end], &saved); err != nil {
		return err
	}
	for _, p := range saved.Batches {
		b, err := sequence.BatchOf(p)
		if err != nil {
			return err
		}
		k.Add(b)
	}
	return nil
}
