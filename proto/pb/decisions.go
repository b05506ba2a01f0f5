package pb

import "strings"

// Logs reports whether the transaction with a start timestamp is logged.
func (l *DecisionLog) Logs(start uint64) bool {
	return l != nil && start > l.LoggedFrom && (l.LoggedUntil == 0 || start <= l.LoggedUntil)
}

// Name returns the mode as the command line and the status spell it.
func (m DecisionLog_Mode) Name() string {
	return strings.ToLower(strings.TrimPrefix(m.String(), "MODE_"))
}

// DecisionLogMode is the inverse of Name.
func DecisionLogMode(name string) DecisionLog_Mode {
	return DecisionLog_Mode(DecisionLog_Mode_value["MODE_"+strings.ToUpper(name)])
}
