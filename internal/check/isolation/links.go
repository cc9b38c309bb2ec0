package isolation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// resolveInRoot follows the links of path as a process in root would, and returns "" if that fails.
func resolveInRoot(root *os.File, path string) string {
	descriptor, err := unix.Openat2(int(root.Fd()), path,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	resolved, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor)) // the descriptor is open
	return filepath.Join("/", strings.TrimPrefix(resolved, root.Name()))
}

// RedirectLinks lets a process with another root directory follow the absolute links of a host to usedPaths. Each such
// link in a directory above one of them becomes relative. Other links keep their text, which an assertion may compare.
func RedirectLinks(stageDirectory, hostName string, usedPaths map[string]bool) error {
	root, err := os.Open(ResolvePath(GetRootDirectory(stageDirectory, hostName)))
	if err != nil {
		return err
	}
	defer root.Close()
	isVisited, isUsed := map[string]bool{}, map[string]bool{"/": true}
	pendingDirectories := []string{"/"}
	addUsedPath := func(path string) {
		for ; !isVisited[path] && !IsKernelPath(path); path = filepath.Dir(path) {
			isVisited[path] = true
			if resolved := resolveInRoot(root, path); resolved != "" && !isUsed[resolved] {
				isUsed[resolved], pendingDirectories = true, append(pendingDirectories, resolved)
			}
		}
	}
	for path := range usedPaths {
		addUsedPath(path)
	}
	relativeTargets := map[string]string{}
	for ; len(pendingDirectories) > 0; pendingDirectories = pendingDirectories[1:] {
		directory := pendingDirectories[0]
		entries, _ := os.ReadDir(root.Name() + directory) // most are files
		for _, entry := range entries {
			if entry.Type() != fs.ModeSymlink {
				continue
			}
			link := filepath.Join(directory, entry.Name())
			target, _ := os.Readlink(root.Name() + link) // no script runs any more
			// A target that is absent here may exist on the machine.
			if !isUsed[resolveInRoot(root, link)] && !isVisited[filepath.Clean(target)] {
				continue
			}
			if filepath.IsAbs(target) {
				relativeTargets[link] = strings.Repeat("../", strings.Count(link, "/")-1) + "." + target
			} else {
				target = filepath.Join(directory, target)
			}
			addUsedPath(filepath.Clean(target)) // the target may be a link too
		}
	}
	for link, target := range relativeTargets {
		replacement := filepath.Join(stageDirectory, "link")
		if err := errors.Join(os.Symlink(target, replacement), mountLink(replacement, root.Name()+link),
			os.Remove(replacement)); err != nil {
			return fmt.Errorf("redirect the link %s: %w", link, err)
		}
	}
	return nil
}

// mountLink covers one link by another. The caller may not be able to replace a link of another user.
func mountLink(sourcePath, targetPath string) error {
	tree, err := unix.OpenTree(unix.AT_FDCWD, sourcePath,
		unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_SYMLINK_NOFOLLOW)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	return unix.MoveMount(tree, "", unix.AT_FDCWD, targetPath, unix.MOVE_MOUNT_F_EMPTY_PATH)
}
