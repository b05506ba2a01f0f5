package redial

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestARequestThatIsRepeatedGetsPastASilentHostOfItsName(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.2:0") // It accepts connections, as a paused process does, and answers nothing.
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	sound, err := net.Listen("tcp", fmt.Sprint("127.0.0.3:", port))
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(sound) }()
	defer server.Close()

	clear(turns.dialled)
	usual := lookUp
	defer func() { lookUp = usual }()
	lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}, nil
	}
	client := &http.Client{Transport: Transport()}
	get := func(ctx context.Context) error {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://localhost:", port), nil)
		resp, err := client.Do(req)
		if err == nil {
			err = resp.Body.Close()
		}
		return err
	}
	first, giveUp := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() { failed <- get(first) }()
	silent, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	if _, err := silent.Read(make([]byte, 1)); err != nil { // A connection that no request has used would stay in the pool.
		t.Fatal(err)
	}
	if giveUp(); <-failed == nil {
		t.Fatal("the silent host has answered")
	}
	second, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := get(second); err != nil {
		t.Errorf("the second try: %v", err)
	}
}

func TestEachAddressHasItsTurnHoweverTheResolverOrdersThem(t *testing.T) {
	a, b, c, six := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3"), netip.MustParseAddr("fd00::1")
	r := rota{dialled: map[string][]netip.Addr{}}
	var got []netip.Addr
	for _, found := range [][]netip.Addr{{b, six, a}, {b, six, a}, {a, b}, {b, a}, {a, b, c}, {a, c}} {
		got = append(got, r.next("name", found))
	}
	if want := []netip.Addr{b, a, b, a, c, a}; !slices.Equal(got, want) {
		t.Errorf("the turns went to %v, want %v", got, want)
	}
}
