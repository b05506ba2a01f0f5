package control

import (
	"context"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/decisions"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func (s *server) decisionsConfig() decisions.Config {
	waits := promauto.With(s.node.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "rangefeed_control_decision_log_sync_seconds", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13),
		Help: "Time until most control nodes have synced a batch of the log of decisions, which every logged commit waits for. Only the oracle knows.",
	})
	return decisions.Config{
		FS:  disk.Watch(vfs.Default, disk.Hooks{Begin: s.node.WatchDisk, BeforeSync: faultseam.DelaySync}),
		Dir: s.node.Dir, MaxBytes: s.cfg.MaxDecisionBytes, Durable: func(took time.Duration) { waits.Observe(took.Seconds()) },
	}
}

func (s *server) registerDecisionLog() {
	pb.RegisterDecisionsServer(s.node.GRPC, decisionsService{server: s})
	s.node.HTTP.Route("POST /v1/decision-log", s.postDecisionLog)
	var (
		mode    = describe("decision_log_mode", "1 for the mode of the log of decisions: off, shadow, on, or suspended while it is too large.", "mode")
		bytes   = describe("decision_log_bytes", "Memory that this node's copy of the log of decisions takes. It has what is not yet settled.")
		batches = describe("decision_log_batches_total", "Batches that this node has taken into its copy of the log of decisions.")
	)
	s.node.Metrics.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		log := s.describeDecisionLog()
		if log.Suspended {
			log.Mode = "suspended"
		}
		out <- prometheus.MustNewConstMetric(mode, prometheus.GaugeValue, 1, string(log.Mode))
		out <- prometheus.MustNewConstMetric(bytes, prometheus.GaugeValue, float64(log.Bytes))
		out <- prometheus.MustNewConstMetric(batches, prometheus.CounterValue, float64(s.oracle.Decisions().Batches()))
	}))
}

type decisionsService struct {
	pb.UnimplementedDecisionsServer
	*server
}

func (s decisionsService) Follow(req *pb.FollowDecisionsRequest, stream pb.Decisions_FollowServer) error {
	if err := s.serving(); err != nil {
		return unavailable(err)
	}
	return unavailable(s.oracle.Decisions().Follow(req, stream))
}

func (s decisionsService) Relay(req *pb.RelayRequest, stream pb.Decisions_RelayServer) error {
	if err := s.serving(); err != nil {
		return unavailable(err)
	}
	return unavailable(s.oracle.Decisions().Relay(req, stream))
}

func (s decisionsService) Bridge(req *pb.BridgeRequest, stream pb.Decisions_BridgeServer) error {
	if err := s.serving(); err != nil {
		return unavailable(err)
	}
	return unavailable(s.oracle.Decisions().Bridge(req, stream))
}

func (s decisionsService) Replicate(stream pb.Decisions_ReplicateServer) error {
	if err := s.syncVersion(); err != nil {
		return unavailable(err)
	}
	if s.node.Version.Active() < version.Fourth && !s.awaitsRebuild() { // An empty control has no version yet.
		return unavailable(errVersionUnsynced)
	}
	return unavailable(s.oracle.Decisions().Replicate(stream))
}

// decisionLogFor returns the setting of the log of decisions, for a notice that has the given cluster version.
func (s *server) decisionLogFor(v version.Cluster) *pb.DecisionLog {
	if v < version.Fourth {
		return nil
	}
	return s.oracle.DecisionLog()
}

func (s *server) mayLog() bool { return s.roster.Local().ClusterVersion >= uint32(version.Fourth) }

// storesToLog returns the number of stores that the log follows in the mode auto. It is 0 while the cluster's version has no log.
func (s *server) storesToLog() int {
	if !s.mayLog() {
		return 0
	}
	return s.countStores()
}

func (s *server) fitDecisionLog(ctx context.Context) error {
	if !s.mayLog() { // This node may only be late to hear of it.
		return nil
	}
	return s.oracle.FitDecisionLog(ctx, s.countStores())
}

func (s *server) describeDecisionLog() adminapi.DecisionLog {
	setting := s.oracle.DecisionLog()
	return adminapi.DecisionLog{
		Mode: adminapi.LogMode(setting.GetMode().Name()), Auto: !s.oracle.DecisionLogChosen(),
		Suspended: decisions.Suspended(setting), Bytes: s.oracle.Decisions().Bytes(), WaitsFor: s.oracle.DecisionLogAwaits(),
	}
}

func (s *server) postDecisionLog(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	p.Require("mode")
	var mode adminapi.LogMode
	if name, given := p.String("mode"); given && mode.Set(name) != nil {
		p.Fail(`"mode" must be "auto", "off", "shadow" or "on"`)
	}
	if err := p.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*quorumWait)
	defer cancel()
	if err := s.quorum.Sync(ctx); err != nil { // The upgrade may just have been finalized on another node.
		return answer(w, nil, err)
	}
	if err := s.serving(); err != nil {
		return answer(w, nil, err)
	}
	if mode == adminapi.LogAuto {
		return answer(w, struct{}{}, s.oracle.ChooseDecisionLog(ctx, nil, s.storesToLog()))
	}
	if mode != adminapi.LogOff && !s.mayLog() {
		return httpapi.Conflict("the log of decisions needs cluster version %d: start the stores of a new cluster first, or finish the upgrade with `rangefeed upgrade finalize`", version.Fourth)
	}
	return answer(w, struct{}{}, s.oracle.ChooseDecisionLog(ctx, new(pb.DecisionLogMode(string(mode))), 0))
}
