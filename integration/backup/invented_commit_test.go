//go:build integration

package backup

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/pdconn"
)

// No standby would ever have these commits.
func TestAWriterThatInventsItsTimestampCannotCommitBeyondADemotion(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	s.begin("backup", "--to", dir).succeeds()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	control, err := pdconn.Open(ctx, s.ControlAddrs(), nil)
	must(t, err)
	defer control.Close()
	unary := rawtxn.NewUnary(control, nil)
	defer unary.Close()
	send := rawtxn.Sender(unary.Send)

	const transactions = 16
	first := uint64(s.now())
	for start := first; start < first+transactions; start++ {
		primary, secondary := fmt.Append(nil, "primary", start), fmt.Append(nil, "secondary", start)
		refusal, err := send.Prewrite(ctx, &kvrpcpb.PrewriteRequest{
			StartVersion: start, MinCommitTs: start + 1, PrimaryLock: primary, LockTtl: uint64(stepTimeout.Milliseconds()),
			Mutations: []*kvrpcpb.Mutation{{Key: primary, Value: primary}, {Key: secondary, Value: secondary}},
		})
		if must(t, err); refusal != nil {
			t.Fatal(refusal)
		}
	}
	for _, n := range s.Stores {
		n.Pause()
	}
	final := s.begin("demote", "--force", "--to", dir, "--json").succeeds().At
	var commits sync.WaitGroup
	for start := first; start < first+transactions; start++ {
		commits.Go(func() {
			key := fmt.Sprint([]string{"primary", "secondary"}[start%2], start)
			if refusal, err := send.Commit(ctx, key, start, uint64(final)+1); refusal == nil {
				t.Errorf("the commit of %s beyond the end of the history was not refused: %v", key, err)
			}
		})
	}
	time.Sleep(100 * time.Millisecond) // The commits now race with the news of the demotion.
	for _, n := range s.Stores {
		n.Resume()
	}
	commits.Wait()
}
