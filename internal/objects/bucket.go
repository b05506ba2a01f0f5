package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/rangefeed/rangefeed/internal/redial"
)

const (
	// requestTimeout is for a request without content.
	requestTimeout = time.Minute
	// stallTimeout ends a transfer that makes no progress. One that does may take as long as a slow link needs.
	stallTimeout = 90 * time.Second
)

var errStalled = errors.New("the transfer to or from S3 has stalled")

var errDirectoryBucket = errors.New("a directory bucket (S3 Express) cannot list objects in order from a given name; use a general purpose bucket")

// A bucket keeps objects in S3, or in a service like it that honours If-None-Match and If-Match.
type bucket struct {
	client       *minio.Client
	name, prefix string
	stallTimeout time.Duration
}

func newBucket(location, endpoint string) (*bucket, error) {
	return newBucketWith(location, endpoint, "", AmbientKeys())
}

// OpenBucket is Open for BUCKET/PREFIX, with keys that the caller chooses. An empty region is that of the environment.
func OpenBucket(location, endpoint, region string, keys *credentials.Credentials) (Store, error) {
	return newBucketWith(location, endpoint, region, keys)
}

func newBucketWith(location, endpoint, region string, keys *credentials.Credentials) (*bucket, error) {
	u, err := url.Parse(cmp.Or(endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the S3 endpoint must look like https://HOST[:PORT]")
	}
	name, prefix, _ := strings.Cut(location, "/")
	if name == "" {
		return nil, errors.New("the location names no bucket: write s3://BUCKET/PREFIX")
	}
	if p := strings.Trim(u.Path, "/"); p != "" && p != name { // Some services show their endpoint with the bucket.
		return nil, fmt.Errorf("the S3 endpoint has the path %s, which requests cannot have; give an endpoint at the root of its host, and any bucket and prefix as s3://BUCKET/PREFIX", u.Path)
	}
	if s3utils.IsS3ExpressBucket(name) {
		return nil, errDirectoryBucket
	}
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("%q cannot name a bucket: %w", name, err)
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(u.Host, &minio.Options{
		Transport: redial.Probed(transport),
		Secure:    u.Scheme == "https",
		Region:    cmp.Or(region, os.Getenv("AWS_REGION")),
		Creds:     keys,
	})
	return &bucket{client, name, prefix, stallTimeout}, err
}

// unlessStalled runs a transfer, which calls moved for each piece, and ends it if those calls stop.
func (b *bucket) unlessStalled(ctx context.Context, name string, transfer func(ctx context.Context, moved onProgress) error) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stalled := time.AfterFunc(b.stallTimeout, func() { giveUp(errStalled) })
	defer stalled.Stop()
	err := transfer(ctx, func() { stalled.Reset(b.stallTimeout) })
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		err = errStalled
	}
	return b.classify(name, err)
}

// download returns the id of the version that it has read, if the bucket keeps versions.
func (b *bucket) download(ctx context.Context, name string, to io.Writer, maxBytes int64) (version string, err error) {
	err = b.unlessStalled(ctx, name, func(ctx context.Context, moved onProgress) error {
		content, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer content.Close()
		version = info.VersionID
		_, err = io.Copy(io.MultiWriter(to, moved), io.LimitReader(content, maxBytes))
		return err
	})
	return version, err
}

func (b *bucket) Read(ctx context.Context, name string) ([]byte, error) {
	var data bytes.Buffer
	_, err := b.download(ctx, name, &data, MaxReadBytes)
	return data.Bytes(), err
}

// Open downloads the object, since a Parquet reader seeks about in small steps.
func (b *bucket) Open(ctx context.Context, name string) (*os.File, error) {
	local, _, err := b.openVersion(ctx, name)
	return local, err
}

func (b *bucket) openVersion(ctx context.Context, name string) (local *os.File, version string, err error) {
	if local, err = b.Spool("download"); err != nil {
		return nil, "", err
	}
	if version, err = b.download(ctx, name, local, math.MaxInt64); err != nil {
		_ = local.Close()
		return nil, "", err
	}
	return local, version, nil
}

func (b *bucket) List(ctx context.Context, name, after string) (names []string, err error) {
	err = b.visit(ctx, name, after, func(name string, _ int64) { names = append(names, name) })
	return names, err
}

func (b *bucket) Sizes(ctx context.Context, name string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, b.visit(ctx, name, "", func(name string, size int64) { sizes[name] = size })
}

func (b *bucket) visit(ctx context.Context, name, after string, found func(name string, size int64)) error {
	options := minio.ListObjectsOptions{Prefix: path.Join(b.prefix, name) + "/"}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	return b.unlessStalled(ctx, name, func(ctx context.Context, moved onProgress) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if after != "" && minio.ToErrorResponse(object.Err).Code == minio.NotImplemented {
				return RefusedError{fmt.Errorf("%w; %w", object.Err, errDirectoryBucket)}
			} else if object.Err != nil {
				return object.Err
			}
			moved()
			found(path.Base(object.Key), object.Size)
		}
		return ctx.Err()
	})
}

// Spool unlinks the file at once, so that a crash leaves nothing to sweep.
func (b *bucket) Spool(slot string) (*os.File, error) {
	file, err := os.CreateTemp("", "rangefeed-"+slot+"-")
	if err != nil {
		// Only the reason is kept, since a missing directory must not pass for a missing object.
		return nil, errors.New("make a file under $TMPDIR, which must be a directory that this process can write to: " + err.Error())
	}
	return file, os.Remove(file.Name())
}

func (b *bucket) Sweep(string) error { return nil }

func (b *bucket) Create(ctx context.Context, name string, spooled *os.File) error {
	return b.putFile(ctx, name, spooled, "")
}

