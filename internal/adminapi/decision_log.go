package adminapi

import "errors"

// A LogMode is a mode of the log of decisions. As a flag's value it takes these names.
type LogMode string

// The modes.
const (
	// LogAuto is that of a new cluster. The log is then on from 32 stores, and off again below 24. It keeps slow stores from
	// delaying the checkpoint, and costs each commit a round and a sync of control, and capture half as much CPU again.
	// A few stores on quiet machines gain next to nothing for that. Switch it on in a smaller cluster too, if its
	// stores share their machines. See journal/the-logs-default.md.
	LogAuto LogMode = "auto"
	// LogOff has the checkpoint wait for every store.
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
	if given := LogMode(name); given != LogAuto && given != LogOff && given != LogShadow && given != LogOn {
		return errors.New("the modes of the log of decisions are auto, off, shadow and on")
	}
	*m = LogMode(name)
	return nil
}

// DecisionLog is the state of the log of decisions.
type DecisionLog struct {
	// Mode is the one in force, and so never LogAuto. Auto says that it follows the number of stores.
	Mode LogMode `json:"mode"`
	Auto bool    `json:"auto,omitempty"`
	// Suspended says that the log is too large to take new transactions, because nothing settles. That ends by itself.
	Suspended bool `json:"suspended,omitempty"`
	// Bytes is the memory that the answering node's copy takes.
	Bytes int `json:"bytes"`
	// WaitsFor has the addresses of the control nodes that may have the only copy of some stamps. Those commits are in doubt until they answer.
	WaitsFor []string `json:"waits_for,omitempty"`
}
