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

// If both of etcd's looks failed and it knew its own name, it would join as the same member, with an empty log in place of its own.
func TestAMemberThatHasALogIsGivenNothingToJoinWith(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	stopAll(nodes...)
	startAll(nodes...)
	cfg := nodes[0].member.Load().Config()
	peers, _, err := cfg.PeerURLsMapAndToken("etcd")
	check(t, err)
	if err := (&config.ServerConfig{Name: cfg.Name, InitialPeerURLsMap: peers}).VerifyJoinExisting(); !isDiskFailure(err) {
		t.Errorf("it could join with %v: %v", peers, err)
	}
}
