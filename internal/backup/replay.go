package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A log file is in commit order, so it has a few changes for each of very many ranges. The command
// therefore reads the log itself, a batch at a time, sorts that by key, and sends each leader its part.
const (
	// batchBytes bounds a batch. One is read while another is sent.
	batchBytes = 256 << 20
	// readLanes is how many files are read at once, and replayLanes how many calls each store gets.
	readLanes, replayLanes = 16, 32
	// callBytes is about the most that one call carries.
	callBytes = 1 << 20
)

// A batch is the wanted changes of some consecutive files of the plan, in key order.
type batch struct {
	records  []change.Record
	files    int
	rawBytes uint64
	sum      *pb.ArchiveSum
	ofIDs    bool   // The records are commits of keys that were only locked.
	meter    *Meter // If set, it is told of what has been sent.
}

// sumLog finds r.changes, and returns how many bytes of the log are still to be replayed.
func (r *restore) sumLog(ctx context.Context) (total uint64, _ error) {
	for i, f := range r.plan.Log {
		sum := f.Sum
		if !f.Whole() {
			records, err := r.readLog(ctx, f)
			if err != nil {
				return 0, err
			}
			sum = sumOf(records)
		}
		if r.changes.Add(sum); uint64(i) >= r.record.ReplayedFiles {
			total += f.Sum.GetRawBytes()
		}
	}
	return total, nil
}

func (r *restore) replay(ctx context.Context) error {
	total, err := r.sumLog(ctx)
	if total == 0 {
		return err
	}
	r.meter.Begin("replaying the log", total)
	return pipeline(ctx, func(ctx context.Context, then func(func() error) error) error {
		for files := r.plan.Log[r.record.ReplayedFiles:]; len(files) > 0; {
			b, err := r.readBatch(ctx, files)
			if err != nil {
				return err
			}
			files, b.meter = files[b.files:], r.meter
			done := uint64(len(r.plan.Log) - len(files))
			if err := then(func() error {
				if err := r.send(ctx, b); err != nil {
					return err
				}
				return r.noteReplayed(ctx, done)
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// pipeline runs the steps that read passes to then, one after another, while read prepares the next.
// The step that is under way is completed even if read fails.
func pipeline(ctx context.Context, read func(ctx context.Context, then func(step func() error) error) error) error {
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(1)
	err := read(ctx, func(step func() error) error {
		steps.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return step()
		})
		return ctx.Err()
	})
	return cmp.Or(steps.Wait(), err)
}

func (r *restore) noteReplayed(ctx context.Context, files uint64) error {
	_, err := askControl(ctx, r.Cluster, pb.BackupsClient.NoteRestore, &pb.RestoreRecord{Cluster: r.id(), Plan: r.record.Plan, ReplayedFiles: files})
	return err
}

func sumOf(records []change.Record) *pb.ArchiveSum {
	var sum change.Sum
	for _, r := range records {
		sum.Add(r)
	}
	return &pb.ArchiveSum{Count: sum.Count, Digest: sum.Digest}
}

// An unreadableFile is one of the log's that is missing or damaged.
type unreadableFile struct {
	error
	neededAfter timestamp.TS
}

func (u unreadableFile) Unwrap() error { return u.error }

// readLog returns the changes that are wanted of a file.
func (r *restore) readLog(ctx context.Context, f archive.LogFile) (records []change.Record, err error) {
	var block change.Block
	err = r.useLocation(ctx, func() (err error) {
		block, err = r.from.ReadChanges(ctx, f.ArchiveChanges)
		return err
	})
	if isRefusal(err) {
		return nil, unreadableFile{err, f.NeededAfter()}
	}
	for record := range block.Records() {
		if f.From < record.TS() && record.TS() <= f.Until {
			records = append(records, record)
		}
	}
	return records, err
}

// readBatch reads as many files, from the first, as fit a batch.
func (r *restore) readBatch(ctx context.Context, files []archive.LogFile) (b batch, _ error) {
	for ; b.files < len(files) && b.rawBytes < batchBytes; b.files++ {
		b.rawBytes += files[b.files].Sum.GetRawBytes()
	}
	parts := make([][]change.Record, b.files)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readLanes)
	for i := range parts {
		reads.Go(func() (err error) {
			parts[i], err = r.readLog(ctx, files[i])
			return err
		})
	}
	err := reads.Wait()
	b.records, b.sum = slices.Concat(parts...), &pb.ArchiveSum{}
	for i, part := range parts {
		if files[i].Whole() {
			b.sum.Add(files[i].Sum)
		} else {
			b.sum.Add(sumOf(part))
		}
	}
	slices.SortFunc(b.records, func(a, b change.Record) int { return bytes.Compare(a.Key(), b.Key()) })
	return b, err
}

// send cuts a batch into runs that fit a call. One key's changes may lie in several.
func (r *restore) send(ctx context.Context, b batch) error {
	var runs [][]change.Record
	var pieces []piece
	for rest := b.records; len(rest) > 0; {
		n := 0
		for size := 0; n < len(rest) && size < callBytes; n++ {
			size += rest[n].Size()
		}
		pieces = append(pieces, piece{span.Span{Start: rest[0].Key(), End: span.Key(rest[n-1].Key()).End}, len(runs)})
		runs, rest = append(runs, rest[:n]), rest[n:]
	}
	return r.spread(ctx, job{replayLanes, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
		run := runs[p.item]
		var changes change.Block
		i := sort.Search(len(run), func(i int) bool { return bytes.Compare(run[i].Key(), p.span.Start) >= 0 })
		for ; i < len(run) && p.span.EndsAfter(run[i].Key()); i++ {
			changes = changes.AppendRecord(run[i])
		}
		if len(changes) == 0 {
			return p.span.End, nil
		}
		load, req := store.Load, &pb.LoadRequest{Target: target, Start: p.span.Start, End: p.span.End, Changes: changes}
		if b.ofIDs {
			load, req.Backup = store.LoadIDs, r.backup
		}
		resp, err := load(ctx, req)
		if err == nil && b.meter != nil && bytes.Equal(resp.End, p.span.End) {
			b.meter.Add(uint64(len(changes)))
		}
		return resp.GetEnd(), err
	}}, pieces)
}
