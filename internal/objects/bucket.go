package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	readTimeout     = time.Minute
	transferTimeout = 10 * time.Minute
	// stallTimeout ends an upload of which the connection takes no more. The client's own minute begins only once all has been sent.
	stallTimeout = 90 * time.Second
)

var errStalled = errors.New("an upload to S3 has stalled")

// A bucket keeps objects in S3, or in a service like it that honours If-None-Match and If-Match.
type bucket struct {
	client       *minio.Client
	name, prefix string
	stallTimeout time.Duration
}

func newBucket(location, endpoint string) (*bucket, error) {
	u, err := url.Parse(cmp.Or(endpoint, "https://s3.amazonaws.com"))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the S3 endpoint must look like https://HOST[:PORT]")
	}
	name, prefix, _ := strings.Cut(location, "/")
	if name == "" {
		return nil, errors.New("the location names no bucket: write s3://BUCKET/PREFIX")
	}
	client, err := minio.New(u.Host, &minio.Options{
		Secure: u.Scheme == "https",
		Region: os.Getenv("AWS_REGION"),
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
	})
	return &bucket{client, name, prefix, stallTimeout}, err
}

func (b *bucket) Read(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, classify(err)
	}
	defer object.Close()
	data, err := io.ReadAll(io.LimitReader(object, MaxReadBytes))
	return data, classify(err)
}

// Open downloads the object, since a Parquet reader seeks about in small steps.
func (b *bucket) Open(ctx context.Context, name string) (*os.File, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, classify(err)
	}
	defer object.Close()
	local, err := b.Spool("download")
	if err != nil {
		return nil, err
	}
	if _, err := io.Copy(local, object); err != nil {
		_ = local.Close()
		return nil, classify(err)
	}
	return local, nil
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
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: path.Join(b.prefix, name) + "/"}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return classify(object.Err)
		}
		found(path.Base(object.Key), object.Size)
	}
	return ctx.Err()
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

// put replaces only the object with this tag, or with no tag only creates one.
func (b *bucket) put(ctx context.Context, name string, content io.ReaderAt, size int64, tag string) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stalled := time.AfterFunc(b.stallTimeout, func() { giveUp(errStalled) })
	defer stalled.Stop()
	// In one part: files are small enough, and a crash leaves no upload to abort.
	options := minio.PutObjectOptions{DisableMultipart: true, Progress: onProgress(func() { stalled.Reset(b.stallTimeout) })}
	if tag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(tag)
	}
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), io.NewSectionReader(content, 0, size), size, options)
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return classify(err)
}

// onProgress is called for each piece of an upload, which the client reports as a read.
type onProgress func()

func (f onProgress) Read(piece []byte) (int, error) {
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
	staged, err := b.Open(ctx, from)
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
	return b.Remove(ctx, from)
}

func (b *bucket) tag(ctx context.Context, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	info, err := b.client.StatObject(ctx, b.name, path.Join(b.prefix, name), minio.StatObjectOptions{})
	return info.ETag, classify(err)
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return classify(b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
}

func classify(err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return fs.ErrNotExist
	case minio.PreconditionFailed:
		return fs.ErrExist
	case minio.NoSuchBucket, minio.AccessDenied, minio.InvalidAccessKeyID, minio.SignatureDoesNotMatch:
		return RefusedError{err}
	}
	return err
}
