package store

// Three files in the root of a data directory say whether it is a whole copy. None is needed to open it.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/storage/storerpc"
)

const (
	// manifestName is the last file of a backup. The first store that starts in the directory deletes it.
	manifestName = "backup.json"
	// backupMarkerName is the first file of a backup, and is deleted with the manifest.
	backupMarkerName = "backup.started"
	// runningMarkerName exists while a store runs. It holds its own inode number and creation time, which a copy does not keep.
	runningMarkerName = "running"
)

// BackupManifest describes a finished backup.
type BackupManifest struct {
	Version   int       `json:"version"`
	GroupName string    `json:"group"`
	StoreName string    `json:"store"`
	StartTime time.Time `json:"start_time"`
	// IsVerified says that a second store was compared, so that the backup has all that its group had saved at StartTime.
	IsVerified  bool   `json:"verified"`
	ObjectCount int    `json:"object_count"`
	StoredBytes uint64 `json:"stored_bytes"`
	// FileSizes is by relative path, and is set only in the file.
	FileSizes map[string]int64 `json:"file_sizes,omitempty"`
}

func markBackup(directory string) error {
	return atomicfile.WriteFile(filepath.Join(directory, backupMarkerName), nil, 0o600)
}

func writeBackupManifest(directory string, manifest BackupManifest) error {
	manifest.FileSizes = map[string]int64{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			manifest.FileSizes[path] = info.Size()
		}
		return err
	})
	if err != nil {
		return err
	}
	content, _ := json.MarshalIndent(manifest, "", "  ") // cannot fail for this type
	return atomicfile.WriteFile(filepath.Join(directory, manifestName), append(content, '\n'), 0o600)
}

// checkBackupGroup refuses the backup of another group of the fleet, whose objects and history the peers would copy for good.
func checkBackupGroup(options Options) error {
	var manifest BackupManifest
	content, _ := os.ReadFile(filepath.Join(options.Directory, manifestName))
	_ = json.Unmarshal(content, &manifest) // checkCopy reports an absent or damaged manifest
	own, isFound := storerpc.FindGroupOfStore(options.Groups, options.Name)
	isSource := func(group storerpc.Group) bool { return group.Name == manifest.GroupName }
	if !isFound || isSource(own) || !slices.ContainsFunc(options.Groups, isSource) {
		return nil
	}
	return fmt.Errorf("directory %s is a backup of group %q, but store %s is in group %q: replace it by that group's backup",
		options.Directory, manifest.GroupName, options.Name, own.Name)
}

// checkCopy returns an error if directory is a copy that may lack a part of its original. It precedes the recovery.
func checkCopy(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, manifestName))
	if err == nil {
		return checkManifest(directory, content)
	}
	if _, err := os.Stat(filepath.Join(directory, backupMarkerName)); err == nil {
		return errors.New("the backup has no manifest, so it was not finished or not copied in full")
	}
	if nested, _ := fs.Glob(os.DirFS(directory), "*/"+manifestName); len(nested) > 0 {
		return fmt.Errorf("its subdirectory %q is a backup, whose content a store reads only in the data directory itself",
			filepath.Dir(nested[0]))
	}
	path := filepath.Join(directory, runningMarkerName)
	if identity, _ := os.ReadFile(path); len(identity) > 0 && string(identity) != getFileIdentity(path) {
		return errors.New("it has no manifest, and was copied file by file from a store that had not been stopped")
	}
	return nil
}

func checkManifest(directory string, content []byte) error {
	var manifest BackupManifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return fmt.Errorf("its manifest is damaged: %w", err)
	}
	for path, expectedSize := range manifest.FileSizes {
		info, err := os.Stat(filepath.Join(directory, path))
		if err != nil || info.Size() < expectedSize {
			return fmt.Errorf("the file %q is missing or has fewer than the %d bytes in its manifest", path, expectedSize)
		}
	}
	return nil
}

// getFileIdentity returns "" after an error.
func getFileIdentity(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d %d.%09d\n", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}

// markRunning follows checkCopy. It ignores errors, since a store must start on a full disk.
func markRunning(directory string) {
	for _, name := range []string{backupMarkerName, manifestName, runningMarkerName} {
		_ = os.Remove(filepath.Join(directory, name))
	}
	path := filepath.Join(directory, runningMarkerName)
	_ = os.WriteFile(path, nil, 0o600)
	_ = os.WriteFile(path, []byte(getFileIdentity(path)), 0o600)
}

func markStopped(directory string) {
	_ = os.Remove(filepath.Join(directory, runningMarkerName)) // at worst a copy gets a warning
}
