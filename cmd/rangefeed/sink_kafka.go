package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/twmb/franz-go/pkg/sr"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/redial"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func init() { registerUnder("sink", newSinkKafka) }

func newSinkKafka() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kafka",
		Short: "Copy the feed into Kafka topics",
		Long: `Write every change to a topic, or to one for each table, partitioned by key and
with checkpoints. Readers that use isolation.level=read_committed see each change once.`,
		Example: `  rangefeed sink kafka --brokers localhost:9092 --topic changes
  rangefeed sink kafka --name connect --brokers localhost:9092 --tables tables.yaml --debezium
  rangefeed sink kafka --name avro --brokers localhost:9092 --tables tables.yaml \
      --format avro --schema-registry http://localhost:8081
  rangefeed sink kafka --brokers kafka:9093 --topic changes \
      --tls-ca ca.crt --tls-cert client.crt --tls-key client.key`,
	}
	var cfg kafka.Config
	f := cmd.Flags()
	f.Var((*addressList)(&cfg.Brokers), "brokers", "addresses of some brokers (required)")
	f.Int32Var(&cfg.Partitions, "topic-partitions", -1, "how many partitions a new topic gets, or -1 for the broker's default; at least as many as the sink has")
	f.BoolVar(&cfg.KeepOldTopics, "keep-old-topics", false, "go on with topics that an earlier release began in a form that Flink misreads; give it once, and only if the sink names it")
	f.DurationVar(&cfg.TransactionTimeout, "transaction-timeout", 5*time.Minute, "how long the largest transaction may take to send")
	f.BoolVar(&cfg.AllowLossyTopics, "allow-lossy-topics", false, "write even to topics that could lose acknowledged records in a power cut")
	compression := f.String("compression", "", "`CODEC` for batches: none, snappy, lz4 or zstd (default none, but lz4 for records with schemas)")
	setFormat := kafkaFormatFlags(cmd, &cfg)
	secure, login := kafkaTLSFlags(cmd), kafkaLoginFlags(cmd)
	require(cmd, "brokers")
	sinkVerb(cmd, "topic", 100*time.Millisecond, func(name string, set *tables.Set) (sink.Destination, error) {
		cfg.Name, cfg.Tables, cfg.OwnPace = name, set, !f.Changed("interval")
		if interval, _ := f.GetDuration("interval"); interval >= cfg.TransactionTimeout {
			return nil, fmt.Errorf("--interval %s must be below --transaction-timeout %s, or the broker would abort each transaction before its commit", interval, cfg.TransactionTimeout)
		}
		if err := setFormat(); err != nil {
			return nil, err
		}
		usual := "none"
		if cfg.Debezium && cfg.Schemas {
			usual = "lz4" // Most of each record is the same schema.
		}
		codec, ok := map[string]kgo.Opt{
			"none":   kgo.ProducerBatchCompression(kgo.NoCompression()),
			"snappy": kgo.ProducerBatchCompression(kgo.SnappyCompression()),
			"lz4":    kafka.LZ4(),
			"zstd":   kgo.ProducerBatchCompression(kgo.ZstdCompression()),
		}[cmp.Or(*compression, usual)]
		if !ok {
			return nil, fmt.Errorf("--compression is %q; it must be none, snappy, lz4 or zstd", *compression)
		}
		cfg.Options = []kgo.Opt{codec, kgo.Dialer(redial.Dial)}
		trust, err := secure()
		if err != nil {
			return nil, err
		}
		if trust != nil {
			cfg.Options = append(cfg.Options, kgo.Dialer(trust.Dial))
		}
		mechanism, err := login.mechanism(cmd)
		if err != nil {
			return nil, err
		}
		if mechanism != nil {
			cfg.Options = append(cfg.Options, kgo.SASL(mechanism))
		}
		return kafka.New(cfg)
	})
	f.Lookup("interval").Usage += "; without this flag, 2ms for each partition of the topics if that is less"
	return cmd
}

