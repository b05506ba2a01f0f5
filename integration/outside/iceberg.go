//go:build integration

package outside

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sigv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// TableBucket has the tables of an Iceberg catalog, and is the prefix of its paths.
const TableBucket = "lake"

// Iceberg is SeaweedFS with its REST catalog.
type Iceberg struct {
	*SeaweedFS
	Catalog, S3 string // URLs.
}

// StartIceberg runs it for the length of the test.
func StartIceberg(t testing.TB) *Iceberg { return startIceberg(t, currentSeaweedFS) }

// StartOldIceberg runs SeaweedFS 4.18, which accepts two updates that race.
func StartOldIceberg(t testing.TB) *Iceberg { return startIceberg(t, oldSeaweedFS) }

func startIceberg(t testing.TB, release string) *Iceberg {
	addr, port := address(t)
	s := startSeaweedFS(t, release, port)
	c := &Iceberg{s, "http://" + addr, "http://" + s.Addr}
	must(t, c.call(c.S3, "S3Tables.CreateTableBucket", `{"name":"`+TableBucket+`"}`, new(any)))
	return c
}

// Call posts a body to a path under the catalog's namespaces, or without one gets that.
func (c *Iceberg) Call(path, body string, answer any) error {
	return c.call(c.Catalog+"/v1/"+TableBucket+"/namespaces"+path, "", body, answer)
}

var errServer = errors.New("the catalog has failed")

// call tries again after a server's error. When one client hangs up, SeaweedFS fails the requests that others have under way.
// Drop takes a table out of the catalog.
func (c *Iceberg) Drop(namespace, table string) error {
	return c.callOnce(http.MethodDelete, c.Catalog+"/v1/"+TableBucket+"/namespaces/"+namespace+"/tables/"+table, "", "", nil)
}

func (c *Iceberg) call(url, target, body string, answer any) error {
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := c.callOnce(http.MethodGet, url, target, body, answer); !errors.Is(err, errServer) || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *Iceberg) callOnce(method, url, target, body string, answer any) error {
	r, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	if body != "" {
		r.Method = http.MethodPost
	}
	if target != "" {
		r.Header.Set("X-Amz-Target", target)
		r.Header.Set("Content-Type", "application/x-amz-json-1.1")
	}
	keys, hash := aws.Credentials{AccessKeyID: s3Key, SecretAccessKey: s3Secret}, fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	if err := sigv4.NewSigner().SignHTTP(context.Background(), keys, r, hash, "s3tables", s3Region, time.Now()); err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		err = fmt.Errorf("%s: %s: %s", url, response.Status, text)
		if response.StatusCode >= http.StatusInternalServerError {
			err = errors.Join(errServer, err)
		}
		return err
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// Flags is the command line after "rangefeed sink".
func (c *Iceberg) Flags(namespace string) []string {
	return []string{"iceberg", "--catalog", c.Catalog, "--catalog-prefix", TableBucket, "--catalog-sigv4", "s3", "--s3-endpoint", c.S3, "--namespace", namespace}
}

// ReaderEnv is the environment of a program that reads the tables.
func (c *Iceberg) ReaderEnv() []string {
	return append(append(os.Environ(), c.Env()...), "AWS_EC2_METADATA_DISABLED=true", "TZ=UTC")
}

// ClickHouse runs a query in which t is a table's current snapshot. It returns the rows, with tabs between the columns.
func (c *Iceberg) ClickHouse(t testing.TB, namespace, table, query string) []string {
	t.Helper()
	rows, err := c.AskClickHouse(t, namespace, table, query)
	must(t, err)
	return rows
}

// AskClickHouse is ClickHouse for a query that may fail.
func (c *Iceberg) AskClickHouse(t testing.TB, namespace, table, query string) ([]string, error) {
	var loaded struct {
		Location string `json:"metadata-location"`
	}
	if err := c.Call("/"+namespace+"/tables/"+table, "", &loaded); err != nil {
		return nil, err
	}
	root, file, _ := strings.Cut(strings.TrimPrefix(loaded.Location, "s3:/"), "/metadata/")
	from := fmt.Sprintf("FROM icebergS3('%s%s/', '%s', '%s', SETTINGS iceberg_metadata_file_path = 'metadata/%s')", c.S3, root, s3Key, s3Secret, file)
	cmd := exec.Command(Fetched("iceberg", "bin", "python"), "-m", "chdb", strings.ReplaceAll(query, "FROM t", from), "TSVRaw")
	var stderr bytes.Buffer
	cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), c.ReaderEnv(), &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", query, err, &stderr)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' }), nil
}
