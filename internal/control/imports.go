package control

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxImportedFiles keeps the record to 400 kB. Beyond it, the mark whose last import is oldest is forgotten.
const maxImportedFiles = 20_000

// postImports records that a file is about to be imported, and lists all those that have been.
func (s *server) postImports(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	p.Require("mark")
	text, _ := p.String("mark")
	mark, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		p.Fail(`"mark" must be a whole number in a string`)
	}
	if err := p.Err(); err != nil {
		return err
	}
	now, err := s.now(r.Context())
	if err != nil {
		return answer(w, nil, err)
	}
	reply := adminapi.Imports{Files: []adminapi.ImportedFile{}}
	if s.node.Version.Active() < version.Recorded {
		return answer(w, &reply, nil)
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumWait)
	defer cancel()
	err = s.imports.Update(ctx, func(record *pb.ImportsRecord) error {
		addImports(record, &pb.ImportedFile{Mark: mark, Began: uint64(now)})
		return nil
	})
	if err != nil {
		return answer(w, nil, err)
	}
	record, err := s.knownImports(ctx)
	if err != nil {
		return answer(w, nil, err)
	}
	reply.UnknownAfter = (*timestamp.TS)(record.UnknownAfter)
	for _, f := range record.Files {
		reply.Files = append(reply.Files, adminapi.ImportedFile{Mark: f.Mark, Began: timestamp.TS(f.Began)})
	}
	return answer(w, &reply, nil)
}

// addImports puts some files last in the record. Each keeps the time of its first import.
func addImports(record *pb.ImportsRecord, files ...*pb.ImportedFile) {
	began := make(map[uint64]uint64, len(files))
	for _, f := range files {
		began[f.Mark] = f.Began
	}
	record.Files = slices.DeleteFunc(record.Files, func(f *pb.ImportedFile) bool {
		ts, again := began[f.Mark]
		if again {
			began[f.Mark] = min(ts, f.Began)
		}
		return again
	})
	for _, f := range files {
		record.Files = append(record.Files, &pb.ImportedFile{Mark: f.Mark, Began: began[f.Mark]})
	}
	record.Files = record.Files[max(0, len(record.Files)-maxImportedFiles):]
}

// forgetImports notes that the record may lack the imports that began above ts.
func forgetImports(record *pb.ImportsRecord, ts uint64) {
	if record.UnknownAfter == nil || ts < *record.UnknownAfter {
		record.UnknownAfter = &ts
	}
}

// knownImports returns the latest record. That of a rebuilt control lacks all imports from before.
func (s *server) knownImports(ctx context.Context) (*pb.ImportsRecord, error) {
	record, err := s.imports.Get(ctx)
	if err == nil && s.oracle.Rebuilt() {
		record = &pb.ImportsRecord{Files: record.Files, UnknownAfter: new(uint64)}
	}
	return record, err
}

// inheritImports moves the imports that a parent has passed on into control's own record, so that the restore's stays small.
func (s *server) inheritImports(ctx context.Context, parent *pb.ArchiveOrigin) error {
	passed := parent.GetImports().GetRecord()
	if passed == nil {
		return nil
	}
	if s.node.Version.Active() < version.Recorded {
		parent.Imports = nil
		return nil
	}
	parent.Imports.Record = nil
	return s.imports.Update(ctx, func(record *pb.ImportsRecord) error {
		if addImports(record, passed.Files...); passed.UnknownAfter != nil {
			forgetImports(record, *passed.UnknownAfter)
		}
		return nil
	})
}

// endInheritedImports notes whether a restore has gone beyond the imports that it was told of.
func (s *server) endInheritedImports(ctx context.Context, r *pb.RestoreRecord) error {
	until := r.Parent.Imports.GetUntil()
	if until >= r.At || s.node.Version.Active() < version.Recorded {
		return nil
	}
	return s.imports.Update(ctx, func(record *pb.ImportsRecord) error { forgetImports(record, until); return nil })
}
