package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
)

// What to do with a key that somebody else has written.
const (
	Keep      = "keep"
	Overwrite = "overwrite"
)

// ErrUndecided ends an import whose Options must say what to do with existing keys. Running it again unchanged cannot help.
var ErrUndecided = errors.New("give --existing keep to add only rows whose keys are not known to have been written, or --existing overwrite to put every row of the file in place")

// changedKeys returns the keys in the file's span that have been put or deleted within the history that the cluster keeps.
func (f *File) changedKeys(ctx context.Context, admin *client.Admin) (map[string]bool, error) {
	status, err := admin.Status(ctx)
	if err != nil {
		return nil, err
	} else if status.Now <= status.Horizon {
		return nil, errors.New("control has no timestamp yet")
	}
	from := status.Horizon
	if from != 0 {
		from += (status.Now - from) / 16 // The horizon moves on meanwhile.
	}
	for _, loss := range status.Losses {
		from = max(from, loss.Until)
	}
	keys, changed := client.Keys{Start: f.span.Start, End: f.span.End}, map[string]bool{}
	if sum, err := admin.Audit(ctx, from, status.Now, keys); err != nil || sum.Count == 0 {
		return changed, err
	}
	cfg := client.Config{Certs: f.options.Certs}
	for _, c := range status.Captures {
		if c.Up {
			cfg.Addresses = append(cfg.Addresses, c.Address)
		}
	}
	if len(cfg.Addresses) == 0 {
		return nil, errors.New("only the feed can tell which of the file's keys have been deleted: start a capture node")
	}
	c, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	feed, err := c.Read(ctx, client.Options{From: &from, Until: &status.Now, Keys: keys})
	if err != nil {
		return nil, err
	}
	defer feed.Close()
	for batch, err := range feed.Batches(ctx) {
		if err != nil {
			return nil, err
		}
		for change := range batch.All() {
			if f.mayHave(change.Key) {
				changed[string(change.Key)] = true
			}
		}
	}
	return changed, nil
}

// checkHistory refuses a file of which the cluster lacks some keys, and has had others for longer than it keeps history.
// An earlier run may have written the former too, and their deletions would be forgotten.
func (f *File) checkHistory(ctx context.Context, db *txnkv.Client) error {
	var old, missing []byte
	f.meter.Begin("looking for rows of an earlier run", f.bytes)
	_, err := f.eachBatch(ctx, func(batch []row) error {
		err := f.retry(ctx, func() error {
			txn, err := db.Begin()
			if err != nil {
				return err
			}
			defer func() { _ = txn.Rollback() }() // It has written nothing.
			keys := slices.DeleteFunc(keysOf(batch), func(key []byte) bool { return f.changed[string(key)] })
			held, err := txn.BatchGet(ctx, keys)
			if err != nil {
				return err
			}
			for _, key := range keys {
				if _, ok := held[string(key)]; ok {
					old = key
				} else {
					missing = key
				}
			}
			return nil
		})
		if f.meter.Add(sizeOf(batch)); old != nil && missing != nil {
			return fmt.Errorf("nothing was written, since %q is older than the cluster's history, so %q may have been imported with it and deleted since: %w", old, missing, ErrUndecided)
		}
		return err
	})
	return err
}
