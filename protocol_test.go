package rangefeed_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/rangefeed/rangefeed/proto/pb"
)

// Each field, value of an enum and call that cluster version 2 lacks has a row in one of three tables.
// A new message needs none, since it travels only in a new field or a new call.

// gated names the file in internal/ that keeps a node from sending or storing it before version 3.
var gated = map[string]string{
	"ArchiveManifest.ids":          "backup/backup.go",
	"ArchiveOrigin.carried":        "backup/demote.go",
	"ArchiveOrigin.imports":        "control/backups.go",
	"ArchiveSegment.ids":           "capture/serve/ids.go",
	"ArchiveSegment.lengths":       "capture/serve/ids.go",
	"Bulk.ExportIDs":               "backup/backup.go",
	"Bulk.LoadIDs":                 "backup/ids.go",
	"Bulk.Unload":                  "backup/cut_back.go",
	"CountersRecord.receipts":      "control/duties.go",
	"ExportRequest.of_demotion":    "backup/demote.go",
	"Feed.ReadIDs":                 "capture/serve/ids.go",
	"HistoryRequest.Kind.KIND_IDS": "capture/serve/ids.go",
	"JoinRequest.directory_of":     "store/join.go",
	"Lineage.fill_until":           "backup/cut_back.go",
	"ListHoldsRequest.lengths":     "capture/serve/ids.go",
	"ListHoldsResponse.lengths":    "capture/serve/ids.go",
	"LoadRequest.backup":           "backup/ids.go",
	"Memory.saw_set_back":          "uplink/memory.go",
	"Memory.store_id":              "uplink/memory.go",
	"Memory.synced":                "uplink/memory.go",
	"PushResponse.Status.held":     "store/replica/scheduler.go",
	"RosterRecord.seen_set_back":   "control/witness.go",
	"SinkReport.commit":            "capture/serve/consumers.go",
	"SinkReport.discards":          "capture/serve/consumers.go",
	"SinkReport.given_up":          "capture/serve/consumers.go",
	"SinkReport.load_began":        "capture/serve/consumers.go",
	"SinksRecord.deleted":          "capture/serve/consumers.go",
	"SinksRecord.passed_on":        "backup/demote.go",
	"SnapshotHeader.need":          "store/replica/follower_room.go",
	"StandbyRecord.cut_back":       "backup/cut_back.go",
	"StoreStats.unwieldy":          "store/snapshots.go",
	"SurveyRequest.carried":        "backup/demote.go",
	"SurveyRequest.pass_on":        "backup/demote.go",
	"SurveyResponse.carries":       "control/backups.go",
}

// ofClients pass only between a node and a client, whose protocols have no version and only gain fields.
var ofClients = []string{
	"FeedAckRequest.loaded", "FeedAckRequest.partial", "FeedBatch.lost_ranges",
	"FeedNowResponse.recovered",
	"FeedNowRequest.timelines", "FeedNowResponse.timelines", "FeedRequest.knows_loaded", "FeedResume.recovered",
}

