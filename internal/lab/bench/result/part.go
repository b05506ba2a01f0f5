// Package result turns what a benchmark's processes recorded into a verdict and figures.
//
// Each process records a Part, on a clock of its own. Merge first checks that
// every consumer received exactly what the writers committed, and yields no
// figures otherwise. Where a record is lacking, its figures are marked so. Wherever clocks or sampling leave room for doubt, it
// takes the side that makes the lag longer.
//
// The package reads no clock and uses no network.
package result

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"os"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	formatVersion = 1
	maxPartBytes  = 1 << 30
	maxSeconds    = 7 * 24 * 3600
	maxGenerators = 10_000
	sampledWrites = 8000 // About so many writes of a run are to keys whose whole history is kept.
)

// FileSamples is the Plan.MaxSamples that keeps the file of a ten-minute run under 1 MB.
const FileSamples = 30_000

// Micros is a time on one process's clock, counted from the start of the run.
type Micros int64

// Second is one second.
const Second Micros = 1e6

// A Plan is what all processes of one run must agree on.
type Plan struct {
	Start   time.Time `json:"start"` // By the oracle's clock.
	Seconds int       `json:"seconds"`
	workload.Traffic
	Generators int `json:"generators"`
	// MaxSamples bounds each list of acknowledgements and checkpoints.
	MaxSamples int `json:"max_samples"`
}

// AckStride is the n for which the times of one commit in n are kept.
func (p Plan) AckStride() uint64 { return stride(p.Rate*p.Seconds/max(p.Generators, 1), p.MaxSamples) }

// ArrivalStride is the same for consumers. It is a multiple of AckStride.
func (p Plan) ArrivalStride() uint64 { return stride(p.Rate*p.Seconds, p.MaxSamples/2) }

func (p Plan) keyStride() uint64 { return stride(p.Rate*p.Seconds*p.WritesPerCommit(), sampledWrites) }

// stride returns the least power of two that thins n down to limit.
func stride(n, limit int) uint64 { return 1 << bits.Len(uint(max(n-1, 0)/max(limit, 1))) }

// Sampled picks one timestamp in stride, and the same ones in every process.
func Sampled(ts timestamp.TS, stride uint64) bool {
	x := uint64(ts) * 0x9e3779b97f4a7c15
	return ((x^x>>32)*0xbf58476d1ce4e5b9>>32)&(stride-1) == 0
}

// A Part is what one process recorded.
type Part struct {
	Version   int
	Plan      Plan
	Probes    []Probe
	Writers   []*Writer
	Consumers []*Consumer
	Usage     []Usage
	Windows   []Window
	Facts     []Fact
}

// A Probe is one request to the oracle, which handed TS out between the two times.
type Probe struct {
	Sent, Received Micros
	TS             timestamp.TS
}

// A Writer is the record of one load generator, or of some other source of commits.
type Writer struct {
	Generator int     // Its number, or -1 if it is not one of the plan's generators.
	Seconds   []Tally // From the start of the run.
	Acks      []Ack
	Ledger    *Ledger
	Messages  uint64
	Sequenced uint64 // Commits that took one call.
	Problem   string // Why the ledger cannot be trusted.
	// Unfinished counts the transactions that had no outcome when the writer gave up
	// on the cluster. Any of them may have committed, but only above CertainUpTo.
	Unfinished  int
	CertainUpTo timestamp.TS
	// Draft marks a record that was saved amid the run. The writer went on to commit more, above CertainUpTo.
	Draft bool
}

// A Tally counts transactions. Committed and Changes go by the time of the
// acknowledgement, the rest by the scheduled start.
type Tally struct {
	Offered    int `json:"offered"` // Meant to commit.
	Committed  int `json:"committed"`
	Changes    int `json:"changes"`
	Retried    int `json:"retried"`    // Started over at least once.
	Conflicted int `json:"conflicted"` // Gave up on conflicts.
	Evicted    int `json:"evicted"`    // Rolled back by someone else while alive, and started over.
	Unknown    int `json:"unknown"`    // Lost the answer to their commit, and settled it afterwards.
	Shed       int `json:"shed"`       // Never started, because too many were open or the generator fell too far behind.
	Aborted    int `json:"aborted"`    // Meant to roll back. They are not among the offered.
	Late       int `json:"late"`       // Started over 100 ms late, because the generator itself was slow.
	Refusals   int `json:"refusals"`   // Requests that a store refused as too busy.
	TimedOut   int `json:"timed_out"`  // Reached their deadline without their locks.
	Unfinished int `json:"unfinished"` // Still had no outcome when the run gave up.
	// Of skewed traffic: those offered that write none of the hottest keys, and how many of them committed.
	Cool          int `json:"avoiding_hot_keys"`
	CoolCommitted int `json:"avoiding_hot_keys_committed"`
}