func (b *bucket) Write(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, bytes.NewReader(data), int64(len(data)), "")
}

func (b *bucket) putFile(ctx context.Context, name string, spooled *os.File, tag string) error {
	info, err := spooled.Stat()
	if err != nil {
		return err
	}
	return b.put(ctx, name, spooled, info.Size(), tag)
}

// upload replaces only the object with this tag, or with no tag only creates one.
func (b *bucket) upload(ctx context.Context, name string, content io.ReaderAt, size int64, tag string) error {
	return b.unlessStalled(ctx, name, func(ctx context.Context, moved onProgress) error {
		// In one part: files are small enough, and a crash leaves no upload to abort. Object Lock demands the checksum.
		options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, Progress: moved}
		if tag == "" {
			options.SetMatchETagExcept("*")
		} else {
			options.SetMatchETag(tag)
		}
		_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), io.NewSectionReader(content, 0, size), size, options)
		return err
	})
}

// onProgress is called for each piece of a transfer. The client reports a piece of an upload as a read.
type onProgress func()

func (f onProgress) Read(piece []byte) (int, error) { return f.Write(piece) }

func (f onProgress) Write(piece []byte) (int, error) {
	f()
	return len(piece), nil
}

// Move uploads the file again, since S3 cannot rename, and not every service can make a copy
// conditional. The condition is what was in its place before its manifest was. No later
// version can have been there then, so a request that lands late replaces nothing.
func (b *bucket) Move(ctx context.Context, from, to, manifest string) error {
	tag, err := b.tag(ctx, to)
	if err == nil {
		// That the file is staged proves nothing, since a late upload can stage it again.
		_, err = b.tag(ctx, manifest)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	staged, version, err := b.openVersion(ctx, from)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = b.tag(ctx, to)
		return err
	} else if err != nil {
		return err
	}
	defer staged.Close()
	if err := b.putFile(ctx, to, staged, tag); err != nil {
		return err
	}
	// A bucket with versions would keep the staged file, and so twice the data. Object Lock or a policy may forbid deleting a version.
	if version != "" && b.removeVersion(ctx, from, version) == nil {
		return nil
	}
	return b.Remove(ctx, from)
}

func (b *bucket) tag(ctx context.Context, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	info, err := b.client.StatObject(ctx, b.name, path.Join(b.prefix, name), minio.StatObjectOptions{})
	return info.ETag, b.classify(name, err)
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.removeVersion(ctx, name, "")
}

func (b *bucket) removeVersion(ctx context.Context, name, version string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.classify(name, b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{VersionID: version}))
}

// classify turns the service's answer about an object into one of this package's errors, and names the object.
func (b *bucket) classify(name string, err error) error {
	if err == nil {
		return nil
	}
	switch answer := minio.ToErrorResponse(err); answer.Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	case minio.NoSuchBucket, minio.AccessDenied, minio.InvalidAccessKeyID, minio.SignatureDoesNotMatch, minio.NotImplemented,
		minio.AllAccessDisabled, "AccountProblem", "NotSignedUp", "InvalidPayer", minio.MethodNotAllowed, minio.InvalidArgument:
		err = RefusedError{err}
	case "InvalidRequest", "InvalidURI", "MissingSecurityHeader", "UnsupportedArgument", "UnsupportedSignature", "CredentialsNotSupported",
		"RequestHeaderSectionTooLarge", "InvalidAccessPoint", "NoSuchAccessPoint", "IncorrectEndpoint", "UnauthorizedAccessError", "InvalidSecurity":
		err = RefusedError{fmt.Errorf("%w; "+wrongServiceRemedy, err)}
	case minio.AuthorizationHeaderMalformed, minio.InvalidRegion, "PermanentRedirect", "IllegalLocationConstraintException":
		err = RefusedError{fmt.Errorf("%w; check AWS_REGION and the S3 endpoint", err)}
	case minio.InvalidBucketName, minio.XMinioInvalidObjectName, "XMinioInvalidResourceName", "KeyTooLongError":
		err = RefusedError{fmt.Errorf("%w; choose another bucket or prefix", err)}
	case "KMS.DisabledException", "KMS.NotFoundException", "KMS.KMSInvalidStateException", "KMS.InvalidKeyUsageException":
		err = RefusedError{fmt.Errorf("%w; check the key of the bucket's encryption", err)}
	case minio.InvalidObjectState:
		err = RefusedError{fmt.Errorf("%w: %w", ErrArchived, err)}
	case minio.EntityTooLarge, "MaxMessageLengthExceeded":
		err = classifyStatus(http.StatusRequestEntityTooLarge, err)
	default:
		err = classifyStatus(answer.StatusCode, err)
	}
	return fmt.Errorf("s3://%s: %w", path.Join(b.name, b.prefix, name), err)
}

const wrongServiceRemedy = "check the S3 endpoint, the keys and the bucket's settings, and that any proxy passes all requests on"

// classifyStatus is for an answer without a known code, as a proxy gives.
func classifyStatus(status int, err error) error {
	switch status {
	case http.StatusRequestEntityTooLarge:
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	case http.StatusRequestTimeout, http.StatusGatewayTimeout:
		return fmt.Errorf("%w: %w", ErrTooSlow, err)
	case http.StatusMovedPermanently, http.StatusPermanentRedirect, http.StatusMethodNotAllowed, http.StatusProxyAuthRequired, http.StatusLengthRequired,
		http.StatusRequestURITooLong, http.StatusUnsupportedMediaType, http.StatusRequestHeaderFieldsTooLarge, http.StatusNotImplemented:
		return RefusedError{fmt.Errorf("%w; "+wrongServiceRemedy, err)}
	}
	return err
}
