package parquet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const ownerPath = "sink.json"

// An owner is the one sink that may write to a location. Readers take every
// manifest there, and a second sink's snapshot cannot say which of the first
// one's keys have since been deleted. They would stay in the current state for good.
type owner struct {
	Name       string `json:"name"`
	Partitions uint32 `json:"partitions"`
	Settings   string `json:"settings"`
}

// checkLocation refuses a location where a sink of another name has manifests.
func checkLocation(ctx context.Context, o objects.Store, name string) error {
	slots, err := o.List(ctx, "manifests", "")
	for _, slot := range slots {
		if other, _, _ := strings.Cut(slot, "."); other != name && other != "" { // A file manager may leave hidden files.
			return takenError(other)
		}
	}
	return err
}

// claimLocation settles a race between two sinks that both found the location
// empty, and holds all partitions of the winner to the same settings.
func (w *writer) claimLocation(ctx context.Context, p sink.Progress) error {
	want := owner{Name: w.session.Name, Partitions: w.session.Partition.Of, Settings: p.Settings}
	data, err := w.objects.Read(ctx, ownerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return w.createJSON(ctx, ownerPath, want) // If another comes first this fails, and the next attempt reads its file.
	} else if err != nil {
		return err
	}
	var got owner
	err = json.Unmarshal(data, &got)
	switch {
	case err != nil:
		return sink.Fatal(fmt.Errorf("read %s: %w", ownerPath, err))
	case got.Name != want.Name:
		return takenError(got.Name)
	case got != want:
		return sink.Fatal(fmt.Errorf("%s says that the location was loaded with [%s], not [%s]; use the old settings, or load a new location", ownerPath, got.Settings, want.Settings))
	}
	return nil
}

func takenError(by string) error {
	return sink.Fatal(fmt.Errorf("the location belongs to another sink, %q, whose deleted keys this one could not remove; "+
		"go on under that name, or load a new location", by))
}
