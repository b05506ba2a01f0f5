package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestAnImportNamesTheRoleThatItNeeds(t *testing.T) {
	t.Parallel()
	s := site{T: t, Cluster: clustertest.Start(t, cluster.Config{TLS: true})}
	file := filepath.Join(t.TempDir(), "loads.jsonl")
	s.must(os.WriteFile(file, []byte(`{"id":1}`), 0o600))
	args := []string{"import", file, "--key", "id", "--prefix", "load/", "--certs"}
	for _, role := range []certs.Role{certs.Monitor, certs.Writer} {
		out, err := s.command(append(args, must(s.Issue(certs.Identity{Role: role, Name: "loader"})))...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "give import an admin's certificate") {
			t.Errorf("as a %v it gave %v: %s", role, err, out)
		}
	}
	s.rangefeed(0, append(args, s.AdminCerts)...)
}
