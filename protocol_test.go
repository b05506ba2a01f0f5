package rangefeed_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/rangefeed/rangefeed/proto/pb"
)

// Each field, value of an enum and call that cluster version 3 lacks has a row in one of these tables.
// A new message needs none, since it travels only in a new field or a new call.

// gated names the file in internal/ that keeps a node from sending or storing it before version 4.
var gated = map[string]string{
	"CheckpointWaits.straggler":     "capture/report.go",
	"PeerStats.echo_millis":         "store/chores.go",
	"PeerStats.outrun_replicas":     "store/chores.go",
	"CheckpointWaits.lag":           "capture/report.go",
	"StoreStats.zone":               "store/chores.go",
	"StoreStats.load":               "store/chores.go",
	"ImportsRecord.since_founding":  "control/imports.go",
	"StoreStats.loop_delay_micros":  "store/loop_delay.go",
	"RosterRecord.founding_version": "control/service.go",
	"ArchiveOrigin.sink_records":    "control/sink_records.go",
	"ArchiveSegment.sink_records":   "capture/serve/sink_records.go",
	"Control.SaveSinkRecords":       "capture/serve/sink_records.go",
	"Control.SinkOrders":            "capture/serve/sink_records.go",
	"Feed.SaveSinkRecords":          "capture/serve/sink_records.go",
	"Control.ReportToGroup":         "capture/serve/groups.go",
	"HorizonRecord.crews":           "control/groups.go",
	"Claim.keys":                    "capture/serve/horizon.go",
	"Claim.some_keys":               "capture/serve/horizon.go",
	"GetHorizonRequest.with_spared": "capture/serve/horizon.go",
	"Hold.keys":                     "capture/serve/horizon.go", // The spared spans all follow from this.
	"HorizonRecord.spared":          "capture/serve/horizon.go",
	"Notice.spared":                 "capture/serve/horizon.go",
	"GetHorizonResponse.spared":     "capture/serve/horizon.go",
	"StoreRecord.spared":            "capture/serve/horizon.go",
	"SnapshotHeader.spared":         "capture/serve/horizon.go",
	"SurveyResponse.spared":         "capture/serve/horizon.go",
	"ArchiveCarried.spared":         "capture/serve/horizon.go",
	"ArchiveStandby.spared":         "capture/serve/horizon.go",
	"Hold.group":                    "control/groups.go",
	"Control.SinkReceipts":          "capture/serve/sink_records.go",
	"Feed.SinkReceipts":             "capture/serve/sink_records.go",
	"SinkReport.activity":           "control/sink_records.go",
	"SinkEntry.way_for":             "control/sink_records.go",
	"SinkEntry.way_until":           "control/sink_records.go",
	"Control.AttendSink":            "capture/serve/sink_records.go",
	"Feed.AttendSink":               "capture/serve/sink_records.go",
	"Control.ManageSinks":           "capture/serve/sink_records.go",
	"Feed.ManageSinks":              "capture/serve/sink_records.go",
	"Feed.SinkOrders":               "capture/serve/sink_records.go",

	// All of these follow from the setting of the log of decisions.
	"OracleRecord.decision_log":          "control/decision_log.go",
	"OracleRecord.segments":              "control/decision_log.go",
	"Notice.decision_log":                "control/decision_log.go",
	"StoreOffer.decisions":               "control/decision_log.go",
	"StoreOfferResponse.wants_decisions": "control/decision_log.go",
	"SessionUp.serials":                  "control/decision_log.go",
	"SessionUp.serials_store":            "control/decision_log.go",
	"SessionUp.serials_incarnation":      "control/decision_log.go",
	"SessionUp.questions":                "control/decision_log.go",
	"SessionUp.guards":                   "control/decision_log.go",
	"SessionDown.guards":                 "control/decision_log.go",
	"SessionDown.verdicts":               "control/decision_log.go",
	"Publisher.Parts":                    "control/decision_log.go",
	"CaptureState.joined":                "control/decision_log.go",
	"FeedNode.joined":                    "control/decision_log.go",
	"CaptureState.broken_promise":        "capture/report.go",
	"PushResponse.Status.willing":        "control/decision_log.go",
}

