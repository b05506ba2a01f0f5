package pb

// The values of FeedRequest.if_new, other than a timestamp.
const (
	IfNewNow      = "now"
	IfNewSnapshot = "snapshot"
	IfNewRolling  = "rolling"
)
