package store

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
)

// BackupReader reads the result of WriteBackup, and changes none of its files. It is safe for concurrent use.
type BackupReader struct {
	Manifest BackupManifest
	replica  *repository
}

// IsBackup reports whether directory has the manifest of a backup.
func IsBackup(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestName))
	return err == nil
}

// OpenBackup compares all files in directory with its manifest. The caller closes the result.
func OpenBackup(directory string) (*BackupReader, error) {
	var reader BackupReader
	content, err := os.ReadFile(filepath.Join(directory, manifestName))
	if err == nil {
		err = json.Unmarshal(content, &reader.Manifest)
	}
	if err == nil {
		err = reader.Manifest.checkFiles(directory)
	}
	if err == nil {
		if reader.replica, err = openReplica(disk.OpenReadOnly(directory), slog.New(slog.DiscardHandler)); err != nil {
			reader.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open backup %s: %w", directory, err)
	}
	return &reader, nil
}

// Close ends the use of the backup.
func (b *BackupReader) Close() { b.replica.tasks.closeAndWait() }

// ListRunNames returns the first limit sorted names that follow after.
func (b *BackupReader) ListRunNames(after string, limit int) (names []string, _ error) {
	b.replica.visitFiles(object.Key{Run: after + "\x00"}, false, func(file *objectFile) bool {
		if len(names) == 0 || names[len(names)-1] != file.key.Run {
			names = append(names, file.key.Run)
		}
		return len(names) < limit
	})
	return names, b.replica.getIndexError()
}

// ListObjects returns the objects of one run.
func (b *BackupReader) ListObjects(run string) (objects []object.Info, _ error) {
	err := b.replica.visitBatches(run, func(batch []listedFile) error {
		for _, listed := range batch {
			objects = append(objects, listed.getInfo())
		}
		return nil
	})
	return objects, err
}

// ListRevocations returns the names of the revocations.
func (b *BackupReader) ListRevocations() []string {
	return slices.Sorted(maps.Keys(*b.replica.revocations.Load()))
}

// IsRemoved reports whether the backup has a tombstone for an object.
func (b *BackupReader) IsRemoved(info object.Info) bool {
	return b.replica.isRemoved(info.Kind, info.GetFingerprint(), info.Length)
}

// HasObject reports whether the backup has an object.
func (b *BackupReader) HasObject(key object.Key) bool {
	file, _ := b.replica.findFile(key)
	return file != nil
}

// ReadEntries visits the entries of an object, each checked against the hash chain.
func (b *BackupReader) ReadEntries(key object.Key, visit func(object.Entry, object.Position) error) error {
	file, end := b.replica.findFile(key)
	if file == nil {
		return cmp.Or(b.replica.getIndexError(), fmt.Errorf("the backup lacks %s", key))
	}
	for from := (object.Position{}); from.Size < end.Size; {
		entries, err := file.readEntries(b.replica.disk, from.Size, end.Size, copyReadSize)
		if err == nil {
			from, err = object.VerifyEntries(from, entries, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
