package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

func TestALogIsNotAdvisedToAcceptALoss(t *testing.T) {
	t.Parallel()
	err := explainGap(&client.DataLostError{Message: "add --accept-loss 1", Losses: []client.Loss{{ID: "1", Cause: "two disks failed"}}})
	text := err.Error()
	if !errors.As(err, new(*client.DataLostError)) || strings.Contains(text, "--accept-loss") || !strings.Contains(text, "two disks failed") || !strings.Contains(text, "another --name") {
		t.Errorf("the log ends with: %v", err)
	}
}
