package pb

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
)

// MaxSinkOrderBytes bounds the orders of one sink, with all its partitions.
const MaxSinkOrderBytes = 256 << 10

// MaxSinkWay bounds AttendSinkRequest.WantsWayMs.
const MaxSinkWay = time.Minute

// Bytes is what the order counts towards MaxSinkOrderBytes, whatever its number.
func (o *SinkOrder) Bytes() int {
	const fixedBytes = 32
	return len(o.GetDiscard().GetKey()) + fixedBytes
}

// Check refuses a request that control could not keep.
func (r *SinkOrdersRequest) Check() error {
	switch {
	case len(r.Origin) > maxSinkLabelBytes:
		return fmt.Errorf("an origin has at most %d bytes", maxSinkLabelBytes)
	case !r.Owns && (len(r.Add) > 0 || r.ForgetUntil != 0):
		return errors.New("only a destination's owner can change its orders")
	case slices.ContainsFunc(r.Add, func(o *SinkOrder) bool { return o.GetDiscard().GetTs() == 0 }):
		return errors.New("an order must be a discard, with a timestamp")
	}
	return CheckConsumerName(r.Run.GetName())
}

// Check refuses a request that names no whole sink, unless it only reads all.
func (r *ManageSinksRequest) Check() error {
	switch {
	case ManageSinksRequest_Order_name[int32(r.Order)] == "":
		return errors.New("this release does not know that order")
	case r.Name == "" && r.Order == ManageSinksRequest_ORDER_UNSPECIFIED:
		return nil
	case strings.Contains(r.Name, "."):
		return errors.New("a sink's name has no dot")
	case r.Order == ManageSinksRequest_ORDER_RELOAD:
		return errors.Join(r.Reload.check(), CheckConsumerName(r.Name))
	}
	return CheckConsumerName(r.Name)
}

// Merge returns all that two copies from one cluster say. Either may be nil, and neither is changed.
func (c *CarriedSinkRecords) Merge(other *CarriedSinkRecords) *CarriedSinkRecords {
	if c == nil || other.GetAsOf() > c.AsOf {
		c, other = other, c
	}
	if c == nil || c.Records != nil {
		return c
	}
	c = proto.CloneOf(c)
	c.Records = other.GetRecords()
	return c
}

// Unawaited returns c for a reader that may have missed a later part of the log.
func (c *CarriedSinkRecords) Unawaited() *CarriedSinkRecords {
	if c = proto.CloneOf(c); c != nil {
		c.Awaited = false
	}
	return c
}

// IsLast reports whether the records have every discard on which their cluster has closed a period.
func (c *CarriedSinkRecords) IsLast() bool {
	return c.GetAwaited() && c.Records != nil && c.Records.Revision == c.Revision
}

// maxSinkReloadBytes bounds one order to reload.
const maxSinkReloadBytes = 16 << 10

// Covers reports whether o makes an earlier order of its table needless, unless that has been billed.
func (o *SinkReload) Covers(earlier *SinkReload) bool {
	return o.Retire || len(o.Prefix) == 0 && (o.Rules != nil || earlier.Rules == nil)
}

// IsFor reports whether o is for the destination that has a partition which was created then, as far as that has been recorded.
func (o *SinkReload) IsFor(created uint64) bool {
	return o.Ordered > created && (o.LastCreated == 0 || o.FirstCreated <= created && created <= o.LastCreated)
}

func (o *SinkReload) check() error {
	switch {
	case o.GetTable() == "":
		return errors.New("an order to reload must name a table")
	case len(o.Prefix) > 0 && (o.Rules != nil || o.Retire), o.Rules != nil && o.Retire:
		return errors.New("an order has at most one of a prefix, rules and a retirement")
	case proto.Size(o)-len(o.GetReplaces()) > maxSinkReloadBytes, len(o.GetReplaces()) > maxSinkReloadBytes:
		return fmt.Errorf("an order to reload has at most %d KiB", maxSinkReloadBytes>>10)
	}
	return nil
}

// Check refuses a request that control could not keep.
func (r *AttendSinkRequest) Check() error {
	for _, o := range r.Reloads {
		if err := o.check(); err != nil && o.At != 0 {
			return err
		}
	}
	return CheckConsumerName(r.Run.GetName())
}
