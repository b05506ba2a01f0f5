package sequence

import "fmt"

// A Protocol is a way to commit. As a flag's value it takes these names.
type Protocol string

// The protocols.
const (
	TwoPhase  Protocol = "two-phase"
	Sequenced Protocol = "sequenced"

	// DefaultProtocol is what control tells writers to use, unless it is told otherwise. Sequenced commits have the lower
	// checkpoint lag, and two-phase commits take less CPU. See journal/the-default-commit-protocol.md.
	DefaultProtocol = Sequenced
)

// ProtocolSetting is the name under which PD's LoadGlobalConfig gives the protocol that writers are to use.
const ProtocolSetting = "commit"

func (p Protocol) String() string { return string(p) }

// Type implements pflag.Value.
func (Protocol) Type() string { return "protocol" }

// Set implements pflag.Value.
func (p *Protocol) Set(name string) error {
	if given := Protocol(name); given != TwoPhase && given != Sequenced {
		return fmt.Errorf("the commit protocols are %s and %s", Sequenced, TwoPhase)
	}
	*p = Protocol(name)
	return nil
}
