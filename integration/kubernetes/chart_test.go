//go:build integration

package kubernetes

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

const domain = ".feed.default.svc.cluster.local"

type probe struct {
	HTTPGet struct {
		Scheme, Path string
		Port         int
	}
}

type pod struct {
	Metadata struct{ Name, UID string }
	Spec     struct {
		Hostname, Subdomain string
		Containers          [1]struct {
			Image   string
			Args    []string
			EnvFrom []struct{ SecretRef struct{ Name string } }
			Env     []struct {
				Name, Value string
				ValueFrom   struct{ FieldRef struct{ FieldPath string } }
			}
			VolumeMounts                  []struct{ Name, MountPath string }
			LivenessProbe, ReadinessProbe *probe
		}
		Volumes []struct {
			Name      string
			Secret    struct{ SecretName string }
			ConfigMap struct{ Name string }
		}
	}
}

// A site stands in for Kubernetes' nodes and its DNS.
type site struct {
	*outside.Kubernetes
	t       *testing.T
	dir     string
	network string // The first three parts of each pod's address.
	pods    []pod
	stops   map[int]func() // Each ends a pod's process as the kubelet does.
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) output(cmd *exec.Cmd) []byte {
	s.t.Helper()
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s%s", cmd, err, out, &stderr)
	}
	return out
}

func (s *site) get(into any, what ...string) {
	s.must(json.Unmarshal(s.output(s.Command(s.t.Context(), "kubectl", append([]string{"get", "--output=json"}, what...)...)), into))
}

func (s *site) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("gave up waiting for ", what)
		}
	}
}

func (s *site) ip(pod int) string { return fmt.Sprint(s.network, pod+1) }

// mount writes a pod's volumes, from what the API server has.
func (s *site) mount(p pod) {
	for _, v := range p.Spec.Volumes {
		dir := filepath.Join(s.dir, p.Metadata.Name, v.Name)
		s.must(os.MkdirAll(dir, 0o700))
		var secret struct{ Data map[string][]byte }
		var config struct{ Data map[string]string }
		if v.Secret.SecretName != "" {
			s.get(&secret, "secret", v.Secret.SecretName)
		} else if v.ConfigMap.Name != "" {
			s.get(&config, "configmap", v.ConfigMap.Name)
		}
		for name, content := range secret.Data {
			s.must(os.WriteFile(filepath.Join(dir, name), content, 0o640))
		}
		for name, content := range config.Data {
			s.must(os.WriteFile(filepath.Join(dir, name), []byte(content), 0o440))
		}
	}
}

