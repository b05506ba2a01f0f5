package sinks

import (
	"errors"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestACommitIsTakenOnlyAfterTheOneThatItNames(t *testing.T) {
	r := &pb.SinksRecord{}
	for i, step := range []struct {
		why             string
		started, length uint64
		commit          *pb.SinkCommit
		want            error
	}{
		{"a forgotten stream cannot go on", 1, 4, &pb.SinkCommit{Id: "b", After: "a"}, pb.ErrRecordsLost},
		{"an earlier release gives only a length", 1, 5, nil, nil},
		{"which is then all there is to compare", 2, 2, &pb.SinkCommit{Id: "a", After: "a"}, pb.ErrRecordsLost},
		{"the first id is taken", 2, 4, &pb.SinkCommit{Id: "b", After: "b"}, nil},
		{"its successor too", 2, 7, &pb.SinkCommit{Id: "c", After: "b"}, nil},
		{"and a repeat", 2, 6, &pb.SinkCommit{Id: "c", After: "b"}, nil},
		{"another of that length is not", 3, 6, &pb.SinkCommit{Id: "x", After: "b"}, pb.ErrRecordsLost},
		{"and has superseded nobody", 2, 8, &pb.SinkCommit{Id: "d", After: "c"}, nil},
		{"a new stream may not be shorter", 4, 6, &pb.SinkCommit{Id: "y"}, pb.ErrRecordsLost},
		{"but follows any id", 4, 8, &pb.SinkCommit{Id: "z"}, nil},
	} {
		report := &pb.SinkReport{
			Name: "hook", Destination: "outbox", Process: "p", Sequence: uint64(i), State: pb.SinkRunning,
			Started: step.started, Length: &step.length, Commit: step.commit,
		}
		if err := Record(r, report, noon); !errors.Is(err, step.want) {
			t.Errorf("%s: got %v, want %v", step.why, err, step.want)
		}
	}
}
