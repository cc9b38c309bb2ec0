package related

import (
	"sync"

	"reprise/internal/recording"
)

const (
	// maxCachedEntryCount bounds the memory of a CachedIndex, which is about 1 kB for each entry.
	maxCachedEntryCount = 1 << 16
	// maxCachedBlockCount is the number of blocks of one class beyond which a scan bypasses the cache.
	maxCachedBlockCount = 64
)

// blockKey selects the lifetimes of class that end in the index-th period of getMaxSeconds.
type blockKey struct {
	class byte
	index uint64
}

// CachedIndex is a TreeIndex that decodes each entry once, for the thousands of failures that an outage leaves in the
// same seconds. It must be replaced after each change of the keys with its prefix. It is safe for concurrent use.
type CachedIndex struct {
	source      TreeIndex
	listClasses func() ([]byte, error)

	mutex      sync.Mutex
	blocks     map[blockKey][]Entry
	entryCount int
}

// NewCachedIndex returns an empty cache of source.
func NewCachedIndex(source TreeIndex) *CachedIndex {
	return &CachedIndex{source: source, listClasses: sync.OnceValues(source.listClasses), blocks: map[blockKey][]Entry{}}
}

// ScanInterval implements Index. visit must not change the entries.
func (c *CachedIndex) ScanInterval(interval recording.Interval, visit func(Entry)) error {
	classes, err := c.listClasses()
	for index := 0; index < len(classes) && err == nil; index++ {
		err = c.scanClass(classes[index], interval, visit)
	}
	return err
}

func (c *CachedIndex) scanClass(class byte, interval recording.Interval, visit func(Entry)) error {
	first, limit := getEndRange(class, interval)
	blockSeconds := getMaxSeconds(class)
	if limit > first+maxCachedBlockCount*blockSeconds {
		return c.source.scanEnds(class, first, limit, visit)
	}
	for index := first / blockSeconds; index*blockSeconds < limit; index++ {
		entries, err := c.loadBlock(blockKey{class, index})
		if err != nil {
			return err
		}
		for _, entry := range entries {
			visit(entry)
		}
	}
	return nil
}

func (c *CachedIndex) loadBlock(key blockKey) ([]Entry, error) {
	c.mutex.Lock()
	entries, isCached := c.blocks[key]
	c.mutex.Unlock()
	if isCached {
		return entries, nil
	}
	blockSeconds := getMaxSeconds(key.class)
	err := c.source.scanEnds(key.class, key.index*blockSeconds, (key.index+1)*blockSeconds, func(entry Entry) {
		entries = append(entries, entry.WithKeys())
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && c.entryCount < maxCachedEntryCount {
		c.blocks[key], c.entryCount = entries, c.entryCount+len(entries)+1
	}
	return entries, err
}
