//go:build integration

package outside

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const s3Key, s3Secret, s3Region = "tester", "testers-secret", "us-east-1"

const currentSeaweedFS, oldSeaweedFS = "seaweedfs", "seaweedfs-old"

// SeaweedFS is a real S3 server with one bucket. It checks signatures.
type SeaweedFS struct {
	*server
	Addr, Bucket string
	ports        map[string]string // By flag.
	release      string            // Its name in fetch.sh.
}

// StartSeaweedFS runs it for the length of the test, on loopback and without telemetry.
func StartSeaweedFS(t testing.TB) *SeaweedFS { return startSeaweedFS(t, currentSeaweedFS, "0") }

func startSeaweedFS(t testing.TB, release, catalogPort string) *SeaweedFS {
	addr, port := address(t)
	s := &SeaweedFS{server: newServer(t), Addr: addr, Bucket: "vault", ports: map[string]string{}, release: release}
	args := []string{
		"server", "-dir=" + s.dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=32",
		"-s3", "-s3.port=" + port, "-s3.port.iceberg=" + catalogPort, "-s3.localSocket=" + filepath.Join(s.dir, "s3.sock"), "-filer.localSocket=" + filepath.Join(s.dir, "filer.sock"),
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		_, s.ports[flag] = address(t)
		args = append(args, "-"+flag+"="+s.ports[flag])
	}
	s.command = func() *exec.Cmd {
		cmd := exec.Command(Fetched(s.release, "bin", "weed"), args...)
		if s.release == currentSeaweedFS {
			cmd.Args = append(cmd.Args, "-s3.port.lance=0")
		}
		cmd.Dir, cmd.Env = s.dir, append(os.Environ(), s.Env()...)
		return cmd
	}
	client, err := minio.New(addr, &minio.Options{Region: s3Region, Creds: credentials.NewStaticV4(s3Key, s3Secret, ""), MaxRetries: 1})
	must(t, err)
	s.ready = func(ctx context.Context) error {
		_ = client.MakeBucket(ctx, s.Bucket, minio.MakeBucketOptions{}) // It is there after a restart.
		_, err := client.PutObject(ctx, s.Bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{})
		return err
	}
	s.Start()
	return s
}

// IsOld reports whether it is release 4.18.
func (s *SeaweedFS) IsOld() bool { return s.release == oldSeaweedFS }

// Upgrade stops an old release, and starts the current one on its directory.
func (s *SeaweedFS) Upgrade() {
	s.Crash()
	s.release = currentSeaweedFS
	s.Start()
}

// Shell runs a command in "weed shell".
func (s *SeaweedFS) Shell(t testing.TB, command string) {
	t.Helper()
	at := func(role string) string {
		return "-" + role + "=127.0.0.1:" + s.ports[role+".port"] + "." + s.ports[role+".port.grpc"]
	}
	cmd := exec.CommandContext(t.Context(), Fetched(s.release, "bin", "weed"), "shell", at("master"), at("filer"))
	cmd.Dir, cmd.Env, cmd.Stdin = s.dir, append(os.Environ(), "TMPDIR="+s.dir), strings.NewReader(command+"\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
}

// Env returns the variables that give a client its credentials.
func (*SeaweedFS) Env() []string {
	return []string{"AWS_ACCESS_KEY_ID=" + s3Key, "AWS_SECRET_ACCESS_KEY=" + s3Secret, "AWS_REGION=" + s3Region}
}

// UseS3Keys gives those to this process and its children. Without any, an S3 client would go and ask a cloud's metadata service.
func UseS3Keys() {
	for _, setting := range new(SeaweedFS).Env() {
		name, value, _ := strings.Cut(setting, "=")
		os.Setenv(name, value)
	}
}
