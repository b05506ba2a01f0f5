package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

// A Sequence is a directory of files that are numbered from 1. Since a file is created only if absent,
// writers can decide by it who goes next. They may remove all but the last.
type Sequence struct {
	Store     Store
	Directory string // Ends in a slash.
	Suffix    string
}

func (s Sequence) name(number uint64) string { return fmt.Sprintf("%020d%s", number, s.Suffix) }

// Path returns that of a file, in the Store.
func (s Sequence) Path(number uint64) string { return s.Directory + s.name(number) }

// Numbers returns those that lie above a number, in order.
func (s Sequence) Numbers(ctx context.Context, above uint64) (numbers []uint64, _ error) {
	names, err := s.Store.List(ctx, s.Directory, s.name(above))
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, s.Suffix), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Highest returns the last number, or zero if none lies above the one given.
func (s Sequence) Highest(ctx context.Context, above uint64) (uint64, error) {
	numbers, err := s.Numbers(ctx, above)
	return slices.Max(append(numbers, 0)), err
}

// Last is Highest, with that file's content.
func (s Sequence) Last(ctx context.Context, above uint64) (uint64, []byte, error) {
	for previous := uint64(0); ; {
		number, err := s.Highest(ctx, above)
		if err != nil || number == 0 {
			return 0, nil, err
		}
		data, err := s.Store.Read(ctx, s.Path(number))
		if !errors.Is(err, fs.ErrNotExist) || number <= previous {
			return number, data, err
		}
		previous = number // A writer has gone on, and has removed it.
	}
}
