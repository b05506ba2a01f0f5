package archive

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// WriteIDs stores some transactions' ids for the demotion at final, and returns the new file's path.
func (a *Archive) WriteIDs(ctx context.Context, final timestamp.TS, ids *pb.ArchiveIDs) (string, error) {
	path := fmt.Sprintf("ids/%d/%s", uint64(final), rand.Text())
	_, err := a.write(ctx, path, ids)
	return path, err
}

// ReadIDs returns what WriteIDs has stored.
func (a *Archive) ReadIDs(ctx context.Context, path string) (change.Block, error) {
	var ids pb.ArchiveIDs
	if err := a.read(ctx, path, &ids); err != nil {
		return nil, err
	} else if err := change.Block(ids.Commits).Check(); err != nil {
		return nil, a.faultf(path, "is damaged: %v", err)
	}
	return ids.Commits, nil
}
