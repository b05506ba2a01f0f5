package control

import (
	"context"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/imported"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// getImports returns the record of imports.
func (s *server) getImports(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Query(r).Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumWait)
	defer cancel()
	record, err := s.knownImports(ctx)
	if err != nil {
		return answer(w, nil, err)
	}
	encoded, err := proto.Marshal(record)
	return answer(w, &adminapi.Imports{Record: encoded}, err)
}

// postImports records that a file is about to be imported.
func (s *server) postImports(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, 2*imported.MaxBytes)
	encoded, _ := p.Bytes("file")
	given := &pb.ImportedFile{}
	if proto.Unmarshal(encoded, given) != nil || !slices.IsSorted(given.Hashes) ||
		slices.ContainsFunc(imported.Bounds(given), func(key []byte) bool { return len(key) == 0 || len(key) > change.MaxKeyBytes }) {
		p.Fail(`"file_base64" must be an ImportedFile, with four keys as its bounds and its hashes in order`)
	}
	if err := p.Err(); err != nil {
		return err
	}
	now, err := s.now(r.Context())
	if err == nil {
		file := &pb.ImportedFile{Began: uint64(now), Hashes: given.Hashes}
		imported.Extend(file, imported.Bounds(given)...)
		ctx, cancel := context.WithTimeout(r.Context(), quorumWait)
		defer cancel()
		err = s.imports.Update(ctx, func(record *pb.ImportsRecord) error { imported.Add(record, file); return nil })
	}
	return answer(w, &struct{}{}, err)
}

// postImportsTrust takes an operator's word that the record lacks no import so far.
func (s *server) postImportsTrust(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Body(w, r, 1<<10).Err(); err != nil {
		return err
	} else if s.clusterVersion() < version.Fourth {
		return httpapi.Conflict("this needs cluster version 4: run `rangefeed upgrade finalize` first")
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumWait)
	defer cancel()
	return answer(w, &struct{}{}, s.imports.Update(ctx, func(record *pb.ImportsRecord) error {
		record.SinceFounding, record.UnknownAfter = true, nil
		return nil
	}))
}

// doubtImports notes that a writer of an earlier release has come. It may be an import from before cluster version 3, which records nothing.
// An operator's word stands, since any program with an earlier Go client looks the same, and would otherwise undo it at each start.
func (s *server) doubtImports(ctx context.Context) error {
	isSettled := func(record *pb.ImportsRecord) bool { return record.SinceFounding || record.UnknownAfter != nil }
	if isSettled(s.imports.Local()) || s.clusterVersion() < version.Fourth { // No record is trusted before that version.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	now, err := s.now(ctx)
	if err != nil {
		return err
	}
	return s.imports.Update(ctx, func(record *pb.ImportsRecord) error {
		if !isSettled(record) {
			forgetImports(record, uint64(now))
		}
		return nil
	})
}

// forgetImports notes that the record may lack the imports that began above ts.
func forgetImports(record *pb.ImportsRecord, ts uint64) {
	if record.UnknownAfter == nil || ts < *record.UnknownAfter {
		record.UnknownAfter = &ts
	}
}

// knownImports returns the latest record. It may lack any import from before, unless the roster or an operator says that the
// cluster has always kept it. The roster of a cluster which an earlier release created does not, and nor does that of a rebuilt control.
func (s *server) knownImports(ctx context.Context) (*pb.ImportsRecord, error) {
	record, err := s.imports.Get(ctx)
	if err != nil {
		return nil, err
	}
	roster, err := s.roster.Get(ctx)
	if !record.SinceFounding && version.Cluster(roster.GetFoundingVersion()) < version.Fourth {
		return &pb.ImportsRecord{Files: record.Files, UnknownAfter: new(uint64)}, err
	}
	return &pb.ImportsRecord{Files: record.Files, UnknownAfter: record.UnknownAfter, SinceFounding: true}, err
}

// inheritImports moves the imports that a parent has passed on into control's own record, so that the restore's stays small.
func (s *server) inheritImports(ctx context.Context, parent *pb.ArchiveOrigin) error {
	passed := parent.GetImports().GetRecord()
	if passed == nil {
		return nil
	}
	parent.Imports.Record = nil
	return s.imports.Update(ctx, func(record *pb.ImportsRecord) error {
		imported.Add(record, passed.Files...)
		if until := imported.KnownUntil(passed); until != timestamp.Max {
			forgetImports(record, uint64(until))
		}
		return nil
	})
}

// endInheritedImports notes whether a restore has gone beyond the imports that it was told of.
func (s *server) endInheritedImports(ctx context.Context, r *pb.RestoreRecord) error {
	until := r.Parent.Imports.GetUntil()
	if until >= r.At {
		return nil
	}
	return s.imports.Update(ctx, func(record *pb.ImportsRecord) error { forgetImports(record, until); return nil })
}
