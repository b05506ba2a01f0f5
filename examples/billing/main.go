// Billing totals one period's invoices, and proves that none is missing.
//
// It reads exactly the changes between the period's boundaries, waiting for the
// end if that is still to come, and checks them against the stores' own audit.
//
//	go run ./examples/billing -period 10s
//	rangefeed kv put invoice/1 '{"carrier":"acme","cents":12500}'
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func main() {
	capture := flag.String("capture", client.DefaultAddress, "a capture node")
	period := flag.Duration("period", time.Hour, "the length of the period")
	start := time.Now()
	flag.TextVar(&start, "start", start, "when the period begins, in RFC 3339")
	flag.Parse()
	if err := closePeriod(context.Background(), *capture, start, start.Add(*period)); err != nil {
		log.Fatal(err)
	}
}

func closePeriod(ctx context.Context, capture string, start, end time.Time) error {
	c, err := client.New(client.Config{Addresses: []string{capture}, GiveUpAfter: time.Minute})
	if err != nil {
		return err
	}
	defer c.Close()

	from, until := client.LastBefore(start), client.LastBefore(end)
	invoices := client.Keys{Prefix: []byte("invoice/")}
	feed, err := c.Read(ctx, client.Options{From: &from, Until: &until, Keys: invoices})
	if err != nil {
		return err
	}
	defer feed.Close()

	var seen client.Sum
	cents := map[string]int{}
	for change, err := range feed.Changes(ctx) {
		if err != nil {
			return err
		}
		if seen = seen.Plus(change.Sum()); change.Delete {
			continue
		}
		var invoice struct {
			Carrier string
			Cents   int
		}
		if err := json.Unmarshal(change.Value, &invoice); err != nil {
			return fmt.Errorf("%s: %w", change.Key, err)
		}
		cents[invoice.Carrier] += invoice.Cents
	}

	audit, err := c.Audit(ctx, from, until, invoices)
	if err != nil {
		return err
	}
	if seen != audit {
		return fmt.Errorf("billed %+v, but the stores have %+v", seen, audit)
	}
	for _, carrier := range slices.Sorted(maps.Keys(cents)) {
		fmt.Printf("%s\t%.2f\n", carrier, float64(cents[carrier])/100)
	}
	fmt.Printf("closed: %d changes, and the stores agree\n", audit.Count)
	return nil
}
