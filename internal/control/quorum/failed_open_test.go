package quorum

import (
	"testing"

	"go.etcd.io/etcd/server/v3/config"
)

// This is what etcd does when it has seen its log, and then fails to open the log's directory.
func TestAnOpenThatFailsWithinEtcdIsNoDamage(t *testing.T) {
	err := (&config.ServerConfig{Name: "127.0.0.1:7401"}).VerifyJoinExisting()
	if !isDiskFailure(err) {
		t.Errorf("%v is taken for damage", err)
	}
}
