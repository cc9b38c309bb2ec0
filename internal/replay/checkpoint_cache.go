package replay

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
)

// maxCheckpointCacheSize holds the bases of about 20 Python scripts.
const maxCheckpointCacheSize = 128 << 20

// checkpointCache keeps the contents that it has read lately, since the pieces of a script share a base, and one ends
// where the next starts. It is safe for concurrent use.
type checkpointCache struct {
	checkpoint.Store

	mutex    sync.Mutex
	contents []*cachedContent // the oldest first
	size     int64
}

type cachedContent struct {
	entry checkpoint.Entry
	// mutex is held during a read. One that fails is repeated, since the context of its caller may have ended.
	mutex   sync.Mutex
	content []byte
	hash    event.Hash
}

func (c *checkpointCache) findContent(entry checkpoint.Entry) *cachedContent {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.contents, func(other *cachedContent) bool { return other.entry == entry }); index >= 0 {
		return c.contents[index]
	}
	for c.size += entry.Size; c.size > maxCheckpointCacheSize && len(c.contents) > 0; {
		c.size -= c.contents[0].entry.Size
		c.contents = slices.Delete(c.contents, 0, 1)
	}
	c.contents = append(c.contents, &cachedContent{entry: entry})
	return c.contents[len(c.contents)-1]
}

// hashingReader reads one checkpoint and its base through a checkpointCache.
type hashingReader struct {
	*checkpointCache
	entry          checkpoint.Entry
	hash, baseHash event.Hash
}

func (r *hashingReader) ReadCheckpoint(ctx context.Context, script *event.Script, version string,
	entry checkpoint.Entry) ([]byte, error) {
	cached := r.findContent(entry)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.content == nil {
		content, err := r.Store.ReadCheckpoint(ctx, script, version, entry)
		if err != nil {
			return nil, err
		}
		cached.content, cached.hash = content, sha256.Sum256(content)
	}
	if entry == r.entry {
		r.hash = cached.hash
	} else {
		r.baseHash = cached.hash
	}
	return cached.content, nil
}

// readHashed also returns a hash of the checkpoint and its base, since an ID is too short to identify them.
func (c *checkpointCache) readHashed(ctx context.Context, script *event.Script,
	entry checkpoint.Entry) (*savedCheckpoint, event.Hash, error) {
	entries, reader := c.ListCheckpoints(script, GetCheckpointVersion()), &hashingReader{checkpointCache: c, entry: entry}
	if !slices.Contains(entries, entry) {
		return nil, event.Hash{}, fmt.Errorf("this build has no checkpoint %x", entry.ID)
	}
	saved, err := readSavedCheckpoint(ctx, reader, script, entries, entry)
	return saved, sha256.Sum256(slices.Concat(reader.hash[:], reader.baseHash[:])), err
}
