package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// trimPageCache drops files under dir from the page cache, at random, until what is left of them and the
// process's own memory fit in limit. It returns what the two took before. Unlike a control
// group it needs no privilege, and it is harsher, since it does not spare the pages that are used most.
func trimPageCache(pid int, dir string, limit int64) (used int64, _ error) {
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) == nil && system.Type == unix.TMPFS_MAGIC {
		return 0, errors.New("the stores' files are on a RAM disk")
	}
	page := int64(os.Getpagesize())
	var size, resident int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // A store that is down takes none.
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	var paths []string
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil // Files come and go.
	})
	rand.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	used = resident * page
	for _, path := range paths {
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		var pages unix.Cachestat_t
		err = unix.Cachestat(uint(fd), &unix.CachestatRange{}, &pages, 0)
		if used += int64(pages.Cache) * page; used > limit && pages.Cache > 0 && pages.Dirty == 0 {
			err = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		}
		if err = errors.Join(err, unix.Close(fd)); err != nil {
			return 0, fmt.Errorf("the page cache cannot be examined, which takes Linux 6.5: %w", err)
		}
	}
	return used, nil
}
