package control_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func interceptedLink(t *testing.T, c *controltest.Cluster, intercept grpc.UnaryClientInterceptor) *uplink.Link {
	link := must(uplink.New(uplink.Config{Addresses: c.Addresses(), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return controltest.Dial(address, append(opts, grpc.WithChainUnaryInterceptor(intercept))...)
	}}))(t)
	var background sync.WaitGroup
	background.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(background.Wait)
	return link
}

// A link asks every control node if one is slow, so a copy of a call can arrive long after the call has returned.
func TestLateCopiesOfCallsNeitherDeleteNorReviveNorAdvanceAConsumer(t *testing.T) {
	t.Parallel()
	c, ctx := controltest.Start(t, controltest.Options{}), bounded(t)
	var mu sync.Mutex
	var copies []func() error
	keepCopy := func(call context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if strings.HasSuffix(method, "Hold") {
			req, reply := proto.Clone(req.(proto.Message)), proto.Clone(reply.(proto.Message))
			mu.Lock()
			copies = append(copies, func() error { return invoke(ctx, method, req, reply, conn) })
			mu.Unlock()
		}
		return invoke(call, method, req, reply, conn, opts...)
	}
	link := interceptedLink(t, c, keepCopy)
	staysAt := func(want timestamp.TS) {
		t.Helper()
		mu.Lock()
		defer mu.Unlock()
		for i, deliver := range copies {
			check(t, deliver())
			hold, err := link.Consumer(ctx, "billing")
			if !errors.Is(err, uplink.ErrNoConsumer) {
				check(t, err)
			}
			if got := timestamp.TS(hold.GetTs()); got != want {
				t.Fatalf("a copy of call %d took the consumer from %s to %s", i, want, got)
			}
		}
	}

	early, late := must(link.Timestamp(ctx))(t), must(link.Timestamp(ctx))(t)
	for count := range uint64(2) {
		must(link.StartConsumer(ctx, "billing", early, &pb.Claim{}, &count))(t)
		must(link.Ack(ctx, "billing", late, &count))(t)
		staysAt(late)
		check(t, link.DeleteConsumer(ctx, "billing", &count))
		staysAt(0)
	}
	must(link.Ack(ctx, "billing", early, new(uint64(2))))(t)
	staysAt(early)
}

// The acknowledgement got no answer, and arrives once the deletion has found no such consumer.
func TestADeletionThatFindsNothingLeavesNothingThatCameMeanwhile(t *testing.T) {
	t.Parallel()
	c, ctx := controltest.Start(t, controltest.Options{}), bounded(t)
	other := c.Link()
	now := must(other.Timestamp(ctx))(t)
	acknowledge := sync.OnceValue(func() error { return second(other.Ack(ctx, "billing", now, new(uint64))) })
	ackFirst := func(call context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if strings.HasSuffix(method, "DeleteHold") {
			_ = acknowledge() // Its result is checked below.
		}
		return invoke(call, method, req, reply, conn, opts...)
	}
	link := interceptedLink(t, c, ackFirst)

	var err error
	for told, again := (&uplink.DeletionsError{}), true; again; told, again = errors.AsType[*uplink.DeletionsError](err) {
		err = link.DeleteConsumer(ctx, "billing", &told.Count)
	}
	if !errors.Is(err, uplink.ErrNoConsumer) {
		check(t, err)
	}
	check(t, acknowledge())
	if hold, left := link.Consumer(ctx, "billing"); !errors.Is(left, uplink.ErrNoConsumer) {
		t.Errorf("the deletion gave %v, and then the consumer gives %v and %v", err, hold, left)
	}
}

// Reports and counts are in two records. Each node takes reports while one of them deletes the name.
func TestNoReportOutlivesADeletionThatItRaces(t *testing.T) {
	t.Parallel()
	var nodes []pb.ControlClient
	for _, address := range controltest.Start(t, controltest.Options{Nodes: 3}).Addresses() {
		conn := must(controltest.Dial(address))(t)
		defer conn.Close()
		node := pb.NewControlClient(conn)
		controltest.Eventually(t, func() error { return second(node.ListHolds(t.Context(), &pb.ListHoldsRequest{})) })
		nodes = append(nodes, node)
	}
	var count uint64
	for round := range 120 {
		ctx, name := bounded(t), fmt.Sprint("archive.", round)
		var reports sync.WaitGroup
		for i := range 6 {
			report := &pb.SinkReport{Name: name, Process: fmt.Sprint(i), State: "running", Deletions: new(count)}
			reports.Go(func() {
				time.Sleep(rand.N(3 * time.Millisecond))
				_, _ = nodes[i%3].ReportSink(ctx, report) // Nobody waits for its answer.
			})
		}
		time.Sleep(rand.N(1500 * time.Microsecond))
		found, err := nodes[round%3].DeleteHold(ctx, &pb.DeleteHoldRequest{Name: name, Deletions: count})
		reports.Wait()
		if err != nil || found.Deletions != count { // An election has left the outcome unknown.
			count = max(count, found.GetDeletions())
			continue
		}
		count++
		if listed, _ := nodes[0].ListHolds(ctx, &pb.ListHoldsRequest{Name: name}); listed.GetSink() {
			t.Fatalf("%s is shown after its deletion", name)
		}
	}
	if count == 0 {
		t.Error("no deletion succeeded")
	}
}

