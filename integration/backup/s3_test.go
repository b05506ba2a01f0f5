//go:build integration

package backup

import (
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestS3(t *testing.T) {
	t.Parallel()
	s3 := outside.StartSeaweedFS(t)
	env := append(s3.Env(), "RANGEFEED_S3_ENDPOINT=http://"+s3.Addr)
	t.Run("restore from the log", func(t *testing.T) { restoreFromLog(t, "s3://"+s3.Bucket+"/a b/log", env...) })

	t.Run("wrong keys and an outage", func(t *testing.T) {
		s, location := start(t, cluster.Config{}, append(env, "AWS_SECRET_ACCESS_KEY=wrong")...), "s3://"+s3.Bucket+"/outage"
		s.begin("backup", "--to", location).fails(1, "signature")
		s.env = append(s.env, s3.Env()...)
		s.begin("backup", "--to", location).fails(1, "every store needs credentials")
		s.wantNoHoldOfABackup()
		for _, store := range s.Stores {
			store.Kill()
			store.Env = append(store.Env, s3.Env()...)
		}
		must(t, s.Start(), s.WaitReady(t.Context()))
		s.fill()
		backup := s.begin("backup", "--to", location, "--rate", "400KiB", "--json")
		backup.awaitLine("time_left=")
		s3.Crash()
		s3.Start()
		if taken := backup.succeeds(); taken.Count != keys {
			t.Errorf("the backup has %d rows, want %d", taken.Count, keys)
		}
		s.begin("backup", "check", "--from", location).succeeds()
	})
}
