package storetest

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// AgeFiles moves the modification time of the stopped store's files that match pattern back by duration.
func (c *Cluster) AgeFiles(index int, pattern string, duration time.Duration) {
	if c.isSimulated {
		c.nodes[index].disk.ageFiles(pattern, duration)
		return
	}
	paths, err := filepath.Glob(filepath.Join(c.GetDirectory(index), pattern))
	c.requireSuccess(err)
	for _, path := range paths {
		status, err := os.Stat(path)
		c.requireSuccess(err)
		c.requireSuccess(os.Chtimes(path, time.Time{}, status.ModTime().Add(-duration)))
	}
}

// CopyStore returns a new directory with a copy of the stopped store's files.
func (c *Cluster) CopyStore(index int) (backupDirectory string) {
	backupDirectory = filepath.Join(c.test.TempDir(), "backup")
	if !c.isSimulated {
		c.requireSuccess(os.CopyFS(backupDirectory, os.DirFS(c.GetDirectory(index))))
		return backupDirectory
	}
	for name, file := range c.nodes[index].disk.Clone().visible {
		path := filepath.Join(backupDirectory, name)
		c.requireSuccess(os.MkdirAll(filepath.Dir(path), 0o700))
		c.requireSuccess(os.WriteFile(path, file.cache, 0o600))
	}
	return backupDirectory
}

// RestoreStore stops a store, and replaces its files with copies of those in backupDirectory.
func (c *Cluster) RestoreStore(index int, backupDirectory string) {
	c.EraseStore(index)
	backup := os.DirFS(backupDirectory)
	if !c.isSimulated {
		c.requireSuccess(os.CopyFS(c.GetDirectory(index), backup))
		return
	}
	c.requireSuccess(fs.WalkDir(backup, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := fs.ReadFile(backup, name)
		if err != nil {
			return err
		}
		return c.nodes[index].disk.WriteAt(name, contents, 0)
	}))
}
