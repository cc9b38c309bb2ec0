package isolation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A host has several overlays for one file system of the machine, and an overlay cannot rename a directory of its
// lower layer. Both yield an EXDEV that the machine would not.

func findMountID(path string) uint64 {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status); err != nil && path != "/" {
		return findMountID(filepath.Dir(path))
	}
	return status.Mnt_id
}

// HaveSameMount reports whether the machine has the directories of two absolute paths on one mount.
func HaveSameMount(firstPath, secondPath string) bool {
	return findMountID(filepath.Dir(firstPath)) == findMountID(filepath.Dir(secondPath))
}

// treeCopier copies within the root directory of a host.
type treeCopier struct {
	root *os.Root
	// size counts each entry as entrySize bytes more than it has.
	size int64
}

func (c *treeCopier) copyTree(source, target string) error {
	const maxSize, entrySize = 256 << 20, 4 << 10
	information, err := c.root.Lstat(source)
	if err != nil {
		return err
	}
	if c.size += information.Size() + entrySize; c.size > maxSize {
		return fmt.Errorf("it has over %d bytes", maxSize)
	}
	switch information.Mode().Type() { //nolint:exhaustive // the others are refused
	case fs.ModeSymlink:
		text, err := c.root.Readlink(source)
		return errors.Join(err, c.root.Symlink(text, target))
	case fs.ModeDir:
		entries, readErr := fs.ReadDir(c.root.FS(), source)
		err = errors.Join(readErr, c.root.Mkdir(target, 0o700))
		for index := 0; index < len(entries) && err == nil; index++ {
			err = c.copyTree(filepath.Join(source, entries[index].Name()), filepath.Join(target, entries[index].Name()))
		}
	case 0:
		content, readErr := c.root.ReadFile(source)
		err = errors.Join(readErr, c.root.WriteFile(target, content, 0o600))
	default:
		return fmt.Errorf("/%s is a special file", source)
	}
	if err != nil {
		return err
	}
	return errors.Join(c.root.Chmod(target, information.Mode()),
		c.root.Chtimes(target, information.ModTime(), information.ModTime()))
}

// RenameByCopy has the effect of renameat2 on files that no process has open. The paths are absolute below
// rootDirectory, and have no link before their last elements. errno is the result of the call unless err is set.
func RenameByCopy(rootDirectory, sourcePath, targetPath string, flags uint) (errno unix.Errno, err error) {
	const copyName = ".reprise-rename"
	root, err := os.OpenRoot(rootDirectory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	directory, err := root.Open("." + filepath.Dir(targetPath))
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	if _, err := root.Lstat(sourcePath[1:]); errors.As(err, &errno) {
		return errno, nil
	}
	copyPath := filepath.Join(filepath.Dir(targetPath), copyName)[1:]
	if err := (&treeCopier{root: root}).copyTree(sourcePath[1:], copyPath); err != nil {
		return 0, errors.Join(err, root.RemoveAll(copyPath))
	}
	number := int(directory.Fd())
	if errors.As(unix.Renameat2(number, copyName, number, filepath.Base(targetPath), flags), &errno) {
		return errno, root.RemoveAll(copyPath)
	}
	return 0, root.RemoveAll(sourcePath[1:])
}
