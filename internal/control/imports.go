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
		file := &pb.ImportedFile{Mark: mark, Began: uint64(now)}
		if i := slices.IndexFunc(record.Files, func(f *pb.ImportedFile) bool { return f.Mark == mark }); i >= 0 {
			file = record.Files[i]
			record.Files = slices.Delete(record.Files, i, i+1)
		}
		record.Files = append(record.Files[max(0, len(record.Files)+1-maxImportedFiles):], file)
		return nil
	})
	if err != nil {
		return answer(w, nil, err)
	}
	record, err := s.imports.Get(ctx)
	for _, f := range record.GetFiles() {
		reply.Files = append(reply.Files, adminapi.ImportedFile{Mark: f.Mark, Began: timestamp.TS(f.Began)})
	}
	return answer(w, &reply, err)
}
