package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
)

const postgresWriters = 32

// postgresSettings leave fsync and synchronous_commit on, and keep checkpoints,
// spills and the reader's duty to answer out of the measurements.
var postgresSettings = []string{
	"wal_level=logical", "shared_buffers=2GB", "wal_buffers=64MB", "max_wal_size=16GB", "checkpoint_timeout=1h",
	"logical_decoding_work_mem=256MB", "work_mem=1GB", "wal_sender_timeout=0", "max_replication_slots=32",
}

// postgres is one server with no standby, read through pgoutput in binary.
type postgres struct {
	servers
	url  string
	pool *pgxpool.Pool
}

func startPostgres(ctx context.Context, _ config, dir string) (_ system, err error) {
	p := &postgres{servers: servers{dir: dir}}
	defer p.closeIf(&err)
	addrs, err := p.addresses(1)
	if err != nil {
		return nil, err
	}
	owner, err := unprivileged(dir)
	if err != nil {
		return nil, err
	}
	command := func(name string, args ...string) *exec.Cmd {
		if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name); len(debian) > 0 {
			name = debian[len(debian)-1]
		}
		cmd := exec.Command(name, append(args, "-D", filepath.Join(dir, "data"))...)
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: owner}
		return cmd
	}
	if err := runOnce(command("initdb", "--username=postgres", "--auth=trust", "--no-locale", "--no-sync")); err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(addrs[0])
	args := []string{"-h", host, "-p", port, "-k", ""}
	for _, setting := range postgresSettings {
		args = append(args, "-c", setting)
	}
	if err := p.start(command("postgres", args...), syscall.SIGQUIT); err != nil {
		return nil, err
	}
	p.url = "postgres://postgres@" + addrs[0] + "/postgres?sslmode=disable"
	if p.pool, err = pgxpool.New(ctx, fmt.Sprintf("%s&pool_max_conns=%d", p.url, postgresWriters)); err != nil {
		return nil, err
	}
	p.onClose(p.pool.Close)
	if err := p.await(ctx, p.pool.Ping); err != nil {
		return nil, err
	}
	_, err = p.pool.Exec(ctx, "create table kv (key bytea primary key, value bytea not null); create publication feed for table kv")
	return p, err
}

// unprivileged gives dir to the user that the server will run as, because it
// refuses to run as root. Nil means the current user.
func unprivileged(dir string) (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, os.Chown(dir, uid, gid)
}

// write is one prepared statement and one round trip. It is a plain insert, not
// an upsert, which is cheaper both to run and to decode.
func (p *postgres) write(ctx context.Context, first, n int) error {
	keys, values := make([][]byte, n), make([][]byte, n)
	for i := range n {
		keys[i], values[i] = keyOf(first+i), valueOf(first+i)
	}
	_, err := p.pool.Exec(ctx, "insert into kv select unnest($1::bytea[]), unnest($2::bytea[])", keys, values)
	return err
}

func (p *postgres) live(ctx context.Context) ([]feed, error) {
	feeds, err := p.stored(ctx)
	return feeds[:1], err
}

func (p *postgres) stored(ctx context.Context) ([]feed, error) {
	slot := slotName()
	_, err := p.pool.Exec(ctx, "select pg_create_logical_replication_slot($1, 'pgoutput')", slot)
	return []feed{
		{name: "PostgreSQL logical replication", read: func(ctx context.Context, each func(key, value []byte) error) error {
			return p.read(ctx, slot, each)
		}},
		{name: "PostgreSQL, decoding in a query", read: func(ctx context.Context, each func(key, value []byte) error) error {
			return p.query(ctx, slot, each)
		}},
	}, err
}

// query decodes the whole backlog into memory and then sends it. That spares the
// replication stream's system calls for each change.
func (p *postgres) query(ctx context.Context, slot string, each func(key, value []byte) error) error {
	rows, err := p.pool.Query(ctx, `select data from pg_logical_slot_peek_binary_changes($1, null, null,
		'proto_version', '1', 'publication_names', 'feed', 'binary', 'true')`, slot)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := decodeInsert(rows.RawValues()[0], each); err != nil {
			return err
		}
	}
	return rows.Err()
}

func slotName() string { return "slot_" + strings.ToLower(rand.Text()) }

// read follows a temporary copy of the slot, so that the next read can start at once.
func (p *postgres) read(ctx context.Context, slot string, each func(key, value []byte) error) error {
	conn, err := pgconn.Connect(ctx, p.url+"&replication=database")
	if err != nil {
		return err
	}
	// Watching ctx for each message would cost the reader more than parsing it.
	socket := conn.Conn()
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	own := slotName()
	if err := conn.Exec(ctx, fmt.Sprintf("select pg_copy_logical_replication_slot('%s', '%s', true)", slot, own)).Close(); err != nil {
		return err
	}
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'feed'", "binary 'true'"}}
	if err := pglogrepl.StartReplication(ctx, conn, own, 0, options); err != nil {
		return err
	}
	for {
		received, err := conn.ReceiveMessage(context.Background())
		if err != nil {
			return err
		}
		switch m := received.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyData:
			if err := decodeStreamed(m.Data, each); err != nil {
				return err
			}
		}
	}
}

// decodeStreamed passes over keepalives.
func decodeStreamed(data []byte, each func(key, value []byte) error) error {
	if data[0] != pglogrepl.XLogDataByteID {
		return nil
	}
	wal, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	return decodeInsert(wal.WALData, each)
}

// decodeInsert passes over a transaction's beginning and end.
func decodeInsert(data []byte, each func(key, value []byte) error) error {
	m, err := pglogrepl.Parse(data)
	if insert, ok := m.(*pglogrepl.InsertMessage); ok {
		return each(insert.Tuple.Columns[0].Data, insert.Tuple.Columns[1].Data)
	}
	return err
}