// kafkaFormatFlags returns a function that completes cfg from them.
func kafkaFormatFlags(cmd *cobra.Command, cfg *kafka.Config) func() error {
	f := cmd.Flags()
	f.BoolVar(&cfg.Debezium, "debezium", false, "write Debezium's envelope, with checkpoints in TOPIC.checkpoints")
	f.BoolVar(&cfg.Schemas, "debezium-schemas", true, "put a schema in each Debezium record, as Kafka Connect expects by default")
	format := f.String("format", "json", "`FORMAT` of the records: json, or avro, which implies --debezium")
	registry := f.String("schema-registry", "", "for Avro, the `URL` of a registry with Confluent's API, with any user and password; prefer RANGEFEED_SCHEMA_REGISTRY")
	var trust certs.Outside
	f.StringVar(&trust.CA, "schema-registry-ca", "", "PEM `FILE` of the authorities to trust for that URL, in place of the system's")
	f.StringVar(&trust.Cert, "schema-registry-cert", "", "PEM `FILE` of a client certificate for the registry, read again for each connection")
	f.StringVar(&trust.Key, "schema-registry-key", "", "PEM `FILE` of its private key")
	token := f.String("schema-registry-token", "", "bearer `TOKEN` for the registry, in place of a user and password; prefer RANGEFEED_SCHEMA_REGISTRY_TOKEN")
	return func() error {
		switch *format {
		case "json":
			err := refuseUnused(cmd, "without --format avro", "schema-registry", "schema-registry-ca", "schema-registry-cert", "schema-registry-key", "schema-registry-token")
			if err == nil && !cfg.Debezium {
				err = refuseUnused(cmd, "without --debezium", "debezium-schemas")
			}
			return err
		case "avro":
			cfg.Debezium, cfg.Schemas = true, false
		default:
			return fmt.Errorf("--format is %q; it must be json or avro", *format)
		}
		u, err := url.Parse(strings.TrimSuffix(*registry, "/"))
		if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" {
			return errors.New("--format avro needs --schema-registry with a URL, such as http://localhost:8081")
		}
		if (trust.Cert == "") != (trust.Key == "") {
			return errors.New("--schema-registry-cert and --schema-registry-key go together")
		}
		options := []sr.ClientOpt{sr.HTTPClient(kafka.RegistryClient(trust.Transport(redial.Transport())))}
		switch password, _ := u.User.Password(); {
		case u.User != nil && *token != "":
			return errors.New("give the registry either a user in its URL or --schema-registry-token")
		case *token != "":
			options = append(options, sr.BearerToken(strings.TrimSpace(*token)))
		case u.User != nil:
			options, u.User = append(options, sr.BasicAuth(u.User.Username(), password)), nil // Errors quote the URL.
		}
		cfg.RegistryURL = u.String()
		cfg.Registry, err = sr.NewClient(append(options, sr.URLs(cfg.RegistryURL))...)
		return errors.Join(err, trust.Check(), refuseUnused(cmd, "with --format avro", "debezium-schemas"))
	}
}

// kafkaTLSFlags returns a function that gives their settings, or nil for plaintext.
func kafkaTLSFlags(cmd *cobra.Command) func() (*certs.Outside, error) {
	f := cmd.Flags()
	on := f.Bool("tls", false, "reach the brokers over TLS")
	ca := f.String("tls-ca", "", "PEM `FILE` of the authorities to trust, read again for each connection; implies --tls")
	cert := f.String("tls-cert", "", "PEM `FILE` of a client certificate, read again for each connection; implies --tls")
	key := f.String("tls-key", "", "PEM `FILE` of its private key")
	return func() (*certs.Outside, error) {
		if (*cert == "") != (*key == "") {
			return nil, errors.New("--tls-cert and --tls-key go together")
		}
		if !*on && *ca == "" && *cert == "" {
			return nil, nil
		}
		if !*on {
			if err := refuseUnused(cmd, "as false beside --tls-ca or --tls-cert, which imply it", "tls"); err != nil {
				return nil, err
			}
		}
		files := &certs.Outside{CA: *ca, Cert: *cert, Key: *key}
		return files, files.Check()
	}
}

type kafkaLogin struct {
	name, user, password           string
	grant                          clientcredentials.Config
	tokenFile, tokenCA, extensions string
}

