package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
)

// What to do with a key that somebody else has written.
const (
	Keep      = "keep"
	Overwrite = "overwrite"
)

var (
	// ErrUndecided ends an import whose Options must say what to do with existing keys. Running it again unchanged cannot help.
	ErrUndecided = errors.New("give --existing keep to add only rows whose keys are not known to have been written, or --existing overwrite to put every row of the file in place")
	// ErrOldStore ends an import that must know of deletions, at a store that cannot tell of them.
	ErrOldStore = errors.New("a store of an earlier release cannot say which keys have been deleted: upgrade the stores, or give --existing overwrite")
)

// plan records the import, and decides which rows it may write.
func (f *File) plan(ctx context.Context, db *kv.DB, admin *client.Admin) error {
	var first *kv.Txn
	var earlier earlierImports
	err := f.retry(ctx, func() (err error) {
		if first == nil {
			if first, err = db.Begin(ctx); err != nil {
				return err
			}
		}
		earlier, err = f.enrol(ctx, admin, first.Start())
		return err
	})
	if err == nil && f.options.Existing != Overwrite {
		f.newRows, err = f.findNewRows(ctx, db, admin, earlier)
	}
	return err
}

// marksPerFile is how many of a file's keys control remembers, so that it knows the file after some have been corrected.
const marksPerFile = 4

// earlierImports is what control knows of a file. A timestamp is Max if there is no such time.
type earlierImports struct {
	// began is when control first heard of an import of the file's keys.
	began timestamp.TS
	// Control may have lost the record of those that began above unknownAfter.
	unknownAfter timestamp.TS
}

// enrol has control record this file, whose import has begun at start.
func (f *File) enrol(ctx context.Context, admin *client.Admin, start timestamp.TS) (earlierImports, error) {
	earlier := earlierImports{timestamp.Max, timestamp.Max}
	if status, err := admin.Status(ctx); err != nil || version.Cluster(status.ClusterVersion) < version.Recorded {
		return earlier, err
	}
	for _, mark := range f.hashes[:min(len(f.hashes), marksPerFile)] {
		known, err := admin.BeginImport(ctx, mark)
		if err != nil {
			return earlier, err
		}
		if known.UnknownAfter != nil {
			earlier.unknownAfter = *known.UnknownAfter
		}
		for _, file := range known.Files {
			if file.Began < start && f.hasHash(file.Mark) {
				earlier.began = min(earlier.began, file.Began)
			}
		}
	}
	return earlier, nil
}

// findNewRows marks the place of each row whose key has no put or deletion in the stores. Unless the options say Keep, it
// refuses if there are some, and the file was or may have been first written below the horizon: their deletions would be forgotten.
func (f *File) findNewRows(ctx context.Context, db *kv.DB, admin *client.Admin, earlier earlierImports) ([]bool, error) {
	isNew, firstWritten := make([]bool, f.lastPlace+1), earlier.began
	var missing []byte
	f.meter.Begin("looking for rows of an earlier run", f.bytes)
	_, err := f.eachBatch(ctx, func(batch []row) error {
		defer f.meter.Add(sizeOf(batch))
		return f.retry(ctx, func() error {
			txn, err := db.Begin(ctx)
			if err != nil {
				return err
			}
			changed, err := oldestChanges(ctx, db, txn.Start(), batch)
			if err != nil {
				return err
			}
			for _, r := range batch {
				if ts, ok := changed[string(r.key)]; ok {
					firstWritten = min(firstWritten, ts)
				} else {
					missing, isNew[r.place] = r.key, true
				}
			}
			return nil
		})
	})
	if err != nil || missing == nil || f.options.Existing == Keep {
		return isNew, err
	}
	return isNew, f.retry(ctx, func() error {
		status, err := admin.Status(ctx) // It comes last, since the horizon may have risen during the reads.
		switch {
		case err != nil:
			return err
		case firstWritten <= status.Horizon:
			return fmt.Errorf("nothing was written, since keys of this file were written as early as %s, and the cluster's history no longer shows whether %q has been deleted since: %w",
				firstWritten.Time().Format(client.TimeLayout), missing, ErrUndecided)
		case earlier.unknownAfter < status.Horizon:
			return fmt.Errorf("nothing was written, since the cluster has been restored or rebuilt, and cannot tell whether this file was imported before and %q has been deleted since; "+
				"for a new file, either choice imports it all: %w", missing, ErrUndecided)
		}
		return nil
	})
}

// oldestChanges returns the timestamp of the oldest put or deletion, up to ts, that the stores have of each row's key.
func oldestChanges(ctx context.Context, db *kv.DB, ts timestamp.TS, rows []row) (map[string]timestamp.TS, error) {
	snapshot := db.TiKV().GetSnapshot(uint64(ts))
	snapshot.SetRPCInterceptor(interceptor.NewRPCInterceptor("oldest changes", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(store string, req *tikvrpc.Request) (*tikvrpc.Response, error) {
			if req.Type == tikvrpc.CmdBatchGet {
				req.RequestSource, req.BatchGet().NeedCommitTs = change.AskOldest, true
			}
			return next(store, req)
		}
	}))
	entries, err := snapshot.BatchGet(ctx, keysOf(rows))
	if err != nil && strings.Contains(err.Error(), "reads do not return commit timestamps") {
		return nil, ErrOldStore
	}
	changes := make(map[string]timestamp.TS, len(entries))
	for key, entry := range entries {
		changes[key] = timestamp.TS(binary.BigEndian.Uint64(entry.Value))
	}
	return changes, err
}
