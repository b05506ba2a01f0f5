package kafka

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	// A broker hangs up on a larger request than requestSetting allows, and gives no error.
	requestSetting      = "socket.request.max.bytes"
	defaultRequestBytes = 100 << 20
	// requestOverheadBytes covers a request's header, with the names of the transaction and of a topic.
	requestOverheadBytes = 4 << 10
	requestLimitTimeout  = 5 * time.Second
)

// requestLimit asks one broker for its limit on a request. Most users lack the right to ask, and get Kafka's default.
func requestLimit(ctx context.Context, admin *kadm.Client, brokers kadm.BrokerDetails) int {
	if len(brokers) == 0 {
		return defaultRequestBytes
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimitTimeout)
	defer cancel()
	described, _ := admin.DescribeBrokerConfigs(ctx, brokers[0].NodeID)
	for _, broker := range described {
		for _, config := range broker.Configs {
			if bytes, err := strconv.Atoi(config.MaybeValue()); config.Key == requestSetting && err == nil {
				return min(max(bytes, 2*requestOverheadBytes), defaultRequestBytes)
			}
		}
	}
	return defaultRequestBytes
}

// checkWritable keeps a copy that may write only its progress from taking over. Some services list no rights at all.
func (w *writer) checkWritable(ctx context.Context, admin *kadm.Client) error {
	names := slices.Sorted(maps.Keys(w.byName))
	found, err := admin.Metadata(kadm.WithAuthorizedOps(ctx), names...)
	for _, name := range names {
		if rights := found.Topics[name].AuthorizedOperations; slices.Contains(rights, kadm.OpDescribe) && !slices.Contains(rights, kadm.OpWrite) {
			return fmt.Errorf("%w The sink needs the right Write on topic %s; check its login", kerr.TopicAuthorizationFailed, name)
		}
	}
	return err
}
