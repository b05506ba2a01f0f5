package webhook

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// An outbox holds one partition's last commit.
type outbox struct {
	objects objects.Store
	slot    string
}

func (o outbox) commits() objects.Sequence {
	return objects.Sequence{Store: o.objects, Directory: o.slot + "/commits/"}
}

func (o outbox) batches() string { return o.slot + "/batches/" }

// numberOf returns the commit that a file belongs to, or 0 if it is not ours.
func numberOf(name string) uint64 {
	digits, _, _ := strings.Cut(name, "-")
	if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
		return number
	}
	return 0
}

// last returns the zero commit if there is none.
func (o outbox) last(ctx context.Context) (c commit, _ error) {
	number, data, err := o.commits().Last(ctx, 0)
	if err != nil || number == 0 {
		return c, err
	}
	return o.decode(number, data)
}

// at returns the zero commit if that one has been removed.
func (o outbox) at(ctx context.Context, number uint64) (commit, error) {
	data, err := o.objects.Read(ctx, o.commits().Path(number))
	if errors.Is(err, fs.ErrNotExist) {
		return commit{}, nil
	} else if err != nil {
		return commit{}, err
	}
	return o.decode(number, data)
}

func (o outbox) decode(number uint64, data []byte) (c commit, _ error) {
	if json.Unmarshal(data, &c) != nil || c.Number != number || c.Progress.Version == 0 {
		return commit{}, damaged(o.commits().Path(number))
	}
	return c, nil
}

func damaged(path string) error {
	return sink.Fatal(fmt.Errorf("%s in the outbox is damaged; put it back, or start a sink with a new --name, which sends every key again", path))
}

// stage stores a batch for a commit that is yet to be made.
func (o outbox) stage(ctx context.Context, number, first uint64, lines []byte) (batch, error) {
	b := batch{File: fmt.Sprint(number, "-", rand.Text()), First: first, Checksum: xxhash.Sum64(lines)}
	return b, o.objects.Write(ctx, o.batches()+b.File, lines)
}

func (o outbox) read(ctx context.Context, b batch) ([]byte, error) {
	lines, err := o.objects.Read(ctx, o.batches()+b.File)
	if err == nil && xxhash.Sum64(lines) != b.Checksum {
		err = damaged(o.batches() + b.File)
	}
	return lines, err
}

// decide makes c the last commit, unless another copy has made one with its number, even if that has since been removed.
func (o outbox) decide(ctx context.Context, c commit) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	expect := func(number uint64) error {
		highest, err := o.commits().Highest(ctx, 0)
		if err == nil && highest != number {
			err = fmt.Errorf("the outbox is at commit %d, and this copy at %d", highest, number)
		}
		return err
	}
	if err := expect(c.Number - 1); err != nil { // An outbox that has been emptied or set back must be noticed too.
		return err
	}
	var staged []string
	for _, b := range c.Batches {
		staged = append(staged, o.batches()+b.File)
	}
	if err := objects.CheckPresent(ctx, o.objects, staged); err != nil {
		return err
	}
	if err := o.objects.Write(ctx, o.commits().Path(c.Number), data); err != nil {
		return err
	}
	return expect(c.Number)
}

// prune removes all that belongs only to the commits before c.
func (o outbox) prune(ctx context.Context, c commit) (err error) {
	for _, directory := range []string{o.commits().Directory, o.batches()} {
		names, listErr := o.objects.List(ctx, directory, "")
		for _, name := range names {
			if n := numberOf(name); 0 < n && n < c.Number && !slices.ContainsFunc(c.Batches, func(b batch) bool { return b.File == name }) {
				err = errors.Join(err, o.objects.Remove(ctx, directory+name))
			}
		}
		err = errors.Join(err, listErr)
	}
	return err
}
