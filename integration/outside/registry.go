//go:build integration

package outside

import (
	"os/exec"
	"testing"
)

// StartRegistry starts Apicurio's schema registry for the length of the test, and returns the URL at which it has Confluent's API.
func StartRegistry(t testing.TB) string {
	addr, port := address(t)
	s, url := newServer(t), "http://"+addr+"/apis/ccompat/v6"
	s.command = func() *exec.Cmd {
		return Java("registry", "-Dquarkus.http.host=127.0.0.1", "-Dquarkus.http.port="+port, "-Dregistry.rules.global.compatibility=FULL_TRANSITIVE",
			"-jar", Fetched("registry", "apicurio-registry-app-2.3.1.Final-runner.jar"))
	}
	s.ready = answers(url + "/subjects")
	s.Start()
	return url
}
