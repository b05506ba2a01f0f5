// Billing says what to bill each carrier for one period, and proves that no change is missing.
//
// It reads exactly the changes between the period's boundaries, waiting for the
// end if that is still to come, and checks them against the stores' own audit.
// Each change takes back the invoice's previous value and bills its new one. So
// an amendment bills the difference, and a cancellation is a credit.
//
//	go run ./examples/billing -period 10s
//	rangefeed kv put invoice/1 '{"carrier":"acme","amount":125.00}'
//
// README.md does the same in PostgreSQL, with no program.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func main() {
	capture := flag.String("capture", client.DefaultAddress, "a capture node")
	period := flag.Duration("period", time.Hour, "the length of the period")
	start := time.Now()
	flag.TextVar(&start, "start", start, "when the period begins, in RFC 3339")
	acceptLoss := flag.String("accept-loss", "", "the ids of the declared losses that the period may overlap, with commas between them")
	flag.Parse()
	cfg := client.Config{Addresses: []string{*capture}, GiveUpAfter: time.Minute, AcceptLoss: strings.Split(*acceptLoss, ",")}
	if err := closePeriod(context.Background(), cfg, start, start.Add(*period)); err != nil {
		log.Fatal(err)
	}
}

func closePeriod(ctx context.Context, cfg client.Config, start, end time.Time) error {
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()

	from, until := client.LastBefore(start), client.LastBefore(end)
	invoices := client.Keys{Prefix: []byte("invoice/")}
	feed, err := c.Read(ctx, client.Options{From: &from, Until: &until, Keys: invoices, Before: true})
	if err != nil {
		return err
	}
	defer feed.Close()

	var seen client.Sum
	bills := ledger{}
	for change, err := range feed.Changes(ctx) {
		if err != nil {
			return err
		}
		seen = seen.Plus(change.Sum())
		if !invoiceKey.Match(change.Key) {
			continue // Such as a line of an invoice, which that invoice's amount includes.
		}
		if change.Before != nil {
			err = bills.enter(change.Before, (*big.Rat).Sub)
		}
		if err == nil && !change.Delete {
			err = bills.enter(change.Value, (*big.Rat).Add)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", change.Key, err)
		}
	}

	audit, err := c.Audit(ctx, from, until, invoices)
	if err != nil {
		return err
	}
	if seen != audit {
		return fmt.Errorf("billed %+v, but the stores have %+v", seen, audit)
	}
	losses, err := c.AcceptedLosses(ctx, from, until, invoices)
	if err != nil {
		return err
	}
	for _, loss := range losses {
		fmt.Println("incomplete:", loss)
	}
	for _, carrier := range slices.Sorted(maps.Keys(bills)) {
		fmt.Printf("%s\t%s\n", carrier, exactly(bills[carrier]))
	}
	fmt.Printf("closed: %d changes, and the stores agree\n", audit.Count)
	return nil
}

var invoiceKey = regexp.MustCompile(`^invoice/[^/]+$`)

// exactly writes an amount with two decimals, or as many more as it has. Rounding is the biller's decision.
func exactly(amount *big.Rat) string {
	decimals, _ := amount.FloatPrec()
	return amount.FloatString(max(decimals, 2))
}

// A ledger has each carrier's total. It is exact, as a float would not be.
type ledger map[string]*big.Rat

// enter adds an invoice's amount to its carrier's total, or subtracts it.
func (l ledger) enter(value []byte, operation func(result, total, amount *big.Rat) *big.Rat) error {
	var invoice struct {
		Carrier string
		Amount  json.Number
	}
	if err := json.Unmarshal(value, &invoice); err != nil {
		return err
	}
	amount, ok := new(big.Rat).SetString(invoice.Amount.String())
	if !ok || invoice.Carrier == "" {
		return fmt.Errorf("%s lacks a carrier or an amount", value)
	}
	if l[invoice.Carrier] == nil {
		l[invoice.Carrier] = new(big.Rat)
	}
	operation(l[invoice.Carrier], l[invoice.Carrier], amount)
	return nil
}