// gatedFifth names the file in internal/ that keeps a node from sending or storing it before version 5.
var gatedFifth = map[string]string{
	"SinkReport.endpoint":               "control/sink_records.go",
	"HistoryRequest.Kind.KIND_PREVIOUS": "capture/serve/previous.go",
	"Claim.quiet_since":                 "capture/serve/renew.go",
	"ArchiveCarried.all_names_back":     "control/names.go",
	"Hold.renewed":                      "capture/serve/renew.go",
	"RangeImage.stretches":              "store/loop.go",
	"PeerDone.floor":                    "store/loop.go", // It answers an image with stretches.
	"StoreStats.disk_passing_bytes":     "store/chores.go",
}

// ofClients pass only between a node and a client, whose protocols have no version and only gain fields.
var ofClients = []string{
	"FeedNode.zone",
	"FeedRequest.interval_ms", "FeedRequest.after_ts", "FeedRequest.after_key", "FeedBatch.skipped", "FeedRequest.slots", "Feed.ReportToGroup",
	"FeedBatch.snapshot", "FeedBatch.warning", "FeedRequest.if_new", "FeedRequest.confirmed",
	"FeedNowResponse.recovered", "FeedNowResponse.recoveries_unknown",
}

// early are in use before their version as well, where the release before keeps or ignores them. Each records or guards an event
// that cannot be made known later. Its row says what would go wrong without it, even after the upgrade was finalized.
var early = map[string]string{
	"SurveyResponse.cluster_version": "a switchover to a standby of a lower version drops the sinks' orders",
	"ArchiveStandby.cluster_version": "see SurveyResponse.cluster_version",
	"ArchiveCarried.cluster_version": "see SurveyResponse.cluster_version",

	"ArchiveCarried.deleted":           "see SinksRecord.deleted",
	"Forgotten.given_up_until":         "nothing ends the refusals in a cluster that a release without ids has restored",
	"OracleRecord.decision_log_chosen": "a large cluster switches the log of decisions on when its upgrade is finalized, against its operator's word",
	"OracleRecord.log_awaits":          "status cannot name the control node that commits wait for, if that is lost amid the upgrade",
	"OracleRecord.log_awaits_in":       "see OracleRecord.log_awaits",
	"ClusterNotes.witnesses":           "a rebuild of control goes on without a capture node's stamps, and undoes changes that it has delivered",
	"OracleRecord.counted":             "after accept-copy, every earlier position is refused",
	"Loss.of_copy":                     "after accept-copy, a capture node replays commits that the stores lack",
	"PeerStats.needed":                 "a commit passes for settled although an accepted copy of a store may lack it",
	"JoinRequest.zone":                 "a store that was given its zone in the restart for the upgrade would need another restart",
	"StoreInfo.zone":                   "see JoinRequest.zone",
	"CaptureInfo.zone":                 "see JoinRequest.zone",
	"SinkReport.discards":              "a restored ledger is accepted with other discards than it had",
	"Hold.in_doubt":                    "a reader that resumes by its name keeps commits that a restore has lost",
	"ListHoldsResponse.not_lost":       "a capture node that has seen a restore refuses a new name for good",
	"SinksRecord.deleted":              "a restored ledger whose name was deleted is accepted without its discards",

	"StoreRecord.history_horizon":    "a store that has a horizon from its leader, and has yet to hear of version 4, collects spared keys",
	"SnapshotHeader.history_horizon": "see StoreRecord.history_horizon",

	"StreamFrame.unguarded":        "see TimestampsResponse.gap_end",
	"Watermark.unguarded":          "see TimestampsResponse.gap_end",
	"TimestampsResponse.gap_after": "see TimestampsResponse.gap_end",
	"TimestampsResponse.gap_end":   "a store that has yet to hear of version 4 takes two-phase locks that the log of decisions passes",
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
	released, err := os.ReadFile("proto/version-3.txt")
	if err != nil {
		t.Fatal(err)
	}
	now, rows := protocol(), slices.Concat(slices.Collect(maps.Keys(gated)), slices.Collect(maps.Keys(gatedFifth)), ofClients, slices.Collect(maps.Keys(early)))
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
				t.Errorf("%s is new: send and store it only from version.Fifth on, and give it a row in protocol_test.go", name)
			}
		}
	}
	if len(rows) > 0 {
		t.Errorf("these rows name nothing new, or are there twice: %v", rows)
	}
	for constant, table := range map[string]map[string]string{"version.Fourth": gated, "version.Fifth": gatedFifth} {
		for name, file := range table {
			if source, err := os.ReadFile(filepath.Join("internal", file)); !strings.Contains(string(source), constant) {
				t.Errorf("%s does not look at %s for %s: %v", file, constant, name, err)
			}
		}
	}
}
