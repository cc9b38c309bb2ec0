package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
)

// index is what the archive of a store needs of an ordered map.
type index interface {
	set(key, value string)
	get(key string) (string, error)
	scan(start, end string, visit func(key, value string)) error
	commit() error
	// purge rewrites the files that hold deleted values from start to end.
	purge(start, end string) error
	close() error
}

type ownIndex struct {
	*lsm.Tree
	directory *disk.Directory
}

func openOwnIndex(path string) (index, error) {
	directory, err := disk.Lock(path)
	if err != nil {
		return nil, err
	}
	tree, _, err := lsm.Open(lsm.Options{Disk: directory, Directory: "index", FilteredPrefixes: "f"})
	return ownIndex{tree, directory}, err
}

func (i ownIndex) set(key, value string)          { i.Set(key, value) }
func (i ownIndex) get(key string) (string, error) { return i.Get(key) }
func (i ownIndex) purge(string, string) error     { return errors.ErrUnsupported }

func (i ownIndex) scan(start, end string, visit func(key, value string)) error {
	return i.Scan(start, end, func(key, value string) bool {
		visit(key, value)
		return true
	})
}

func (i ownIndex) commit() error {
	i.Freeze()
	err := i.Commit([]byte("state"))
	for isMerged := true; isMerged && err == nil; {
		isMerged, err = i.Compact(nil)
	}
	return err
}

func (i ownIndex) close() error {
	i.directory.Unlock()
	return nil
}

// pebbleIndex has no log, since the store's journal covers what is not committed.
type pebbleIndex struct {
	*pebble.DB
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}
func (quietLogger) Fatalf(format string, arguments ...any) {
	fmt.Printf("Pebble ends the process: %.120s\n", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}

func newPebbleOptions() *pebble.Options {
	options := &pebble.Options{DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, MemTableSize: 32 << 20, CacheSize: 96 << 20, Logger: quietLogger{}}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // the default ends the process
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return options
}

func openPebbleIndex(path string) (index, error) {
	database, err := pebble.Open(filepath.Join(path, "index"), newPebbleOptions())
	return pebbleIndex{database}, err
}

func (i pebbleIndex) set(key, value string) {
	if value == "" {
		_ = i.Delete([]byte(key), pebble.NoSync) // Pebble ends the process if a write fails
	} else {
		_ = i.Set([]byte(key), []byte(value), pebble.NoSync)
	}
}

func (i pebbleIndex) get(key string) (string, error) {
	value, closer, err := i.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return string(value), closer.Close()
}

func (i pebbleIndex) scan(start, end string, visit func(key, value string)) error {
	iterator, err := i.NewIter(&pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(end)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(string(iterator.Key()), string(iterator.Value()))
	}
	return cmp.Or(iterator.Error(), iterator.Close())
}

func (i pebbleIndex) commit() error { return i.Flush() }
func (i pebbleIndex) close() error  { return i.Close() }

func (i pebbleIndex) purge(start, end string) error {
	return i.Compact(context.Background(), []byte(start), []byte(end), false)
}
