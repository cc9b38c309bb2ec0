package prefetch

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
)

const (
	// generationSize bounds each of the two generations of a payloadCache.
	generationSize = 32 << 20
	// maxWarmedSize bounds what is read ahead for one block.
	maxWarmedSize = 8 << 20
)

// payloadCache holds recent payloads. The processes of one program read the same modules, locales and certificates.
type payloadCache struct {
	log event.Log

	mutex sync.Mutex
	// A blob that is used moves to current. When that is full, previous is dropped.
	current, previous map[event.Hash][]byte
	currentSize       int
}

func (c *payloadCache) findBlob(hash event.Hash) (content []byte, isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if content, isCurrent = c.current[hash]; !isCurrent {
		content = c.previous[hash]
	}
	return content, isCurrent
}

// ReadBlob is that of event.Log. Callers do not modify the result.
func (c *payloadCache) ReadBlob(ctx context.Context, hash event.Hash) (content []byte, err error) {
	content, isCurrent := c.findBlob(hash)
	if content == nil {
		content, err = c.log.ReadBlob(ctx, hash)
	}
	if isCurrent || err != nil || len(content) > maxWarmedSize {
		return content, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentSize >= generationSize {
		c.previous, c.current, c.currentSize = c.current, map[event.Hash][]byte{}, 0
	}
	c.current[hash], c.currentSize = content, c.currentSize+cap(content)
	return content, nil
}

// warmBlobs starts to read the blobs of a payload, so that the hundreds of a program's start do not cost a round trip each.
// It adds the size to warmedSize, and does nothing once that has reached maxWarmedSize.
func (c *payloadCache) warmBlobs(ctx context.Context, group *errgroup.Group, reference event.Reference, warmedSize *atomic.Int64) {
	for hash := range reference.ListBlobs {
		if content, _ := c.findBlob(hash); content != nil || warmedSize.Load() >= maxWarmedSize {
			continue
		}
		group.Go(func() error {
			content, _ := c.ReadBlob(ctx, hash) // the read that needs the blob reports a failure
			warmedSize.Add(int64(len(content)))
			return nil
		})
	}
}
