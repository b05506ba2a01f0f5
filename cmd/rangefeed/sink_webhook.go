package main

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/redial"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/sink/webhook"
)

func init() { registerUnder("sink", newSinkWebhook) }

func newSinkWebhook() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "webhook",
		Short: "Post the feed to an HTTP endpoint, in ordered and signed batches",
		Long: `Post every change as JSON, one request at a time, until the endpoint answers with
a success. A batch is stored in the outbox first, so a repeat of it has the same
id and the same bytes. Requests are signed as Standard Webhooks prescribes.`,
		Example: `  export RANGEFEED_SECRET=whsec_$(openssl rand -base64 32)
  rangefeed sink webhook --name dispatch --to https://dispatch.example/changes`,
	}
	cfg := webhook.Config{Reached: new(atomic.Bool)}
	f := cmd.Flags()
	f.StringVar(&cfg.URL, "to", "", "the endpoint's `URL` (required)")
	f.StringVar(&cfg.Secret, "secret", "", "the `SECRET` that signs requests (default: one that is made and kept in the outbox, as the file secret)")
	f.StringVar(&cfg.Outbox, "outbox", "rangefeed-outbox", "a `DIR`, or s3://BUCKET/PREFIX, for the sink's progress and its last batches")
	f.StringVar(&cfg.S3Endpoint, "s3-endpoint", "", "`URL` of an S3 service other than Amazon's")
	var trust certs.Outside
	f.StringVar(&trust.CA, "tls-ca", "", "PEM `FILE` of the authorities to trust for the endpoint, in place of the system's")
	f.StringVar(&trust.Cert, "tls-cert", "", "PEM `FILE` of a client certificate for the endpoint, read again for each connection")
	f.StringVar(&trust.Key, "tls-key", "", "PEM `FILE` of its private key")
	f.StringVar(&cfg.Token, "bearer-token", "", "a `TOKEN` to send with each request; prefer RANGEFEED_BEARER_TOKEN")
	before := f.Bool("before", false, "add each change's previous value")
	require(cmd, "to")
	return sinkVerb(cmd, "table", 500*time.Millisecond, func(_ string, set *tables.Set) (sink.Destination, error) {
		if !strings.HasPrefix(cfg.Outbox, "s3://") {
			if err := refuseUnused(cmd, "unless --outbox begins with s3://", "s3-endpoint"); err != nil {
				return nil, err
			}
		}
		if f.Changed("dead-letter") { // A refusal would stop the command lines that all kinds of sink share.
			slog.Warn("--dead-letter has no effect: a webhook sets no event aside, and stops at one that its endpoint refuses")
		}
		if f.Changed("before") {
			cfg.Before = before
		}
		if strings.HasPrefix(cfg.URL, "http://") {
			if err := refuseUnused(cmd, "with an http:// --to, which is not encrypted", "tls-ca", "tls-cert", "tls-key"); err != nil {
				return nil, err
			}
		}
		if (trust.Cert == "") != (trust.Key == "") {
			return nil, errors.New("--tls-cert and --tls-key go together")
		} else if err := trust.Check(); err != nil {
			return nil, err
		}
		cfg := cfg // Each of a worker's partitions calls this.
		cfg.Tables, cfg.Transport = set, trust.Transport(redial.Transport())
		return webhook.New(cfg)
	})
}