func kafkaLoginFlags(cmd *cobra.Command) *kafkaLogin {
	l, f := &kafkaLogin{}, cmd.Flags()
	f.StringVar(&l.name, "sasl", "", "`MECHANISM` to log in with: plain, scram-sha-256, scram-sha-512 or oauthbearer")
	f.StringVar(&l.user, "sasl-user", "", "`NAME` to log in with")
	f.StringVar(&l.password, "sasl-password", "", "its `PASSWORD`; prefer RANGEFEED_SASL_PASSWORD")
	f.StringVar(&l.grant.TokenURL, "oauth-token-url", "", "`URL` that gives tokens for client credentials")
	f.StringVar(&l.grant.ClientID, "oauth-client-id", "", "the client's `ID` there")
	f.StringVar(&l.grant.ClientSecret, "oauth-client-secret", "", "its `SECRET`; prefer RANGEFEED_OAUTH_CLIENT_SECRET")
	f.Func("oauth-scope", "`SCOPES` to ask for, with spaces between", func(text string) error {
		l.grant.Scopes = strings.Fields(text)
		return nil
	})
	f.StringVar(&l.tokenCA, "oauth-ca", "", "PEM `FILE` of the authorities to trust for that URL, in place of the system's")
	f.StringVar(&l.tokenFile, "oauth-token-file", "", "`FILE` in which another program keeps a token fresh, in place of a URL")
	f.StringVar(&l.extensions, "oauth-extensions", "", "`NAME=VALUE,...` to send the brokers with each token")
	cmd.MarkFlagsMutuallyExclusive("oauth-token-url", "oauth-token-file")
	return l
}

// mechanism returns nil if the sink is not to log in.
func (l *kafkaLogin) mechanism(cmd *cobra.Command) (sasl.Mechanism, error) {
	passwordFlags, grantFlags := []string{"sasl-user", "sasl-password"}, []string{"oauth-client-id", "oauth-client-secret", "oauth-scope", "oauth-ca"}
	if l.name == "oauthbearer" {
		unused := passwordFlags
		if l.tokenFile != "" {
			unused = append(unused, grantFlags...)
		}
		if err := refuseUnused(cmd, "with this way of getting tokens", unused...); err != nil {
			return nil, err
		}
		return l.oauth()
	}
	if err := refuseUnused(cmd, "without --sasl oauthbearer", append(grantFlags, "oauth-token-url", "oauth-token-file", "oauth-extensions")...); err != nil {
		return nil, err
	}
	switch l.name {
	case "":
		return nil, refuseUnused(cmd, "without --sasl", passwordFlags...)
	case "plain":
		return plain.Auth{User: l.user, Pass: l.password}.AsMechanism(), nil
	case "scram-sha-256":
		return scram.Auth{User: l.user, Pass: l.password}.AsSha256Mechanism(), nil
	case "scram-sha-512":
		return scram.Auth{User: l.user, Pass: l.password}.AsSha512Mechanism(), nil
	}
	return nil, fmt.Errorf("--sasl is %q; it must be plain, scram-sha-256, scram-sha-512 or oauthbearer", l.name)
}

func (l *kafkaLogin) oauth() (sasl.Mechanism, error) {
	extensions := map[string]string{}
	for pair := range strings.FieldsFuncSeq(l.extensions, func(r rune) bool { return r == ',' }) {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return nil, fmt.Errorf("--oauth-extensions has %q, which is not NAME=VALUE", pair)
		}
		extensions[name] = value
	}
	if l.tokenFile != "" {
		return kafka.OAuthFile(l.tokenFile, extensions), nil
	}
	u, err := url.Parse(l.grant.TokenURL)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || l.grant.ClientID == "" {
		return nil, errors.New("--sasl oauthbearer needs --oauth-token-file, or --oauth-token-url https://... and --oauth-client-id")
	}
	trust := certs.Outside{CA: l.tokenCA}
	if err := trust.Check(); err != nil {
		return nil, err
	}
	return kafka.OAuthClient(l.grant, trust.Transport(redial.Transport()), extensions), nil
}
