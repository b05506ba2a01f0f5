//go:build integration

package kubernetes

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

func (s *site) shell(script string) string {
	cmd := exec.Command("bash", "-euc", script)
	cmd.Dir, cmd.Env = s.dir, s.Env()
	return string(s.output(cmd))
}

// nodes leaves out the sinks' pods.
func (s *site) nodes() []pod {
	var list struct{ Items []pod }
	s.get(&list, "pods", "--selector=app.kubernetes.io/component!=sink")
	return list.Items
}

func (s *site) indexOf(name string) int {
	return slices.IndexFunc(s.pods, func(p pod) bool { return p.Metadata.Name == name })
}

// upgrade follows the manual to a new image, and to the values for backups. It is given the index of the first control node.
func (s *site) upgrade(control int) {
	const image = "registry.example/rangefeed:2"
	blocks, before := s.manual(), s.nodes()
	s.must(os.WriteFile(filepath.Join(s.dir, "backups.yaml"), []byte(blocks[3][1]), 0o600))
	s.shell("helm upgrade feed deploy/helm/rangefeed --values values.yaml --values backups.yaml --set image=" + image)
	s.await("the controller to act on the upgrade", func() bool {
		var sets struct {
			Items []struct {
				Status struct{ ObservedGeneration int }
			}
		}
		s.get(&sets, "statefulsets")
		for _, set := range sets.Items {
			if set.Status.ObservedGeneration < 2 {
				return false
			}
		}
		return true
	})
	if !slices.EqualFunc(before, s.nodes(), func(a, b pod) bool { return a.Metadata == b.Metadata }) {
		s.t.Fatal("the upgrade has ended a node's pod without a permit")
	}

	// No pod can run a command, so the script only prints its calls, which are then made in turn.
	for call := range strings.Lines(s.shell(`kubectl() { echo "$@"; }` + "\n" + blocks[2][1])) {
		if _, args, runs := strings.Cut(call, "exec feed-control-0 -- /rangefeed "); runs {
			s.output(s.command(control, strings.Fields(args)...))
			continue
		}
		for _, name := range strings.Fields(s.shell("kubectl --output=name " + call)) {
			i := s.indexOf(strings.TrimPrefix(name, "pod/"))
			s.stops[i]()
			s.await("the controller to replace "+name, func() bool { return len(s.nodes()) == len(before) })
			s.get(&s.pods[i], name)
			s.start(i)
		}
	}
	for _, p := range s.nodes() {
		c := p.Spec.Containers[0]
		if hasKeys := len(c.EnvFrom) == 1 && c.EnvFrom[0].SecretRef.Name == "aws-keys"; c.Image != image || hasKeys == (c.Args[0] == "capture") {
			s.t.Errorf("%s has the image %s and the variables of %v", p.Metadata.Name, c.Image, c.EnvFrom)
		}
	}
	s.output(s.command(control, "kv", "put", "load/18", "{}"))
}
