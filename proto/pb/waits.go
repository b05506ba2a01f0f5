package pb

import "strings"

// StoreWaits is the number of the steps that a store takes, and Waits that of all steps.
const StoreWaits, Waits = Wait_WAIT_LOCK + 1, Wait_WAIT_LEADER + 1

// Name returns the step as metrics and the status spell it.
func (w Wait) Name() string { return strings.ToLower(strings.TrimPrefix(w.String(), "WAIT_")) }
