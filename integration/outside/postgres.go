//go:build integration

package outside

import (
	"context"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
)

// Postgres is a server with fsync on and one database.
type Postgres struct {
	*server
	URL string
}

// StartPostgres starts a server for the length of the test. Each setting is NAME=VALUE.
func StartPostgres(t testing.TB, settings ...string) *Postgres {
	return startPostgres(t, []string{"initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"}, settings...)
}

// StartStandby starts a hot standby of the server for the length of the test. Each setting is NAME=VALUE.
func (p *Postgres) StartStandby(t testing.TB, settings ...string) *Postgres {
	return startPostgres(t, []string{"pg_basebackup", "--dbname", p.URL, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"}, settings...)
}

// RestartWithTLS gives the server the certificate and key in a directory that `rangefeed cert` has made.
func (p *Postgres) RestartWithTLS(t testing.TB, certs string) {
	p.Crash()
	data := filepath.Join(p.dir, "data")
	for _, kind := range []string{".crt", ".key"} {
		pem, err := os.ReadFile(filepath.Join(certs, "tls"+kind))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(data, "server"+kind), pem, 0o600))
		unprivileged(t, filepath.Join(data, "server"+kind))
	}
	must(t, os.WriteFile(filepath.Join(data, "postgresql.auto.conf"), []byte("ssl = on\n"), 0o600))
	p.Start()
}

// startPostgres is given the command that makes the server's directory.
func startPostgres(t testing.TB, create []string, settings ...string) *Postgres {
	addr, port := address(t)
	p := &Postgres{server: newServer(t), URL: "postgres://postgres@" + addr + "/postgres"}
	p.crash = syscall.SIGQUIT // Takes the backends down too, and forces recovery from the log.
	owner := unprivileged(t, p.dir)
	command := func(name string, args ...string) *exec.Cmd {
		if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name); len(debian) > 0 {
			name = debian[len(debian)-1]
		}
		cmd := exec.Command(name, append(args, "-D", filepath.Join(p.dir, "data"))...)
		cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: owner}
		return cmd
	}
	run(t, command(create[0], create[1:]...))
	flags := []string{"-h", "127.0.0.1", "-p", port, "-k", "", "-c", "shared_buffers=1GB", "-c", "max_wal_size=4GB"}
	for _, setting := range settings {
		flags = append(flags, "-c", setting)
	}
	p.command = func() *exec.Cmd { return command("postgres", flags...) }
	p.ready = func(ctx context.Context) error {
		conn, err := pgx.Connect(ctx, p.URL)
		if err != nil {
			return err
		}
		return conn.Close(ctx)
	}
	p.Start()
	return p
}

// unprivileged gives dir to the user that the server will run as, because
// PostgreSQL refuses to run as root. Nil means the current user.
func unprivileged(t testing.TB, dir string) *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	must(t, err)
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	must(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}
