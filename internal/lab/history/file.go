package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// formatVersion changes when an old file would be misread.
const formatVersion = 1

// A line is one line of a file, with one field set. The first has Version and
// the header; the last has End, so that a file cut short is never checked.
type line struct {
	Version    int         `json:",omitzero"`
	Header     *History    `json:",omitzero"`
	Txn        *Txn        `json:",omitzero"`
	Read       *Read       `json:",omitzero"`
	Stamp      *Stamp      `json:",omitzero"`
	Conn       *Conn       `json:",omitzero"`
	Ack        *Ack        `json:",omitzero"`
	Horizon    *Horizon    `json:",omitzero"`
	Collection *Collection `json:",omitzero"`
	Audit      *Audit      `json:",omitzero"`
	Goal       *Goal       `json:",omitzero"`
	Fault      *Fault      `json:",omitzero"`
	Forgery    *Forgery    `json:",omitzero"`
	Pulse      *Pulse      `json:",omitzero"`
	Strain     *Strain     `json:",omitzero"`
	Phase      *Phase      `json:",omitzero"`
	Position   *Position   `json:",omitzero"`
	End        bool        `json:",omitzero"`
}

// Encode writes h as JSON lines.
func (h *History) Encode(w io.Writer) error {
	lines := []line{{Version: formatVersion, Header: h}}
	lines = wrap(lines, h.Faults, func(r *Fault) line { return line{Fault: r} })
	lines = wrap(lines, h.Txns, func(r *Txn) line { return line{Txn: r} })
	lines = wrap(lines, h.Reads, func(r *Read) line { return line{Read: r} })
	lines = wrap(lines, h.Stamps, func(r *Stamp) line { return line{Stamp: r} })
	lines = wrap(lines, h.Conns, func(r *Conn) line { return line{Conn: r} })
	lines = wrap(lines, h.Acks, func(r *Ack) line { return line{Ack: r} })
	lines = wrap(lines, h.Horizons, func(r *Horizon) line { return line{Horizon: r} })
	lines = wrap(lines, h.Collections, func(r *Collection) line { return line{Collection: r} })
	lines = wrap(lines, h.Audits, func(r *Audit) line { return line{Audit: r} })
	lines = wrap(lines, h.Goals, func(r *Goal) line { return line{Goal: r} })
	lines = wrap(lines, h.Forgeries, func(r *Forgery) line { return line{Forgery: r} })
	lines = wrap(lines, h.Pulses, func(r *Pulse) line { return line{Pulse: r} })
	lines = wrap(lines, h.Strains, func(r *Strain) line { return line{Strain: r} })
	lines = wrap(lines, h.Phases, func(r *Phase) line { return line{Phase: r} })
	lines = wrap(lines, h.Positions, func(r *Position) line { return line{Position: r} })
	out := json.NewEncoder(w)
	for _, l := range append(lines, line{End: true}) {
		if err := out.Encode(l); err != nil {
			return err
		}
	}
	return nil
}

func wrap[R any](lines []line, records []R, asLine func(*R) line) []line {
	for i := range records {
		lines = append(lines, asLine(&records[i]))
	}
	return lines
}

// Decode reads what Encode wrote.
func Decode(r io.Reader) (*History, error) {
	in := json.NewDecoder(r)
	in.DisallowUnknownFields()
	var first line
	if err := in.Decode(&first); err != nil {
		return nil, fmt.Errorf("not a history: %w", err)
	}
	if first.Version != formatVersion || first.Header == nil {
		return nil, fmt.Errorf("the history has format version %d and this build reads %d; "+
			"check it with the build that recorded it", first.Version, formatVersion)
	}
	h := first.Header
	for {
		var l line
		if err := in.Decode(&l); err != nil {
			return nil, fmt.Errorf("the history is damaged or cut short: %w", err)
		}
		if l.End {
			return h, nil
		}
		unwrap(&h.Faults, l.Fault)
		unwrap(&h.Txns, l.Txn)
		unwrap(&h.Reads, l.Read)
		unwrap(&h.Stamps, l.Stamp)
		unwrap(&h.Conns, l.Conn)
		unwrap(&h.Acks, l.Ack)
		unwrap(&h.Horizons, l.Horizon)
		unwrap(&h.Collections, l.Collection)
		unwrap(&h.Audits, l.Audit)
		unwrap(&h.Goals, l.Goal)
		unwrap(&h.Forgeries, l.Forgery)
		unwrap(&h.Pulses, l.Pulse)
		unwrap(&h.Strains, l.Strain)
		unwrap(&h.Phases, l.Phase)
		unwrap(&h.Positions, l.Position)
	}
}

func unwrap[R any](records *[]R, r *R) {
	if r != nil {
		*records = append(*records, *r)
	}
}

// Save writes h to a gzipped file, which zgrep and jq can read.
func (h *History) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed) // Fails only for a bad level.
	return errors.Join(h.Encode(z), z.Close(), f.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, fmt.Errorf("%s: not a history: %w", path, err)
	}
	h, err := Decode(z)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}
