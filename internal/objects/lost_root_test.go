package objects

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestADirectoryThatHasGoneIsNeitherEmptyNorMadeAgain(t *testing.T) {
	root := filepath.Join(t.TempDir(), "backups")
	d := Directory(root)
	if err := errors.Join(d.Write(t.Context(), "log/1", nil), os.RemoveAll(root)); err != nil {
		t.Fatal(err)
	}
	_, listed := d.List(t.Context(), "log", "")
	_, spooled := d.Spool("slot")
	for call, err := range map[string]error{"List": listed, "Spool": spooled, "Write": d.Write(t.Context(), "log/2", nil)} {
		if !errors.As(err, new(RefusedError)) {
			t.Errorf("%s gave %v", call, err)
		}
	}
	if _, err := os.Stat(root); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory is there again: %v", err)
	}
}
