package adminapi

import "errors"

// A LogMode is a mode of the log of decisions. As a flag's value it takes these names.
type LogMode string

// The modes.
const (
	// LogOff is that of a new cluster. The log keeps the checkpoint fresh while stores stall, and costs each commit a
	// round and a sync of control. It is not the default until fault tests and a run on 400 stores have shown no difference
	// in shadow. Switch it on where stores share their machines. See journal/the-log-of-decisions.md.
	LogOff LogMode = "off"
	// LogShadow logs and joins the decisions, but only compares the result with what the stores send.
	LogShadow LogMode = "shadow"
	// LogOn also lets them move the checkpoint.
	LogOn LogMode = "on"
)

func (m LogMode) String() string { return string(m) }

// Type implements pflag.Value.
func (LogMode) Type() string { return "mode" }

// Set implements pflag.Value.
func (m *LogMode) Set(name string) error {
	if given := LogMode(name); given != LogOff && given != LogShadow && given != LogOn {
		return errors.New("the modes of the log of decisions are off, shadow and on")
	}
	*m = LogMode(name)
	return nil
}

// DecisionLog is the state of the log of decisions.
type DecisionLog struct {
	Mode LogMode `json:"mode"`
	// Suspended says that the log is too large to take new transactions, because nothing settles. That ends by itself.
	Suspended bool `json:"suspended,omitempty"`
	// Bytes is the memory that the answering node's copy takes.
	Bytes int `json:"bytes"`
}