// early are in use at version 2 as well, where the release before keeps or ignores them. Each records or guards an event
// that cannot be made known later. Its row says what would go wrong without it, even after the upgrade was finalized.
var early = map[string]string{
	"Ancestor.backup_ts":            "a rolling snapshot that goes on in a restored cluster misses rows",
	"ArchiveOrigin.lengths":         "a restored cluster accepts a destination that has lost records",
	"ArchiveOrigin.lineage":         "a restored cluster hides its parent's losses",
	"ArchiveSegment.timelines":      "a restored cluster refuses sound positions",
	"ArchiveStandby.outdated":       "a primary is demoted for a standby that cannot take over its ids",
	"Backups.GiveUpIDs":             "nothing ends the refusals that Lineage.forgotten causes",
	"Claim.partial_through":         "see Hold.partial_through",
	"Claim.snapshot_began":          "see Hold.snapshot_began",
	"Claim.under_way":               "see Hold.partial_through",
	"FinishRestoreRequest.lost_ids": "see Lineage.forgotten",
	"Greeting.lost_timelines":       "a loss that a capture node has witnessed is not declared",
	"Hold.partial_through":          "a name that has had part of a snapshot resumes without the other rows",
	"Hold.snapshot_began":           "a switchover strands a snapshot that is under way",
	"HorizonRecord.inherited":       "a name that was used before a restore skips the restored commits",
	"JoinRequest.copied":            "see RosterRecord.copied_start",
	"Lineage.forgotten":             "after a recovery or a restore, a repeated id commits twice",
	"Lineage.sinks_unknown_until":   "a restored cluster vouches for destinations that it knows nothing of",
	"Loss.of_copy":                  "after accept-copy, a capture node replays commits that the stores lack",
	"Notice.open":                   "see Greeting.lost_timelines",
	"PeerStats.needed":              "a commit passes for settled although an accepted copy of a store may lack it",
	"RestoreRecord.copied_at":       "a copy of a standby is promoted beside its original",
	"RestoreRecord.heeds_copies":    "see RestoreRecord.copied_at",
	"RosterRecord.copied_start":     "a backup that is started as a move loses commits, and declares nothing",
	"SinkReport.owned":              "see Lineage.sinks_unknown_until",
	"SinksRecord.inherited":         "see ArchiveOrigin.lengths",
	"StandbyRecord.ids":             "see Lineage.forgotten",
	"StandbyRecord.never_promoted":  "see RestoreRecord.copied_at",
}

// protocol returns the members of each message, enum and service, with their numbers.
func protocol() map[string][]string {
	all := map[string][]string{}
	add := func(parent protoreflect.Descriptor, n int, member func(int) string) {
		name := strings.TrimPrefix(string(parent.FullName()), "rangefeed.v1.")
		all[name] = nil
		for i := range n {
			all[name] = append(all[name], member(i))
		}
	}
	var walk func(protoreflect.MessageDescriptors, protoreflect.EnumDescriptors)
	walk = func(messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) {
		for i := range enums.Len() {
			values := enums.Get(i).Values()
			add(enums.Get(i), values.Len(), func(i int) string { return fmt.Sprintf("%s=%d", values.Get(i).Name(), values.Get(i).Number()) })
		}
		for i := range messages.Len() {
			m, fields := messages.Get(i), messages.Get(i).Fields()
			add(m, fields.Len(), func(i int) string { return fmt.Sprintf("%s=%d", fields.Get(i).Name(), fields.Get(i).Number()) })
			walk(m.Messages(), m.Enums())
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("rangefeed.v1", func(f protoreflect.FileDescriptor) bool {
		for i := range f.Services().Len() {
			methods := f.Services().Get(i).Methods()
			add(f.Services().Get(i), methods.Len(), func(i int) string { return string(methods.Get(i).Name()) })
		}
		walk(f.Messages(), f.Enums())
		return true
	})
	return all
}

func TestEachAdditionToTheProtocolSaysWhetherItWaitsForItsClusterVersion(t *testing.T) {
	released, err := os.ReadFile("proto/version-2.txt")
	if err != nil {
		t.Fatal(err)
	}
	now, rows := protocol(), slices.Concat(slices.Collect(maps.Keys(gated)), ofClients, slices.Collect(maps.Keys(early)))
	for line := range strings.Lines(string(released)) {
		parent, had := strings.Fields(line)[0], strings.Fields(line)[1:]
		for _, member := range had {
			if !slices.Contains(now[parent], member) {
				t.Errorf("%s no longer has %s", parent, member)
			}
		}
		for _, member := range now[parent] {
			name, _, _ := strings.Cut(parent+"."+member, "=")
			if i := slices.Index(rows, name); !slices.Contains(had, member) && i >= 0 {
				rows = slices.Delete(rows, i, i+1)
			} else if !slices.Contains(had, member) {
				t.Errorf("%s is new: send and store it only from version.Recorded on, and give it a row in protocol_test.go", name)
			}
		}
	}
	if len(rows) > 0 {
		t.Errorf("these rows name nothing new, or are there twice: %v", rows)
	}
	looksAtVersion := regexp.MustCompile(`version\.Recorded|\.Carries`)
	for name, file := range gated {
		if source, err := os.ReadFile(filepath.Join("internal", file)); !looksAtVersion.Match(source) {
			t.Errorf("%s does not look at the cluster version for %s: %v", file, name, err)
		}
	}
}
