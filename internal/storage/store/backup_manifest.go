package store

// A few files of a data directory say whether it is a whole copy, and of which group. None is needed to open it.

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/storage/storerpc"
)

const (
	// manifestName is the last file of a backup. The first store that starts in the directory deletes it.
	manifestName = "backup.json"
	// backupMarkerName is the first file of a backup, and is deleted with the manifest. Each directory of objects has one too, since a copy may end anywhere.
	backupMarkerName = "backup.started"
	// runningMarkerName exists while a store runs. It holds its own inode number and creation time, which a copy does not keep.
	runningMarkerName = "running"
	// copyWarningName holds the error of checkCopy until an operator deletes it.
	copyWarningName = "copy.warning"
	// storeMarkerPrefix and the name of a store name an empty file, which says that the store has started in the directory.
	storeMarkerPrefix = "started-by-"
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
	// FileChecksums has the CRC-32C of each of those files. The manifests of earlier releases lack it.
	FileChecksums map[string]uint32 `json:"file_checksums,omitempty"`
	// FleetGroupNames are the names of all groups of the fleet.
	FleetGroupNames []string `json:"fleet_groups,omitempty"`
}

// computeChecksum returns the CRC-32C of the first size bytes of a file.
func computeChecksum(path string, size int64) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	digest := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err = io.CopyN(digest, file, size)
	return digest.Sum32(), err
}

func listBackupMarkers() []string {
	paths := []string{backupMarkerName}
	for _, directory := range listDataDirectories() {
		if strings.HasPrefix(directory, "objects") {
			paths = append(paths, filepath.Join(directory, backupMarkerName))
		}
	}
	return paths
}

// markBackup creates the files at the relative paths.
func markBackup(directory string, paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, atomicfile.WriteFile(filepath.Join(directory, path), nil, 0o600))
	}
	return err
}

func writeBackupManifest(directory string, manifest BackupManifest) error {
	if err := markBackup(directory, listBackupMarkers()...); err != nil {
		return err
	}
	manifest.FileSizes, manifest.FileChecksums = map[string]int64{}, map[string]uint32{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			manifest.FileSizes[path] = info.Size()
			manifest.FileChecksums[path], err = computeChecksum(filepath.Join(directory, path), info.Size())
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
	// The store's file need not name the groups that were added later.
	others := slices.DeleteFunc(slices.Concat(options.Groups, options.FormerGroups), own.IsSameGroup)
	for _, group := range others { // a snapshot has no manifest
		for _, other := range group.Stores {
			if _, err := os.Stat(filepath.Join(options.Directory, storeMarkerPrefix+other.Name)); err == nil && !own.HasStore(other.Name) {
				manifest.GroupName = group.Name
			}
		}
	}
	isSameFleet := slices.ContainsFunc(others, isSource) || slices.Contains(manifest.FleetGroupNames, own.Name)
	if !isFound || isSource(own) || !isSameFleet {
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
	for _, path := range listBackupMarkers() {
		if _, err := os.Stat(filepath.Join(directory, path)); err == nil {
			return errors.New("the backup has no manifest, so it was not finished or not copied in full")
		}
	}
	if nested := findNestedBackup(directory); nested != "" {
		return fmt.Errorf("its subdirectory %q is a backup, whose content a store reads only in the data directory itself", nested)
	}
	path := filepath.Join(directory, runningMarkerName)
	// Earlier releases did not sync the marker, so a power loss may have left any content.
	if identity, _ := os.ReadFile(path); isFileIdentity(string(identity)) && string(identity) != getFileIdentity(path) {
		return errors.New("it has no manifest, and was copied file by file from a store that had not been stopped")
	}
	return nil
}

// findNestedBackup returns the relative path of a backup that was copied with its own directory, or also with the one for all groups, or "".
func findNestedBackup(directory string) string {
	entries, _ := os.ReadDir(directory) // the recovery reports an error
	for _, entry := range entries {
		if slices.Contains(listDataDirectories(), entry.Name()) {
			continue
		}
		for _, pattern := range []string{manifestName, "*/" + manifestName} {
			if nested, _ := fs.Glob(os.DirFS(filepath.Join(directory, entry.Name())), pattern); len(nested) > 0 {
				return filepath.Join(entry.Name(), filepath.Dir(nested[0]))
			}
		}
	}
	return ""
}

// loadCopyWarning returns the error of checkCopy at this start or an earlier one, or "". It ignores write errors, as markRunning does.
func loadCopyWarning(directory string) string {
	path := filepath.Join(directory, copyWarningName)
	if err := checkCopy(directory); err != nil {
		_ = atomicfile.WriteFile(path, []byte(err.Error()), 0o600)
		return err.Error()
	}
	content, _ := os.ReadFile(path)
	return string(content)
}

func checkManifest(directory string, content []byte) error {
	var manifest BackupManifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return fmt.Errorf("its manifest is damaged: %w", err)
	}
	if err := manifest.checkFiles(directory); err != nil || manifest.IsVerified {
		return err
	}
	return fmt.Errorf("the backup of %s was not compared with a second store", manifest.StoreName)
}

func (m *BackupManifest) checkFiles(directory string) error {
	for path, expectedSize := range m.FileSizes {
		info, err := os.Stat(filepath.Join(directory, path))
		if err != nil || info.Size() < expectedSize {
			return fmt.Errorf("the file %q is missing or has fewer than the %d bytes in its manifest", path, expectedSize)
		}
		if expected, isListed := m.FileChecksums[path]; isListed {
			if actual, err := computeChecksum(filepath.Join(directory, path), expectedSize); err != nil || actual != expected {
				return fmt.Errorf("the file %q is damaged: it is unreadable or lacks the checksum in its manifest", path)
			}
		}
	}
	return nil
}

// isFileIdentity reports whether text is a complete result of getFileIdentity.
func isFileIdentity(text string) bool { return strings.TrimLeft(text, "0123456789 .") == "\n" }

// getFileIdentity returns "" after an error.
func getFileIdentity(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d %d.%09d\n", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}

// syncCopiedFiles syncs everything in directory, which is the root of disk. The recovery takes a file for durable
// if its content says so, and that is false for a copy that the kernel has not written yet.
func syncCopiedFiles(disk Disk, directory string) error {
	var syncs errgroup.Group
	syncs.SetLimit(loadConcurrency)
	_ = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error { // the recovery reports what is unreadable
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			syncs.Go(func() error {
				if err := disk.Sync(path); !errors.Is(err, fs.ErrPermission) { // as for lost+found
					return err
				}
				return nil
			})
		}
		return nil
	})
	return syncs.Wait()
}

// markRunning follows checkCopy. It ignores errors, since a store must start on a full disk.
func markRunning(directory, storeName string) {
	_ = os.WriteFile(filepath.Join(directory, storeMarkerPrefix+storeName), nil, 0o600)
	for _, name := range append(listBackupMarkers(), manifestName, runningMarkerName) {
		_ = os.Remove(filepath.Join(directory, name))
	}
	path := filepath.Join(directory, runningMarkerName)
	_ = atomicfile.WriteWith(path, 0o600, func(file *os.File) error {
		_, err := file.WriteString(getFileIdentity(file.Name())) // the rename preserves it
		return err
	})
}

func markStopped(directory string) {
	_ = os.Remove(filepath.Join(directory, runningMarkerName)) // at worst a copy gets a warning
}
