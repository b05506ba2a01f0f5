package parquet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

var (
	dayName  = regexp.MustCompile(`^\d{4}-\d\d-\d\d$`)
	hourName = regexp.MustCompile(`^\d\d$`)
	// fileName finds the slot, the sink's name within that, and the manifest's number.
	fileName = regexp.MustCompile(`^(([\w-]+)\.\d+)-(\d+)-\w+\.parquet$`)
)

// checkStrays refuses files that have outlasted their manifests, of which last is the highest that is left.
// The sink would write their rows again, and a reader of tables/ would find them twice.
func (d *Destination) checkStrays(ctx context.Context, s sink.Session, last uint64, checkpoint client.Timestamp) error {
	for _, l := range d.layouts {
		directories, err := d.hoursSince(ctx, l, checkpoint)
		if err != nil {
			return err
		}
		for _, directory := range append(directories, l.directory+snapshotDirectory) {
			names, err := d.objects.List(ctx, directory, "")
			if err != nil {
				return err
			}
			for _, name := range names {
				found := fileName.FindStringSubmatch(name)
				if found == nil {
					continue
				}
				switch number, _ := strconv.ParseUint(found[3], 10, 64); {
				case found[2] != s.Name:
					return takenError(found[2])
				case found[1] == s.Slot() && number > last:
					return d.checkOvertaken(ctx, s.Slot(), last, directory+name)
				}
			}
		}
	}
	return nil
}

// hoursSince returns those of a table's directories that may have changes above a checkpoint.
func (d *Destination) hoursSince(ctx context.Context, l *layout, checkpoint client.Timestamp) (directories []string, _ error) {
	first := l.directory + checkpoint.Time().Format(hourDirectory)
	days, err := d.objects.List(ctx, l.directory+changesDirectory, "")
	for _, day := range days {
		parent := l.directory + changesDirectory + day + "/"
		if !dayName.MatchString(day) || parent+"23/" < first {
			continue
		}
		hours, err := d.objects.List(ctx, parent, "")
		if err != nil {
			return nil, err
		}
		for _, hour := range hours {
			if directory := parent + hour + "/"; hourName.MatchString(hour) && directory >= first {
				directories = append(directories, directory)
			}
		}
	}
	return directories, err
}

// checkOvertaken excuses a file of a manifest after last if another copy has committed meanwhile. This copy's commit will then fail.
func (d *Destination) checkOvertaken(ctx context.Context, slot string, last uint64, file string) error {
	// In this order, since a manifest is in place before it leaves staging.
	for _, next := range []string{stagedManifestPath(slot, last+1), manifestPath(slot, last+1)} {
		if _, err := d.objects.Read(ctx, next); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return sink.Fatal(fmt.Errorf("%s has outlasted its manifest, so the sink would write its rows a second time; put the manifests back, "+
		"or delete each file under tables/ that is called %s-N-*.parquet with N above %d, or load a new location", file, slot, last))
}
