package cache

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"reprise/internal/model/event"
)

// MaxBlockSize is the size up to which creating a file for a blob costs more than downloading it.
const MaxBlockSize = 64 << 10

// blockEntrySize is that of a hash, an offset and a size in the index of a BlockFile.
const blockEntrySize = sha256.Size + 8 + 4

// BlockFile holds the small blobs of one recording in one file, and their locations in a second. Several commands may
// append to both at once. Each read is verified, so a torn write only loses blobs. It is safe for concurrent use.
type BlockFile struct {
	cache       *Cache
	data, index *os.File

	mutex     sync.Mutex
	locations map[event.Hash]blockLocation
}

type blockLocation struct {
	offset int64
	size   uint32
}

// OpenBlockFile opens or creates the BlockFile in the directory of a recording.
func (c *Cache) OpenBlockFile(directory string) (_ *BlockFile, err error) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_APPEND
	opened := &BlockFile{cache: c}
	if opened.data, err = os.OpenFile(filepath.Join(directory, "blocks1"), flags, privateFileMode); err != nil {
		return nil, err
	}
	var entries []byte
	if opened.index, err = os.OpenFile(opened.data.Name()+".index", flags, privateFileMode); err == nil {
		entries, err = io.ReadAll(opened.index)
	}
	if err == nil && len(entries)%blockEntrySize != 0 { // later entries would be misaligned
		err = opened.index.Truncate(int64(len(entries) - len(entries)%blockEntrySize))
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	opened.locations = parseBlockIndex(entries)
	return opened, nil
}

func parseBlockIndex(entries []byte) map[event.Hash]blockLocation {
	locations := make(map[event.Hash]blockLocation, len(entries)/blockEntrySize)
	for ; len(entries) >= blockEntrySize; entries = entries[blockEntrySize:] {
		offset, size := binary.BigEndian.Uint64(entries[sha256.Size:]), binary.BigEndian.Uint32(entries[sha256.Size+8:])
		if size <= MaxBlockSize {
			locations[event.Hash(entries)] = blockLocation{int64(offset), size}
		}
	}
	return locations
}

// Close closes both files.
func (f *BlockFile) Close() error { return errors.Join(f.data.Close(), f.index.Close()) }

func (f *BlockFile) findLocation(hash event.Hash) (location blockLocation, isFound bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	location, isFound = f.locations[hash]
	return location, isFound
}

// HasBlob is Cache.HasBlob.
func (f *BlockFile) HasBlob(hash event.Hash) bool {
	_, isFound := f.findLocation(hash)
	return isFound
}

// FindBlob is Cache.FindBlob.
func (f *BlockFile) FindBlob(hash event.Hash) (content []byte, isCached bool) {
	if location, isFound := f.findLocation(hash); isFound {
		content = make([]byte, location.size)
		if _, err := f.data.ReadAt(content, location.offset); err == nil && sha256.Sum256(content) == hash {
			return content, true
		}
	}
	return nil, false
}

// AddBlob is Cache.AddBlob for at most MaxBlockSize bytes.
func (f *BlockFile) AddBlob(hash event.Hash, content []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, err := f.data.Write(content); err != nil {
		return
	}
	end, err := f.data.Seek(0, io.SeekCurrent)
	if err != nil {
		return
	}
	location := blockLocation{end - int64(len(content)), uint32(len(content))}
	f.locations[hash] = location
	f.cache.CountAddedBytes(int64(len(content) + blockEntrySize))
	entry := binary.BigEndian.AppendUint64(hash[:], uint64(location.offset))
	_, _ = f.index.Write(binary.BigEndian.AppendUint32(entry, location.size)) // a later command downloads it again
}
