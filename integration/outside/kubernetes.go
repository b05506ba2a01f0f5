//go:build integration

package outside

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/lab/note"
)

// Kubernetes is an API server with the controllers that make pods. It has no node, so no pod runs.
type Kubernetes struct{ dir string }

// StartKubernetes returns once the API server and the controllers are at work.
func StartKubernetes(t testing.TB) *Kubernetes {
	etcd, api, controllers := newServer(t), newServer(t), newServer(t)
	k := &Kubernetes{api.dir}
	storage, _ := address(t)
	peers, _ := address(t)
	addr, port := address(t)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(t, err)
	token := rand.Text()
	for name, content := range map[string][]byte{
		"key":    pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}),
		"tokens": []byte(token + ",admin,admin,system:masters\n"),
		"config": fmt.Appendf(nil, `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
			"contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}], "users": [{"name": "admin", "user": {"token": %q}}],
			"clusters": [{"name": "test", "cluster": {"server": "https://%s", "certificate-authority": "apiserver.crt"}}]}`, token, addr),
	} {
		must(t, os.WriteFile(filepath.Join(k.dir, name), content, 0o600))
	}
	start := func(s *server, args ...string) {
		s.command = func() *exec.Cmd { return k.Command(context.Background(), args[0], args[1:]...) }
		s.Start()
	}
	etcd.ready = func(context.Context) error { return nil } // The API server waits for it.
	api.ready = func(ctx context.Context) error { return k.Command(ctx, "kubectl", "get", "namespace", "default").Run() }
	controllers.ready = func(ctx context.Context) error {
		if hasExited(controllers.running) {
			return nil
		}
		return k.Command(ctx, "kubectl", "get", "serviceaccount", "default").Run() // One of them makes it.
	}
	start(etcd, "etcd", "--data-dir", etcd.dir, "--listen-client-urls", "http://"+storage, "--advertise-client-urls", "http://"+storage, "--listen-peer-urls", "http://"+peers)
	start(api, "kube-apiserver", "--etcd-servers", "http://"+storage, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--secure-port", port, "--cert-dir=.", "--token-auth-file=tokens", "--authorization-mode=RBAC", "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file=key", "--service-account-signing-key-file=key")
	start(controllers, "kube-controller-manager", "--kubeconfig=config", "--secure-port=0", "--leader-elect=false",
		"--controllers=statefulset,deployment,replicaset,serviceaccount,disruption")
	// They exit if the API server is not healthy within ten seconds of their start. Kubernetes would start them again.
	for deadline := time.Now().Add(startTimeout); hasExited(controllers.running); controllers.Start() {
		log, _ := os.ReadFile(filepath.Join(controllers.dir, "log"))
		if note.Printf(t, "the controllers have exited: %.1000s", log); time.Now().After(deadline) {
			t.FailNow()
		}
		controllers.Crash()
	}
	return k
}

// hasExited leaves the process for Wait to collect.
func hasExited(cmd *exec.Cmd) bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, cmd.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
}

// Env is the environment in which kubectl and helm are found, and use this server.
func (k *Kubernetes) Env() []string {
	return []string{"HOME=" + k.dir, "KUBECONFIG=" + filepath.Join(k.dir, "config"), "PATH=" + Fetched("kubernetes", "bin") + ":" + os.Getenv("PATH")}
}

// Command returns one of Kubernetes' programs, or helm.
func (k *Kubernetes) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, Fetched("kubernetes", "bin", program), args...)
	cmd.Dir, cmd.Env = k.dir, k.Env()
	return cmd
}
