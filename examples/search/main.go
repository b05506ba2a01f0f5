// Search keeps a live list of the loads that mention a word.
//
// It loads a snapshot, which runs into the feed with no gap. In key order, each
// change arrives as soon as it is committed, even while some other range is stuck.
//
//	go run ./examples/search -word reefer
//	rangefeed kv put load/17 'reefer, Fresno to Reno'
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func main() {
	capture := flag.String("capture", client.DefaultAddress, "a capture node")
	word := flag.String("word", "reefer", "what to look for")
	flag.Parse()
	log.Fatal(watch(context.Background(), *capture, []byte(*word)))
}

func watch(ctx context.Context, capture string, word []byte) error {
	c, err := client.New(client.Config{Addresses: []string{capture}, GiveUpAfter: time.Minute})
	if err != nil {
		return err
	}
	defer c.Close()

	feed, err := c.Read(ctx, client.Options{Keys: client.Keys{Prefix: []byte("load/")}, Snapshot: true, Order: client.KeyOrder})
	if err != nil {
		return err
	}
	defer feed.Close()

	listed := map[string]bool{}
	for change, err := range feed.Changes(ctx) {
		if err != nil {
			return err
		}
		key := string(change.Key)
		switch {
		case !change.Delete && bytes.Contains(change.Value, word):
			listed[key] = true
			fmt.Printf("+ %s\t%s\n", key, change.Value)
		case listed[key]:
			delete(listed, key)
			fmt.Printf("- %s\n", key)
		}
	}
	return nil
}
