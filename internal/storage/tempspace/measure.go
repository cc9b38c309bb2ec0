package tempspace

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// fileSizes has the allocated bytes of files on one file system, by inode number.
type fileSizes map[uint64]uint64

func (s fileSizes) addFile(status *unix.Stat_t) { s[status.Ino] = uint64(status.Blocks) * 512 }

func (s fileSizes) sumSizes() (totalBytes uint64) {
	for _, size := range s {
		totalBytes += size
	}
	return totalBytes
}

// measureTasks returns the bytes of each task's files, and of all files without counting one twice.
// It ignores errors: a file or a process may disappear at any time.
func measureTasks(directory string, tasks []*Task) (sizes map[*Task]uint64, totalBytes uint64) {
	var root unix.Stat_t
	_ = unix.Stat(filepath.Dir(directory), &root)
	named := fileSizes{}
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var status unix.Stat_t
		if err == nil && entry.Type().IsRegular() && unix.Lstat(path, &status) == nil {
			named.addFile(&status)
		}
		return nil
	})
	sizes, all := map[*Task]uint64{}, maps.Clone(named)
	for _, task := range tasks {
		own := named
		if processID := task.processID.Load(); processID != 0 {
			own = measureOpenFiles(processID, root.Dev, named)
			maps.Copy(all, own)
		}
		sizes[task] = own.sumSizes()
	}
	return sizes, all.sumSizes()
}

// measureOpenFiles returns the open files of a process on device that are unlinked or among named.
func measureOpenFiles(processID int64, device uint64, named fileSizes) fileSizes {
	open, directory := fileSizes{}, fmt.Sprintf("/proc/%d/fd/", processID)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		var status unix.Stat_t
		if unix.Stat(directory+entry.Name(), &status) != nil || status.Dev != device {
			continue
		}
		if _, isNamed := named[status.Ino]; isNamed || status.Nlink == 0 {
			open.addFile(&status)
		}
	}
	return open
}
