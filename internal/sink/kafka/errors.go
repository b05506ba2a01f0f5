package kafka

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// remedies has those of the protocol's errors that need a person, each with what to do unless the error says so.
// Being fenced is not one: a transaction that timed out looks the same, and the stored progress tells them apart.
var remedies = map[*kerr.Error]string{
	kerr.SaslAuthenticationFailed:           "",
	kerr.TopicAuthorizationFailed:           "",
	kerr.TransactionalIDAuthorizationFailed: "",
	kerr.ClusterAuthorizationFailed:         "",
	kerr.InvalidTopicException:              "",
	kerr.InvalidTransactionTimeout:          "",
	kerr.PolicyViolation:                    "",
	kerr.InvalidConfig:                      "",
	kerr.InvalidPartitions:                  "",
	kerr.UnsupportedSaslMechanism:           "; log in with one of the brokers' sasl.enabled.mechanisms",
	kerr.IllegalSaslState:                   "; check that the listener in --brokers takes a login",
	kerr.UnsupportedCompressionType:         "; choose another --compression",
	kerr.UnsupportedForMessageFormat:        "; transactions need a message.format.version of at least 0.11",
	kerr.UnsupportedVersion:                 "; the sink needs brokers that have transactions",
	kerr.InvalidRequiredAcks:                "; the brokers must let a producer wait for all replicas",
	kerr.PrincipalDeserializationFailure:    "; check the brokers' principal.builder.class, or create the topics yourself",
	kerr.InvalidRecord:                      "; turn off the brokers' validation of that topic's records",
}

// classify makes those errors fatal.
func classify(err error) error {
	for fatal, remedy := range remedies {
		if errors.Is(err, fatal) {
			return sink.Fatal(fmt.Errorf("%w%s", err, remedy))
		}
	}
	return err
}

// A batchLimit is the most that a topic takes at once.
type batchLimit struct {
	bytes   int
	setting string
}

// batchLimit returns the lower of a topic's two. A hosted service may not show the size of its segments.
func (s settings) batchLimit() (batchLimit, error) {
	message, err := strconv.Atoi(s["max.message.bytes"])
	if segment, hidden := strconv.Atoi(s["segment.bytes"]); hidden == nil && segment < message {
		return batchLimit{segment, "segment.bytes"}, err
	}
	return batchLimit{message, "max.message.bytes"}, err
}

// exceededSetting returns the limit of a topic for which a batch was too large, or "" for any other error.
func exceededSetting(err error) string {
	switch {
	case errors.Is(err, kerr.MessageTooLarge):
		return "max.message.bytes"
	case errors.Is(err, kerr.RecordListTooLarge):
		return "segment.bytes"
	}
	return ""
}
