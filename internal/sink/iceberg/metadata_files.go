package iceberg

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"
)

// This file deals with the metadata files that a catalog writes, one for each update of a table.

const (
	// metadataLife is how long they are kept. A catalog that is restored from a backup needs the one that was then current.
	metadataLife = 7 * 24 * time.Hour
	// maxRewrites bounds the updates that one commit makes to get a table its metadata file back.
	maxRewrites = 10
)

// readMetadata takes a whole location. A file that lies outside the table's counts as missing.
func (s *storage) readMetadata(ctx context.Context, location string) (*metadata, error) {
	file, inside := s.pathOf(location)
	if !inside {
		return nil, fs.ErrNotExist
	}
	data, err := s.Read(ctx, file)
	if err != nil {
		return nil, err
	}
	var m metadata
	var text io.Reader = bytes.NewReader(data)
	if strings.Contains(path.Base(file), ".gz") {
		text, err = gzip.NewReader(text)
	}
	if err == nil {
		err = json.NewDecoder(text).Decode(&m)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", location, err)
	}
	return &m, nil
}

// mendMetadataFile follows an update that may have raced. SeaweedFS gives racing updates one
// file, which the loser overwrites or deletes. Some readers go by that file, and any update makes a new one.
func (c *catalog) mendMetadataFile(ctx context.Context, s *storage) error {
	for range maxRewrites {
		t, err := c.reload(ctx, s)
		if err != nil {
			return err
		} else if _, inside := s.pathOf(t.MetadataLocation); !inside {
			return nil
		}
		stored, err := s.readMetadata(ctx, t.MetadataLocation)
		if err == nil && stored.CurrentSnapshot == t.Metadata.CurrentSnapshot || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if _, err := c.update(ctx, s.table, newChange(&t.Metadata).setProperty(rewriteProperty, rand.Text())); err != nil && !isConflict(err) {
			return err
		}
	}
	slog.Warn("the catalog names a metadata file that is missing or outdated, so readers that open it may fail until the next commit", "table", s.table)
	return nil
}

// sweepMetadata is given the names in the metadata directory. It removes the files that
// have the table's UUID, were replaced before a time, and are not in its log of them.
func (s *storage) sweepMetadata(ctx context.Context, t *loaded, names []string, before time.Time) error {
	listed := map[string]bool{path.Base(t.MetadataLocation): true}
	for _, entry := range t.Metadata.MetadataLog {
		listed[path.Base(entry.File)] = true
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, ".metadata.json") || listed[name] || s.foreign[name]
	})
	// They begin with a number, and so this puts the oldest first.
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	var previous string
	for _, name := range names {
		switch m, err := s.readMetadata(ctx, s.location+metadataDirectory+name); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF): // A catalog has died as it wrote this one.
			continue
		case err != nil:
			return err
		case m.UUID != s.uuid:
			s.foreign[name] = true
			continue
		case m.LastUpdatedMs >= before.UnixMilli():
			return nil
		}
		if previous != "" {
			if err := s.Remove(ctx, metadataDirectory+previous); err != nil {
				return err
			}
		}
		previous = name
	}
	return nil
}
