package objects

import (
	"context"
	"fmt"
	"path"
	"slices"
)

// CheckPresent fails unless some files, which lie in one directory, are all there. A writer calls it before it
// refers to files that it has written, since those may have gone to the mount point of a file system that was not mounted.
func CheckPresent(ctx context.Context, s Store, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	dir, lowest := path.Split(slices.Min(paths))
	names, err := s.List(ctx, dir, lowest[:len(lowest)-1])
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, p := range paths {
		if _, found := slices.BinarySearch(names, path.Base(p)); !found {
			return fmt.Errorf("%s was written, and is not there now; the location may have been unmounted meanwhile", p)
		}
	}
	return nil
}
