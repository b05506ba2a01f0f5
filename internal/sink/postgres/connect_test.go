package postgres

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestOnlyALongRequestIsWaitedForLongerEachTime(t *testing.T) {
	const short, long = 100, 1 << 20
	var d Destination
	for round := range 3 {
		if !d.losesPatience(deadlockProbes, short, time.Minute) {
			t.Errorf("after %d connections were forgotten, a short request is waited for longer", round)
		}
		if want := deadlockProbes << round; d.losesPatience(want-1, long, time.Minute) || !d.losesPatience(want, long, time.Minute) {
			t.Errorf("try %d of a long request does not get %d probes", round+1, want)
		}
	}
}

// The server hangs up just after it has let the client in. The driver notes that in one call, and forgets it.
func TestAClosedConnectionSaysWhy(t *testing.T) {
	near, far := net.Pipe()
	socket := &watchedConn{Conn: near}
	cfg, err := pgx.ParseConfig("postgres://127.0.0.1/none?sslmode=disable")
	if err != nil {
		t.Fatal(err)
	}
	cfg.DialFunc = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	go func() {
		defer far.Close()
		server := pgproto3.NewBackend(far, far)
		_, _ = server.ReceiveStartupMessage()
		server.Send(&pgproto3.AuthenticationOk{})
		server.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = server.Flush()
		_, _ = server.Receive()
	}()
	conn, err := pgx.ConnectConfig(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	conn.PgConn().CustomData()[socketKey] = socket
	_, _ = conn.Exec(t.Context(), "SELECT")
	_, err = conn.Exec(t.Context(), "SELECT")
	if err = withCause(conn, err); !errors.Is(err, io.EOF) {
		t.Errorf("the error is %v", err)
	}
}

func TestALongWriteShowsItsProgress(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	socket := &watchedConn{Conn: near}
	request := make([]byte, 1<<20)
	go func() {
		_, _ = socket.Write(request)
		_ = socket.Close()
	}()
	if _, err := io.CopyN(io.Discard, far, int64(len(request)/2)); err != nil {
		t.Fatal(err)
	}
	if socket.done.Load() == 0 {
		t.Error("half of a request has been carried, and the connection counts as silent")
	}
	if rest, err := io.ReadAll(far); err != nil || len(rest) != len(request)/2 {
		t.Errorf("%d bytes followed the first half: %v", len(rest), err)
	}
}