// command returns the binary as it would run in a pod, with local paths and addresses.
func (s *site) command(i int, args ...string) *exec.Cmd {
	p := s.pods[i]
	var pairs []string
	for j, other := range s.pods {
		pairs = append(pairs, other.Spec.Hostname+"."+other.Spec.Subdomain+".default.svc.cluster.local", s.ip(j))
	}
	for _, m := range p.Spec.Containers[0].VolumeMounts {
		pairs = append(pairs, "="+m.MountPath, "="+filepath.Join(s.dir, p.Metadata.Name, m.Name))
	}
	variables, places := strings.NewReplacer("$(POD_NAME)", p.Metadata.Name, "$(POD_IP)", s.ip(i)), strings.NewReplacer(pairs...)
	cmd := exec.CommandContext(s.t.Context(), clustertest.Binary(s.t))
	for _, arg := range args {
		cmd.Args = append(cmd.Args, places.Replace(variables.Replace(arg)))
	}
	for _, v := range p.Spec.Containers[0].Env {
		if v.ValueFrom.FieldRef.FieldPath == "metadata.labels['topology.kubernetes.io/zone']" { // The pods of a set are in different zones.
			v.Value = "zone-" + map[byte]string{'0': "a", '1': "b", '2': "c"}[p.Metadata.Name[len(p.Metadata.Name)-1]]
		}
		cmd.Env = append(cmd.Env, places.Replace(v.Name+"="+v.Value))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (s *site) start(i int) {
	s.mount(s.pods[i])
	cmd, log := s.command(i, s.pods[i].Spec.Containers[0].Args...), new(strings.Builder)
	cmd.Stderr = log
	s.must(cmd.Start())
	s.stops[i] = func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() }
	s.t.Cleanup(func() {
		if _ = cmd.Wait(); s.t.Failed() {
			s.t.Logf("%s\n%s", cmd, log.String()[max(0, log.Len()-1500):])
		}
	})
}

// manual has the text of each of its examples at the index 1.
func (s *site) manual() [][]string {
	page, err := os.ReadFile(outside.Root("docs", "kubernetes.md"))
	s.must(err)
	return regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(string(page), -1)
}

// install follows the manual, but for the sink's bucket, and for the addresses that stand for names.
func (s *site) install(pods int) {
	blocks := s.manual()
	values := strings.Replace(blocks[0][1], "s3://lake/rangefeed", filepath.Join(s.dir, "lake"), 1)
	values += "    tables: |\n      tables:\n        loads:\n          pattern: load/{id}\n          columns: {id: bigint}\n"
	s.must(os.WriteFile(filepath.Join(s.dir, "values.yaml"), []byte(values), 0o600))
	s.must(os.Symlink(outside.Root("deploy"), filepath.Join(s.dir, "deploy")))
	hosts := domain
	for i := range pods {
		hosts += "," + s.ip(i)
	}
	cmd := exec.Command("bash", "-euc", `rangefeed() { "$0" "$@"; }
		kubectl label namespace default pod-security.kubernetes.io/enforce=restricted
		helm lint --strict deploy/helm/rangefeed --values values.yaml
		`+strings.Replace(blocks[1][1], domain, hosts, 1), clustertest.Binary(s.t))
	cmd.Dir, cmd.Env = s.dir, s.Env()
	s.output(cmd)
	s.await("the controllers to make the pods", func() bool {
		var list struct{ Items []pod }
		s.get(&list, "pods")
		s.pods = list.Items
		return len(s.pods) == pods
	})
}

func TestTheChartsPodsFormAClusterAndFillASink(t *testing.T) {
	s := &site{Kubernetes: outside.StartKubernetes(t), t: t, dir: t.TempDir(), stops: map[int]func(){}, network: fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))}
	const captures, controls, sinks, stores = 2, 3, 1, 3 // In the order of their names.
	s.install(captures + controls + sinks + stores)
	for i := range s.pods {
		s.start(i)
	}
	// The kubelet has no certificate, and checks none.
	kubelet := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	probes := 0
	for i, p := range s.pods {
		if c := p.Spec.Containers[0]; c.LivenessProbe != nil {
			for _, probe := range []*probe{c.LivenessProbe, c.ReadinessProbe} {
				url := fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, s.ip(i), probe.HTTPGet.Port, probe.HTTPGet.Path)
				s.await(url, func() bool {
					resp, err := kubelet.Get(url)
					return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
				})
				probes++
			}
		}
	}
	if probes != 2*(captures+controls+stores) {
		t.Errorf("the pods have %d probes", probes)
	}
	s.output(s.command(captures, "kv", "put", "load/17", "{}"))
	s.await("any zone's loss to be survived", func() bool {
		return strings.Count(string(s.output(s.command(captures, "status"))), "its loss would be survived") == 3
	})
	s.await("the sink to write the commit", func() bool {
		return strings.Contains(string(s.output(exec.Command("find", s.dir, "-name", "*.parquet"))), "loads")
	})
	for name, want := range map[string]int{"feed-control": controls, "feed-store": stores, "feed-capture-0of1": captures} {
		s.await("the budget "+name+" to cover its pods", func() bool {
			var budget struct{ Status struct{ ExpectedPods int } }
			s.get(&budget, "poddisruptionbudget", name)
			return budget.Status.ExpectedPods == want
		})
	}
	s.upgrade(captures)
}

func TestValuesThatCannotWorkAreRefused(t *testing.T) {
	const racks = "store.racks.a=1,store.racks.b=1,store.racks.c=1"
	const sinks = "image=i,insecure=true," + racks + ","
	for values, want := range map[string]string{
		"insecure=true," + racks:                                                            "set image",
		"image=i," + racks:                                                                  "set certsSecret",
		"image=i,insecure=true,store.racks.a=3":                                             "at least three racks",
		"image=i,insecure=true,stores.memory=1GiB," + racks:                                 "'stores' not allowed",
		"image=i,certsSecret=c,sinks.s.kind=kafka," + racks:                                 "set certsSecret for feed-sink-s-0",
		"image=i,insecure=true," + racks + ",store.racks." + strings.Repeat("r", 50) + "=1": "over 52 characters",

		"image=i,certsSecret=c,sinks.s.kind=kafka,sinks.s.workers=2," + racks: "set certsSecret for feed-sink-s-workers",
		sinks + "sinks.a_b.kind=kafka,sinks.a-b.kind=kafka":                   "a-b and a_b would share",
		sinks + "sinks.s.kind=webhook":                                        "add --outbox=s3://",
		sinks + "sinks.s.kind=webhook,sinks.s.args={--outbox,/tmp/o}":         "add --outbox=s3://",
		// Sinks are checked in order, so these show that the first is taken.
		sinks + "sinks.s.kind=webhook,sinks.s.args={--outbox,s3://b},sinks.t.kind=webhook": "of the sink t,",
		sinks + "sinks.s.kind=webhook,sinks.s.args={--outbox=s3://b},sinks.t.kind=webhook": "of the sink t,",
	} {
		out, err := exec.Command(outside.Fetched("kubernetes", "bin", "helm"), "template", "feed", outside.Root("deploy", "helm", "rangefeed"), "--set", values).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s gave %v: %.300s", values, err, out)
		}
	}
}
