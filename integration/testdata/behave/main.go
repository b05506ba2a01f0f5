// Behave is Go's part in integration/behaviour_test.go, which describes the arguments and the output.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

const lull = 200 * time.Millisecond

func main() {
	c, err := client.New(client.Config{Addresses: strings.Split(os.Args[1], ","), Log: slog.Default()})
	play, name := os.Args[2], os.Args[3]
	until, _ := strconv.ParseUint(os.Args[4], 10, 64)
	keys := client.Keys{Prefix: []byte(name + "/")}
	if err == nil && play == "work" {
		err = work(c, client.Group{Name: name, Keys: keys, IfNew: client.BeginNow})
	} else if err == nil {
		err = read(c, play, client.Options{Consumer: name, Keys: keys, IfNew: client.BeginNow, Until: new(client.Timestamp(until))})
	}
	if err != nil {
		fmt.Printf("refused\t%v\n", err)
	} else {
		fmt.Println("end\t")
	}
}

func read(c *client.Client, play string, o client.Options) error {
	r, err := c.Read(context.Background(), o)
	if err != nil {
		return err
	}
	fmt.Println("open\t")
	for {
		if err := loop(c, r, play, o.Consumer); !errors.Is(err, context.Canceled) {
			return err
		}
		fmt.Println("cut\t")
	}
}

func loop(c *client.Client, r *client.Reader, play, name string) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for change, err := range r.Changes(ctx) {
		if err != nil {
			return err
		}
		fmt.Printf("got\t%s\n", change.Key)
		if err := c.Ack(ctx, name, r.Checkpoint()); err != nil {
			return err
		}
		switch play {
		case "close":
			time.AfterFunc(lull, r.Close)
		case "interrupt":
			time.AfterFunc(lull, cancel)
		}
	}
	return nil
}

// work polls, with less time for each call than it takes to open a feed.
func work(c *client.Client, g client.Group) error {
	w, err := c.Join(context.Background(), g, client.WorkerOptions{})
	if err != nil {
		return err
	}
	fmt.Println("open\t")
	for ; ; time.Sleep(5 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 200*time.Microsecond)
		b, err := w.Next(ctx)
		if cancel(); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		for change := range b.All() {
			fmt.Printf("got\t%s\n", change.Key)
		}
		w.Ack()
	}
}
