package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/imported"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// What to do with a key that somebody else has written.
const (
	Keep      = "keep"
	Overwrite = "overwrite"
)

// ErrUndecided ends an import whose Options must say what to do with existing keys. Running it again unchanged cannot help.
var ErrUndecided = errors.New("give --existing keep to add only rows whose keys are not known to have been written, or --existing overwrite to put every row of the file in place")

// plan decides which rows the import may write, and records it unless it is refused.
func (f *File) plan(ctx context.Context, db *kv.DB, admin *client.Admin) error {
	if f.options.TrustRecord {
		if err := f.trustRecord(ctx, admin); err != nil {
			return err
		}
	}
	var record *pb.ImportsRecord
	err := f.retry(ctx, func() (err error) {
		record, err = admin.Imports(ctx)
		return err
	})
	if err == nil && f.options.Existing != Overwrite {
		f.newRows, err = f.findNewRows(ctx, db, admin, record)
	}
	if err != nil {
		return err
	}
	return f.retry(ctx, func() error { return admin.BeginImport(ctx, f.keys) })
}

// ErrTooEarlyToTrust ends an import with Options.TrustRecord in a cluster that cannot store that yet.
var ErrTooEarlyToTrust = errors.New("nothing was written, since --trust-record needs cluster version 4: run `rangefeed upgrade finalize` first, or give --existing keep instead")

func (f *File) trustRecord(ctx context.Context, admin *client.Admin) error {
	return f.retry(ctx, func() error {
		status, err := admin.Status(ctx)
		if err != nil {
			return err
		} else if version.Cluster(status.ClusterVersion) < version.Fourth {
			return ErrTooEarlyToTrust
		}
		return admin.TrustImports(ctx)
	})
}

// findNewRows marks the place of each row whose key has no put or deletion in the stores. Unless the options say Keep, it
// refuses if one of those may have been written below the horizon, since its deletion would then be forgotten.
func (f *File) findNewRows(ctx context.Context, db *kv.DB, admin *client.Admin, record *pb.ImportsRecord) ([]bool, error) {
	isNew, firstWritten, firstImported := make([]bool, f.lastPlace+1), timestamp.Max, timestamp.Max
	var missing, doubtful []byte // The latter may have been imported at firstImported.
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
					continue
				}
				missing, isNew[r.place] = r.key, true
				for _, earlier := range record.GetFiles() {
					if began := timestamp.TS(earlier.Began); began < firstImported && imported.MayHave(earlier, r.key) {
						doubtful, firstImported = r.key, began
					}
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
		if err != nil {
			return err
		}
		switch horizon := max(status.Horizon, status.UnheldHorizon); {
		case firstImported <= horizon:
			return fmt.Errorf("nothing was written, since the import of %s covered the key %q, and the cluster's history no longer shows whether that has been deleted since: %w",
				firstImported.Time().Format(client.TimeLayout), doubtful, ErrUndecided)
		case firstWritten <= horizon:
			return fmt.Errorf("nothing was written, since keys of this file were written as early as %s, and the cluster's history no longer shows whether %q has been deleted since: %w",
				firstWritten.Time().Format(client.TimeLayout), missing, ErrUndecided)
		case imported.KnownUntil(record) < horizon:
			return fmt.Errorf("nothing was written, since the cluster was created by an earlier release, used by one, restored or rebuilt, and so cannot tell whether this file was imported before and %q has been deleted since; "+
				"if no row of an unrecorded import has been deleted, and nobody still imports with a release from before cluster version 3, give --trust-record once, and new files need no flag from then on; otherwise %w", missing, ErrUndecided)
		case status.YoungBackup != 0:
			return fmt.Errorf("nothing was written, since the cluster has no history from before its backup of %s, and so cannot tell whether %q was deleted shortly before that; "+
				"take any such rows out of the file, and %w", status.YoungBackup.Time().Format(client.TimeLayout), missing, ErrUndecided)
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
	changes := make(map[string]timestamp.TS, len(entries))
	for key, entry := range entries {
		changes[key] = timestamp.TS(binary.BigEndian.Uint64(entry.Value))
	}
	return changes, err
}
