package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// pageBytes is the size at which a page of spans is full.
	pageBytes = 1 << 20
	// dataDirectories keeps each listing short: 90 TB make three million files.
	dataDirectories = 256
)

// A Backup is the rows of all keys at one timestamp, or an attempt at that.
type Backup struct {
	TS timestamp.TS
	// Manifest is nil unless the backup is complete.
	Manifest *pb.ArchiveManifest
	// Damage is set if there is a manifest that cannot be used.
	Damage error
}

// Unfinished reports whether the backup has no manifest at all.
func (b Backup) Unfinished() bool { return b.Manifest == nil && b.Damage == nil }

func backupDir(ts timestamp.TS) string { return fmt.Sprintf("full/%020d/", ts) }

// Backups lists the backups, oldest first.
func (a *Archive) Backups(ctx context.Context) ([]Backup, error) {
	cluster, err := a.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	names, err := a.files.List(ctx, "full", "")
	if err != nil {
		return nil, err
	}
	var backups []Backup
	for _, name := range names {
		if ts, _ := strconv.ParseUint(name, 10, 64); backupDir(timestamp.TS(ts)) == "full/"+name+"/" {
			backups = append(backups, Backup{TS: timestamp.TS(ts)})
		}
	}
	err = each(ctx, smallFilesAtOnce, backups, func(ctx context.Context, i int, b Backup) error {
		m, path := &pb.ArchiveManifest{}, backupDir(b.TS)+"manifest"
		switch err := a.read(ctx, path, m); {
		case errors.Is(err, fs.ErrNotExist):
			backups[i], err = a.withoutManifest(ctx, b.TS, err)
			return err
		case errors.As(err, new(*FileError)):
			backups[i].Damage = err
		case err != nil:
			return err
		case m.Origin.GetCluster() != cluster || m.Origin.GetTs() != uint64(b.TS):
			backups[i].Damage = a.faultf(path, "is foreign: it belongs to backup %d of cluster %d", m.Origin.GetTs(), m.Origin.GetCluster())
		default:
			backups[i].Manifest = m
		}
		return nil
	})
	slices.SortFunc(backups, func(a, b Backup) int { return cmp.Compare(a.TS, b.TS) })
	return slices.DeleteFunc(backups, func(b Backup) bool { return b.TS == 0 }), err
}

// withoutManifest tells an unfinished backup from one that has lost its manifest. It returns the
// zero Backup for a mere directory, which some services list long after its last file has gone.
func (a *Archive) withoutManifest(ctx context.Context, ts timestamp.TS, missing error) (Backup, error) {
	dir := backupDir(ts)
	if _, err := a.files.Read(ctx, dir+"begun"); errors.Is(err, fs.ErrNotExist) {
		return Backup{}, nil
	} else if err != nil {
		return Backup{}, err
	}
	// Notes of progress are written before the pages, and are removed only after the manifest is written.
	pages, pagesErr := a.files.List(ctx, dir+"index", "")
	notes, notesErr := a.files.List(ctx, dir+"progress", "")
	if len(pages) == 0 || len(notes) > 0 {
		missing = nil
	}
	return Backup{TS: ts, Damage: missing}, cmp.Or(pagesErr, notesErr)
}

// Begin starts a backup.
func (a *Archive) Begin(ctx context.Context, origin *pb.ArchiveOrigin) error {
	_, err := a.write(ctx, backupDir(timestamp.TS(origin.Ts))+"begun", origin)
	if errors.Is(err, fs.ErrExist) { // Any backup at this timestamp has the same rows.
		return nil
	}
	return err
}

// Origin returns what Begin was given.
func (a *Archive) Origin(ctx context.Context, ts timestamp.TS) (*pb.ArchiveOrigin, error) {
	origin := &pb.ArchiveOrigin{}
	return origin, a.read(ctx, backupDir(ts)+"begun", origin)
}

// WriteRows stores all the rows that a span has at the timestamp of a backup.
func (a *Archive) WriteRows(ctx context.Context, ts timestamp.TS, sp span.Span, rows *Builder) (*pb.ArchiveRows, error) {
	ref, sum, err := a.writeData(ctx, fmt.Sprintf("%sdata/%02x/", backupDir(ts), rand.N(dataDirectories)), rows)
	return &pb.ArchiveRows{Start: sp.Start, End: sp.End, File: ref, Sum: sum}, err
}

// ReadRows returns a span's rows, in key order, once it has checked them.
func (a *Archive) ReadRows(ctx context.Context, rows *pb.ArchiveRows) (change.Block, error) {
	return a.readData(ctx, rows.GetFile(), rows.GetSum(), rowsFit(rows.Span()))
}

// ScanRows visits a span's rows in key order, without having all of them in memory. A row lasts for the call only.
// If it fails, those that it has visited must not be used.
func (a *Archive) ScanRows(ctx context.Context, rows *pb.ArchiveRows, visit func(change.Record)) error {
	return a.scanData(ctx, rows.GetFile(), rows.GetSum(), rowsFit(rows.Span()), visit)
}

func rowsFit(sp span.Span) func(previous, r change.Record) bool {
	return func(previous, r change.Record) bool {
		return sp.Contains(r.Key()) && (previous == nil || previous.TS() == r.TS() && bytes.Compare(previous.Key(), r.Key()) < 0)
	}
}

// NoteProgress records some spans that an unfinished backup need not write again.
func (a *Archive) NoteProgress(ctx context.Context, ts timestamp.TS, spans []*pb.ArchiveRows) error {
	_, err := a.writePages(ctx, backupDir(ts)+"progress/", spans)
	return err
}