func (t *Tally) add(o Tally) {
	t.Offered += o.Offered
	t.Committed += o.Committed
	t.Changes += o.Changes
	t.Retried += o.Retried
	t.Conflicted += o.Conflicted
	t.Evicted += o.Evicted
	t.Unknown += o.Unknown
	t.Shed += o.Shed
	t.Aborted += o.Aborted
	t.Late += o.Late
	t.Refusals += o.Refusals
	t.TimedOut += o.TimedOut
	t.Unfinished += o.Unfinished
	t.Cool += o.Cool
	t.CoolCommitted += o.CoolCommitted
}

// At returns the tally of the second that holds t.
func (w *Writer) At(t Micros) *Tally { return secondOf(&w.Seconds, t) }

func secondOf[T any](seconds *[]T, t Micros) *T {
	i := int(max(t, 0) / Second)
	for len(*seconds) <= i {
		*seconds = append(*seconds, *new(T))
	}
	return &(*seconds)[i]
}

// An Ack is the acknowledgement of a commit.
type Ack struct {
	At      Micros
	Latency Micros // Since the scheduled start.
	TS      timestamp.TS
}

// A Mark is the moment at which a consumer received something with a timestamp.
type Mark struct {
	At Micros
	TS timestamp.TS
}

// A Consumer is the record of one consumer, or of one partition of it.
type Consumer struct {
	Name  string
	Table string // If set, the only one read.
	// Apart keeps it out of "the worst consumer": it is meant to differ.
	Apart bool
	// Woke is when it began to read again after a stall, or 0.
	Woke Micros

	Checkpoints []Mark // Rising. The first is the starting point.
	Arrivals    []Mark // The last change of each sampled transaction.
	Received    []int  // Changes, in each second.
	Ledger      *Ledger
	Broken      string // The first broken promise that it saw.
	Problem     string // Why it stopped early.
}

// Usage is what all nodes of a role used in the time up to the end of one second.
type Usage struct {
	Second         int
	Covers         int // How many seconds.
	Role           string
	Nodes          int // That answered.
	CPUSeconds     float64
	MostCPUSeconds float64 // Of any one node.
	Bytes          float64 // Resident, in all.
	LargestBytes   float64
	Counters       map[string]float64 // By how much each rose.
}

// A Window is a named stretch of whole seconds, without its end.
type Window struct {
	Name string `json:"name"`
	From int    `json:"from_s"`
	To   int    `json:"to_s"`
}

// A Fact is one number that a scenario found out. Facts of one name add up.
type Fact struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Write encodes the part as compressed JSON.
func (p *Part) Write(w io.Writer) error {
	p.Version = formatVersion
	z := gzip.NewWriter(w)
	if err := json.NewEncoder(z).Encode(p); err != nil {
		return err
	}
	return z.Close()
}

// Save replaces a file with the part, so that the file is whole whenever the process may end.
func (p *Part) Save(path string) error {
	var encoded bytes.Buffer
	if err := p.Write(&encoded); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", encoded.Bytes(), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadPart decodes what Write wrote.
func ReadPart(r io.Reader) (*Part, error) {
	z, err := gzip.NewReader(r)
	if err != nil {
		return nil, fmt.Errorf("not a result file: %w", err)
	}
	var p Part
	if err := json.NewDecoder(io.LimitReader(z, maxPartBytes)).Decode(&p); err != nil {
		return nil, fmt.Errorf("not a result file: %w", err)
	}
	if p.Version != formatVersion {
		return nil, fmt.Errorf("the result file has format %d, and this binary reads %d; merge with the binary that ran the benchmark", p.Version, formatVersion)
	}
	return &p, nil
}