// The acknowledgement names the count after a deletion that the restore loses. The consumer is then deleted again.
func TestARequestThatIsDelayedThroughARestoreRevivesNoConsumer(t *testing.T) {
	t.Parallel()
	n, ctx := controltest.Start(t, controltest.Options{}).Nodes[0], bounded(t)
	conn := must(controltest.Dial(n.Address))(t)
	defer conn.Close()
	control, now := pb.NewControlClient(conn), uint64(n.Status().Now)
	acknowledge := func(named uint64) (found uint64) {
		controltest.Eventually(t, func() error {
			resp, err := control.AckHold(ctx, &pb.AckHoldRequest{Name: "billing", Ts: now, Deletions: named})
			found = resp.GetDeletions()
			return err
		})
		return found
	}
	startAndDelete := func() (count uint64) {
		n.Start()
		n.Status()
		controltest.Eventually(t, func() error { return second(control.DeleteHold(ctx, &pb.DeleteHoldRequest{Name: "billing"})) })
		return acknowledge(0)
	}
	acknowledge(0)
	restore := stopAndBackUp(t, n)
	late := startAndDelete()
	// Timelines are told apart by the second in which they begin, and a real restore takes longer than that.
	passed := n.Status().Now.Time().Add(2 * time.Second)
	restore()
	time.Sleep(time.Until(passed))
	if startAndDelete(); acknowledge(late) == late {
		t.Error("a request from before the restore has brought the consumer back")
	}
}

func TestALateRequestThatNamesNoCountRevivesNoConsumer(t *testing.T) {
	t.Parallel()
	link, ctx := controltest.Start(t, controltest.Options{}).Link(), bounded(t)
	earlier, now := must(link.Timestamp(ctx))(t), must(link.Timestamp(ctx))(t)
	request := func() error { return second(link.Ack(ctx, "billing", now, nil)) }
	check(t, request())
	check(t, link.DeleteConsumer(ctx, "billing", nil))
	refusal, refused := errors.AsType[*uplink.DeletionsError](request())
	if !refused || second(link.StartConsumer(ctx, "billing", now, &pb.Claim{}, nil)) == nil {
		t.Fatal("a copy of an earlier request has brought the consumer back")
	}
	check(t, second(link.Ack(ctx, "billing", earlier, &refusal.Count)))
	check(t, second(link.Ack(ctx, "billing.eu", now, nil))) // It shares the count, but has never been deleted.
	check(t, link.DeleteConsumer(ctx, "billing.eu", nil))
	if request() == nil || link.DeleteConsumer(ctx, "billing", nil) == nil || must(link.Consumer(ctx, "billing"))(t).Ts != uint64(earlier) {
		t.Error("a copy of an earlier request has moved or deleted the new consumer")
	}
}

// Control falls silent just after the second copy's answer.
func TestADeletionIsNotRefusedBecauseItsOwnCopyCameFirst(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(bounded(t))
	defer giveUp()
	var deleted atomic.Bool
	intercept := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if method == pb.Control_DeleteHold_FullMethodName && invoke(ctx, method, req, reply, conn, opts...) == nil {
			deleted.Store(true)
		} else if method == pb.Control_ListHolds_FullMethodName && deleted.Load() {
			giveUp()
			return context.Canceled
		}
		return invoke(ctx, method, req, reply, conn, opts...)
	}
	link := runLink(t, controltest.Start(t, controltest.Options{}), uplink.Config{Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return controltest.Dial(address, append(opts, grpc.WithChainUnaryInterceptor(intercept))...)
	}})
	must(link.Ack(ctx, "billing", must(link.Timestamp(ctx))(t), nil))(t)
	if err := link.DeleteConsumer(ctx, "billing", nil); err == nil || errors.As(err, new(*uplink.DeletionsError)) {
		t.Errorf("got %v, want an unknown outcome", err)
	}
}
