package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sigv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/rangefeed/rangefeed/internal/objects"
)

const (
	catalogTimeout = time.Minute
	// paddingBytes of white space follow the JSON of each request. SeaweedFS abandons its work halfway when a client hangs up,
	// which can spoil a namespace for good. But it watches for that only once it has read a whole body, and it stops reading after the JSON.
	paddingBytes = 8 << 10
)

// A catalog is one namespace of an Iceberg REST catalog. It is safe for concurrent use.
//
// The sink needs five of the protocol's calls. See journal/iceberg.md for why it does not link iceberg-go.
type catalog struct {
	cfg        Config
	client     *http.Client
	keys       *credentials.Credentials // This machine's.
	base       string                   // The URL before "/namespaces".
	namespace  string                   // As it stands in a URL.
	properties map[string]string
}

// An object is a part of a request's JSON.
type object = map[string]any

// connect logs in and asks for the catalog's settings.
func connect(ctx context.Context, cfg Config, keys *credentials.Credentials) (*catalog, error) {
	c := &catalog{cfg: cfg, keys: keys, client: &http.Client{Transport: cfg.Transport, Timeout: catalogTimeout}, properties: map[string]string{}}
	c.base = strings.TrimSuffix(strings.TrimRight(cfg.Catalog, "/"), "/v1") + "/v1"
	if id, secret, ok := strings.Cut(cfg.Credential, ":"); ok {
		login := clientcredentials.Config{ClientID: id, ClientSecret: secret, TokenURL: cmp.Or(cfg.TokenURL, c.base+"/oauth/tokens"), Scopes: strings.Fields(cfg.Scope)}
		c.client = login.Client(context.WithValue(context.Background(), oauth2.HTTPClient, c.client))
	}
	address := c.base + "/config"
	if cfg.Warehouse != "" {
		address += "?warehouse=" + url.QueryEscape(cfg.Warehouse)
	}
	var answer struct{ Defaults, Overrides map[string]string }
	if err := c.call(ctx, address, nil, &answer); hasStatus(err, http.StatusNotFound, http.StatusBadRequest) {
		return nil, fmt.Errorf("%w; check --catalog and --warehouse", err)
	} else if err != nil {
		return nil, err
	}
	maps.Copy(c.properties, answer.Defaults)
	maps.Copy(c.properties, answer.Overrides)
	if prefix := cmp.Or(answer.Overrides["prefix"], cfg.Prefix, answer.Defaults["prefix"]); prefix != "" {
		c.base += "/" + strings.Trim(prefix, "/")
	}
	c.namespace = strings.ReplaceAll(cfg.Namespace, ".", cmp.Or(c.properties["namespace-separator"], "%1F"))
	return c, nil
}

// call posts a request, or without one gets the address.
func (c *catalog) call(ctx context.Context, address string, request object, answer any) (err error) {
	method, body := http.MethodGet, []byte(nil)
	if request != nil {
		method = http.MethodPost
		if body, err = json.Marshal(request); err != nil {
			return err
		}
		body = append(body, strings.Repeat(" ", paddingBytes)...)
	}
	r, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("X-Iceberg-Access-Delegation", "vended-credentials")
	if err := c.authorize(r, body); err != nil {
		return err
	}
	response, err := c.client.Do(r)
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return &catalogError{refusal.Response.StatusCode, fmt.Sprintf("log in to the catalog: %.500s", refusal.Error())}
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, objects.MaxReadBytes)); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK || json.Unmarshal(body, answer) != nil {
		var failure struct{ Error struct{ Message string } }
		_ = json.Unmarshal(body, &failure) // The body is not shown, since a table's may have keys.
		return &catalogError{response.StatusCode, fmt.Sprintf("the catalog answers %s %s with %s: %.500s",
			method, r.URL.Path, response.Status, cmp.Or(failure.Error.Message, "the answer is not in Iceberg's REST protocol"))}
	}
	return nil
}

func (c *catalog) authorize(r *http.Request, body []byte) error {
	if c.cfg.Token != "" {
		r.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	}
	if c.cfg.SigV4 == "" {
		return nil
	}
	keys, err := c.keys.GetWithContext(nil)
	if err != nil {
		return err
	}
	hash := fmt.Sprintf("%x", sha256.Sum256(body))
	r.Header.Set("X-Amz-Content-Sha256", hash)
	signer := aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken}
	return sigv4.NewSigner().SignHTTP(r.Context(), signer, r, hash, c.cfg.SigV4, os.Getenv("AWS_REGION"), time.Now())
}

func (c *catalog) tables() string { return c.base + "/namespaces/" + c.namespace + "/tables" }

// load returns nil if there is no such table.
func (c *catalog) load(ctx context.Context, name string) (*loaded, error) {
	var t loaded
	err := c.call(ctx, c.tables()+"/"+name, nil, &t)
	if hasStatus(err, http.StatusNotFound) {
		return nil, nil
	}
	return &t, err
}

// mustLoad fails if there is no such table.
func (c *catalog) mustLoad(ctx context.Context, name string) (*loaded, error) {
	t, err := c.load(ctx, name)
	if t == nil {
		return nil, c.gone(name)
	}
	return t, err
}

// place tells the namespace from others, and has no password.
func (c *catalog) place() string {
	u, _ := url.Parse(c.tables()) // Requests have been made to it.
	u.User = nil
	return u.String() + " " + c.cfg.Warehouse
}

// reload fails if the table is gone, or if another has taken its name.
func (c *catalog) reload(ctx context.Context, s *storage) (*loaded, error) {
	t, err := c.mustLoad(ctx, s.table)
	if err == nil && t.Metadata.UUID != s.uuid {
		return nil, fmt.Errorf("the table %s.%s has been replaced by another", c.cfg.Namespace, s.table) // The next connection says what to do.
	}
	return t, err
}

// update returns the table as a change has left it.
func (c *catalog) update(ctx context.Context, name string, with *change) (*loaded, error) {
	var t loaded
	return &t, c.call(ctx, c.tables()+"/"+name, object{"updates": with.updates, "requirements": with.requirements}, &t)
}