// Progress returns noted spans that do not overlap, in key order. It leaves out those whose note or file is unusable.
func (a *Archive) Progress(ctx context.Context, ts timestamp.TS) ([]*pb.ArchiveRows, error) {
	dir := backupDir(ts) + "progress/"
	names, err := a.files.List(ctx, dir, "")
	if err != nil {
		return nil, err
	}
	notes := make([][]*pb.ArchiveRows, len(names))
	err = each(ctx, smallFilesAtOnce, names, func(ctx context.Context, i int, name string) error {
		var note pb.ArchiveIndex
		err := a.read(ctx, dir+name, &note)
		if errors.As(err, new(*FileError)) {
			return nil
		}
		notes[i] = note.Spans
		return err
	})
	if err != nil {
		return nil, err
	}
	noted := slices.Concat(notes...)
	absent, err := a.findAbsent(ctx, filesOf(noted))
	sortSpans(noted)
	var done []*pb.ArchiveRows
	for _, s := range noted { // Two commands may have run at once.
		if absent[s.File.GetPath()] == nil && (len(done) == 0 || !done[len(done)-1].Span().Overlaps(s.Span())) {
			done = append(done, s)
		}
	}
	return done, err
}

func sortSpans(spans []*pb.ArchiveRows) {
	slices.SortFunc(spans, func(a, b *pb.ArchiveRows) int { return bytes.Compare(a.Start, b.Start) })
}

func filesOf(spans []*pb.ArchiveRows) (refs []*pb.ArchiveRef) {
	for _, s := range spans {
		if s.File != nil {
			refs = append(refs, s.File)
		}
	}
	return refs
}

func (a *Archive) writePages(ctx context.Context, dir string, spans []*pb.ArchiveRows) (pages []*pb.ArchiveRef, _ error) {
	for len(spans) > 0 {
		n := 0
		for size := 0; n < len(spans) && size < pageBytes; n++ {
			size += proto.Size(spans[n])
		}
		page, err := a.writeNew(ctx, dir, &pb.ArchiveIndex{Spans: spans[:n]})
		if err != nil {
			return nil, err
		}
		pages, spans = append(pages, page), spans[n:]
	}
	return pages, nil
}

// checkTiling returns an error unless the spans, in their order, cover each key once.
func checkTiling(spans []*pb.ArchiveRows) error {
	var next []byte
	for i, s := range spans {
		if !bytes.Equal(s.Start, next) || s.Span().Empty() || len(s.End) == 0 && i < len(spans)-1 {
			break
		}
		if next = s.End; len(next) == 0 {
			return nil
		}
	}
	return fmt.Errorf("the spans have a gap or an overlap at key %q", next)
}

// Complete writes a backup's manifest, if the spans tile all keys and their files are there. It then
// removes the files that are not needed. If another command has completed the backup, it returns that one's manifest.
func (a *Archive) Complete(ctx context.Context, origin *pb.ArchiveOrigin, spans []*pb.ArchiveRows, ids *IDs) (*pb.ArchiveManifest, error) {
	dir, m := backupDir(timestamp.TS(origin.Ts)), &pb.ArchiveManifest{}
	failure := a.writeManifest(ctx, origin, spans, ids)
	if err := a.read(ctx, dir+"manifest", m); err != nil {
		return nil, cmp.Or(failure, err)
	}
	spans, err := a.Spans(ctx, m)
	if err != nil {
		return nil, err
	}
	return m, a.sweepBackup(ctx, dir, slices.Concat(m.Pages, filesOf(spans), filesOfIDs(m.Ids)))
}

func (a *Archive) writeManifest(ctx context.Context, origin *pb.ArchiveOrigin, spans []*pb.ArchiveRows, ids *IDs) (err error) {
	sortSpans(spans)
	files := filesOf(spans)
	if err := cmp.Or(checkTiling(spans), a.checkPresent(ctx, slices.Concat(files, filesOfIDs(ids)))); err != nil {
		return err
	}
	dir, m := backupDir(timestamp.TS(origin.Ts)), &pb.ArchiveManifest{Origin: origin, Sum: &pb.ArchiveSum{}, Files: uint64(len(files)), Ids: ids}
	for _, s := range spans {
		m.Sum.Add(s.Sum)
		m.Bytes += s.File.GetBytes()
	}
	if m.Pages, err = a.writePages(ctx, dir+"index/", spans); err == nil {
		_, err = a.write(ctx, dir+"manifest", m)
	}
	return err
}

// Spans reads a manifest's pages. The result tiles all keys, in order.
func (a *Archive) Spans(ctx context.Context, m *pb.ArchiveManifest) ([]*pb.ArchiveRows, error) {
	pages := make([][]*pb.ArchiveRows, len(m.Pages))
	err := each(ctx, smallFilesAtOnce, m.Pages, func(ctx context.Context, i int, ref *pb.ArchiveRef) error {
		var page pb.ArchiveIndex
		err := a.follow(ctx, ref, &page)
		pages[i] = page.Spans
		return err
	})
	if err != nil {
		return nil, err
	}
	spans, sum := slices.Concat(pages...), &pb.ArchiveSum{}
	for _, s := range spans {
		sum.Add(s.Sum)
	}
	if err = checkTiling(spans); err == nil && !sum.Matches(m.Sum) {
		err = fmt.Errorf("its pages list %s, and not %s", sum.Describe("rows"), m.Sum.Describe("rows"))
	}
	if err != nil {
		return nil, a.faultf(backupDir(timestamp.TS(m.Origin.GetTs()))+"manifest", "is damaged: %w", err)
	}
	return spans, nil
}
